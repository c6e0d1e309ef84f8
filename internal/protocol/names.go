package protocol

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// ValidateNamespace accepts 1 to MaxNamespaceLength lower-case letters, digits,
// '-', '_' and '.'.
func ValidateNamespace(namespace string) error {
	if namespace == "" {
		return errors.New("namespace must not be empty")
	}
	if len(namespace) > MaxNamespaceLength {
		return newLengthError("namespace", len(namespace), MaxNamespaceLength)
	}
	for i := range len(namespace) {
		switch character := namespace[i]; {
		case 'a' <= character && character <= 'z', '0' <= character && character <= '9':
		case character == '-', character == '_', character == '.':
		default:
			return fmt.Errorf("namespace %q must contain only lower-case letters, digits, '-', '_' and '.'", namespace)
		}
	}
	return nil
}

// ValidateName accepts a lock or election name: 1 to MaxNameLength bytes of
// UTF-8 without control characters.
func ValidateName(name string) error {
	if name == "" {
		return errors.New("name must not be empty")
	}
	return validateText("name", name, MaxNameLength)
}

// ValidateLabel accepts a session label, which may be empty.
func ValidateLabel(label string) error { return validateText("label", label, MaxLabelLength) }

// SplitPath splits "namespace/name" at its first slash and validates both parts.
func SplitPath(path string) (namespace, name string, err error) {
	namespace, name, found := strings.Cut(path, "/")
	if !found {
		return "", "", fmt.Errorf("path %.80q must have the form NAMESPACE/NAME", path)
	}
	if err = ValidateNamespace(namespace); err == nil {
		err = ValidateName(name)
	}
	if err != nil {
		return "", "", fmt.Errorf("path %.80q: %w", path, err)
	}
	return namespace, name, nil
}

var policyNames = [...]string{
	meridianv1.Policy_POLICY_UNSPECIFIED: "",
	meridianv1.Policy_POLICY_ANY_PEER:    "any-peer",
	meridianv1.Policy_POLICY_MAJORITY:    "majority",
	meridianv1.Policy_POLICY_PINNED:      "pinned",
	meridianv1.Policy_POLICY_FAST:        "fast",
}

// ParsePolicy converts a policy's name, in any letter case. The empty string is
// POLICY_UNSPECIFIED.
func ParsePolicy(text string) (meridianv1.Policy, error) {
	for policy, name := range policyNames {
		if strings.EqualFold(text, name) {
			return meridianv1.Policy(policy), nil
		}
	}
	return 0, fmt.Errorf(`policy %.80q must be "any-peer", "majority", "fast" or "pinned"`, text)
}

// FormatPolicy is the inverse of ParsePolicy. An unknown policy gives its number.
func FormatPolicy(policy meridianv1.Policy) string {
	if validatePolicy(policy) != nil {
		return policy.String()
	}
	return policyNames[policy]
}

func validatePolicy(policy meridianv1.Policy) error {
	if policy < 0 || int(policy) >= len(policyNames) {
		return fmt.Errorf("policy (%d) is unknown", policy)
	}
	return nil
}

// validateText accepts up to maxLength bytes of UTF-8 without control characters.
func validateText(field, text string, maxLength int) error {
	if len(text) > maxLength {
		return newLengthError(field, len(text), maxLength)
	}
	for i := range len(text) {
		if ' ' <= text[i] && text[i] <= '~' {
			continue
		}
		if !utf8.ValidString(text[i:]) {
			return fmt.Errorf("%s %q must be valid UTF-8", field, text)
		}
		if strings.ContainsFunc(text[i:], unicode.IsControl) {
			return fmt.Errorf("%s %q must not contain control characters", field, text)
		}
		break
	}
	return nil
}

func newLengthError(field string, length, maxLength int) error {
	return fmt.Errorf("%s (%d bytes) must not exceed %d bytes", field, length, maxLength)
}
