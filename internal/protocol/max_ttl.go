package protocol

import (
	"fmt"
	"strings"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

const (
	// LongPrefix starts the name of each namespace whose responses may be valid for more than MaxValidity.
	// A restored global log may know nothing else about a namespace.
	LongPrefix = "long."
	// MaxLongTTL bounds every TTL and every validity. Like MaxValidity, it can be raised only with a new format version.
	MaxLongTTL = 5 * time.Minute
)

// HasLongPrefix reports whether the name of a namespace starts with LongPrefix.
func HasLongPrefix(namespace string) bool { return strings.HasPrefix(namespace, LongPrefix) }

// ValidateMaxTTL checks the longest TTL of a namespace. 0 stands for the delegation duration.
func ValidateMaxTTL(namespace string, maxTTL time.Duration) error {
	switch {
	case maxTTL == 0:
		return nil
	case maxTTL < MinSessionTTL || maxTTL > MaxLongTTL:
		return fmt.Errorf("the maximum TTL (%s) must be from %s to %s", maxTTL, MinSessionTTL, MaxLongTTL)
	case maxTTL > MaxValidity && !HasLongPrefix(namespace):
		return fmt.Errorf("the maximum TTL (%s) may exceed %s only if the name of the namespace (%q) starts with %q",
			maxTTL, MaxValidity, namespace, LongPrefix)
	}
	return nil
}

// SetsMaxTTL reports whether request, which may be nil, gives a namespace a maximum TTL or removes it.
func SetsMaxTTL(request *meridianv1.AdminRequest) bool {
	move := request.GetMoveNamespace()
	return request.GetCreateNamespace().GetMaxTtlMs() != 0 || move != nil && move.MaxTtlMs != nil
}
