package pki

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// GetRevocationPath returns the path of the revocation list in directory. Each line
// has a certificate's serial number in hexadecimal, and "#" starts a comment.
func GetRevocationPath(directory string) string { return filepath.Join(directory, "revoked.txt") }

// ParseSerial returns the canonical form of a hexadecimal serial number, whose bytes
// may be separated by colons.
func ParseSerial(text string) (string, error) {
	serial, isValid := new(big.Int).SetString(strings.ReplaceAll(text, ":", ""), 16)
	if !isValid {
		return "", fmt.Errorf("serial number %.80q must be hexadecimal", text)
	}
	return formatSerial(serial), nil
}

func formatSerial(serial *big.Int) string { return fmt.Sprintf("%X", serial) }

// ReadSerial returns the serial number of name's certificate in directory.
func ReadSerial(directory, name string) (string, error) {
	if err := ValidateName(name); err != nil {
		return "", err
	}
	chain, err := readCertificates(GetCertificatePath(directory, name))
	if err != nil {
		return "", err
	}
	return formatSerial(chain[0].SerialNumber), nil
}

// RevokeCertificate adds serial, in canonical form, to the revocation list in
// directory. name is only a comment, and may be empty.
func RevokeCertificate(directory, serial, name string) error {
	if _, err := os.Stat(GetCertificatePath(directory, AuthorityName)); err != nil {
		return fmt.Errorf("%s is not a certificate directory: %w", directory, err)
	}
	path := GetRevocationPath(directory)
	text, err := readRevocationFile(path)
	if err != nil {
		return err
	}
	if serials, err := parseRevocations(path, text); err != nil || serials[serial] {
		return err
	}
	line := strings.TrimSpace(fmt.Sprintf("%s # %s %s", serial, time.Now().Format(time.DateOnly), name)) + "\n"
	if text != "" && !strings.HasSuffix(text, "\n") {
		line = "\n" + line
	}
	// Appending keeps the lines of a concurrent call.
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	if _, err = file.WriteString(line); text == "" {
		err = errors.Join(err, file.Chmod(0o644)) // Whoever reads ca.crt must read this file, whatever the umask.
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// readRevocationFile takes a missing file for an empty one.
func readRevocationFile(path string) (string, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(data), err
}

// parseRevocations returns the valid lines of text, and an error for the first invalid one.
func parseRevocations(path, text string) (serials map[string]bool, firstErr error) {
	serials = map[string]bool{}
	for index, line := range strings.Split(strings.TrimPrefix(text, "\uFEFF"), "\n") {
		field, _, _ := strings.Cut(line, "#")
		if field = strings.TrimSpace(field); field == "" {
			continue
		}
		if serial, err := ParseSerial(field); err == nil {
			serials[serial] = true
		} else if firstErr == nil {
			firstErr = fmt.Errorf("parse %s: line %d: %w", path, index+1, err)
		}
	}
	return serials, firstErr
}

// revocationList has every serial number that its file or a peer has listed since the
// process started, so a file that is being copied, or is deleted, readmits no certificate.
type revocationList struct {
	path string
	// mutex serializes the replacement of serials, whose map is immutable.
	mutex   sync.Mutex
	serials atomic.Pointer[map[string]bool]
	// text is the file's content at the last update without an error, and
	// fileSerials has its valid lines at the last update.
	text        string
	fileSerials []string
}

// update applies the file's valid lines even if it returns an error. Calls must not overlap.
func (l *revocationList) update() error {
	text, err := readRevocationFile(l.path)
	if err != nil || text == l.text {
		return err
	}
	serials, err := parseRevocations(l.path, text)
	l.fileSerials = slices.Collect(maps.Keys(serials))
	l.addSerials(l.fileSerials)
	if err == nil {
		l.text = text
	}
	return err
}

// addSerials returns the number of serial numbers that are new.
func (l *revocationList) addSerials(added []string) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previous, serials := l.getSerials(), map[string]bool{}
	for _, serial := range added {
		if !previous[serial] {
			serials[strings.Clone(serial)] = true // serial may alias a whole message.
		}
	}
	addedCount := len(serials)
	if addedCount > 0 {
		maps.Copy(serials, previous)
		l.serials.Store(&serials)
	}
	return addedCount
}

func (l *revocationList) getSerials() map[string]bool {
	if serials := l.serials.Load(); serials != nil {
		return *serials
	}
	return nil
}

func (l *revocationList) checkChain(chain []*x509.Certificate) error {
	for _, certificate := range chain {
		if serial := formatSerial(certificate.SerialNumber); l.getSerials()[serial] {
			return fmt.Errorf("the certificate of %q with serial number %s is revoked in %s or in a peer's copy of it",
				certificate.Subject.CommonName, serial, l.path)
		}
	}
	return nil
}
