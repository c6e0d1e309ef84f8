package pki

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// issuerPrefix ends a line's comment with the issuer of its serial number. A reader that
// ignores comments rejects more certificates, never fewer.
const issuerPrefix = " issuer-hash="

// GetRevocationPath returns the path of the revocation list in directory. Each line
// has a certificate's serial number in hexadecimal, and "#" starts a comment.
func GetRevocationPath(directory string) string { return filepath.Join(directory, "revoked.txt") }

// RevokeCertificate adds serial, in canonical form, to the revocation list in
// directory. name is only a comment, and may be empty.
func RevokeCertificate(directory, serial, name string) error {
	path, text, lines, err := readListOfDirectory(directory)
	if err != nil {
		return err
	}
	if err := rejectAuthoritySerial(directory, serial); err != nil || lines[serial] > 0 {
		return err
	}
	number, issuer, hasIssuer := strings.Cut(serial, issuerSeparator)
	line := strings.TrimSpace(fmt.Sprintf("%s # %s %s", number, time.Now().Format(time.DateOnly), name))
	if hasIssuer {
		line += issuerPrefix + issuer
	}
	if text != "" && !strings.HasSuffix(text, "\n") {
		line = "\n" + line
	}
	// Appending keeps the lines of a concurrent call.
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	if _, err = file.WriteString(line + "\n"); text == "" {
		err = errors.Join(err, file.Chmod(0o644)) // Whoever reads ca.crt must read this file, whatever the umask.
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// readListOfDirectory returns the revocation list of a certificate directory, for an edit.
func readListOfDirectory(directory string) (path, text string, lines map[string]int, err error) {
	if _, err := os.Stat(GetCertificatePath(directory, AuthorityName)); err != nil {
		return "", "", nil, fmt.Errorf("%s is not a certificate directory: %w", directory, err)
	}
	path = GetRevocationPath(directory)
	if text, err = readRevocationFile(path); err == nil {
		lines, err = parseRevocations(path, text)
	}
	return path, text, lines, err
}

// readRevocationFile takes a missing file for an empty one.
func readRevocationFile(path string) (string, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(data), err
}

// parseRevocations returns the line number of each serial number in text, and an error for the first invalid one.
func parseRevocations(path, text string) (lines map[string]int, firstErr error) {
	lines = map[string]int{}
	for index, line := range strings.Split(strings.ReplaceAll(text, "\uFEFF", ""), "\n") {
		field, comment, _ := strings.Cut(line, "#")
		if field = strings.TrimSpace(field); field == "" {
			continue
		}
		if _, issuer, hasIssuer := strings.Cut(comment, issuerPrefix); hasIssuer {
			field += issuerSeparator + strings.TrimSpace(issuer)
		}
		if serial, err := ParseSerial(field); err == nil {
			lines[serial] = index + 1
		} else if firstErr == nil {
			firstErr = fmt.Errorf("parse %s: line %d: %w", path, index+1, err)
		}
	}
	return lines, firstErr
}
