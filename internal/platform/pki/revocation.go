package pki

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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
	if _, err := os.Stat(GetCertificatePath(directory, AuthorityName)); err != nil {
		return fmt.Errorf("%s is not a certificate directory: %w", directory, err)
	}
	if err := rejectAuthoritySerial(directory, serial); err != nil {
		return err
	}
	path := GetRevocationPath(directory)
	text, err := readRevocationFile(path)
	if err != nil {
		return err
	}
	if lines, err := parseRevocations(path, text); err != nil || lines[serial] > 0 {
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

// revocationList has every serial number that its file or a peer has listed since the
// process started, so a file that is being copied, or is deleted, readmits no certificate.
type revocationList struct {
	path string
	// shared, if set, stores the serial numbers instead of this list.
	shared *revocationList
	// mutex serializes the replacement of serials, whose map is immutable.
	mutex   sync.Mutex
	serials atomic.Pointer[map[string]bool]
	// text is the file's content at the last update, fileLines has its valid lines,
	// and parseErr describes its first invalid one.
	text      string
	fileLines atomic.Pointer[map[string]int]
	parseErr  error
}

// sharedListsByPath has a *revocationList for each absolute path, because a client process may load its credentials repeatedly.
var sharedListsByPath sync.Map

// update applies the file's valid lines even if it returns an error. Calls must not overlap.
func (l *revocationList) update() error {
	text, err := readRevocationFile(l.path)
	if err != nil {
		return err
	}
	if text != l.text {
		lines, err := parseRevocations(l.path, text)
		l.text, l.parseErr = text, err
		l.fileLines.Store(&lines)
		l.addSerials(slices.Collect(maps.Keys(lines)))
	}
	return l.parseErr
}

// addSerials returns the number of serial numbers that are new.
func (l *revocationList) addSerials(added []string) int {
	l = cmp.Or(l.shared, l)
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
	if serials := cmp.Or(l.shared, l).serials.Load(); serials != nil {
		return *serials
	}
	return nil
}

func (l *revocationList) getFileLines() map[string]int {
	if lines := l.fileLines.Load(); lines != nil {
		return *lines
	}
	return nil
}

func (l *revocationList) checkChain(chain []*x509.Certificate) error {
	for _, certificate := range chain {
		serial, uniqueSerial := formatSerial(certificate.SerialNumber), formatUniqueSerial(certificate)
		if l.getSerials()[serial] || l.getSerials()[uniqueSerial] {
			source := "a peer's copy or an earlier version"
			if line := cmp.Or(l.getFileLines()[serial], l.getFileLines()[uniqueSerial]); line > 0 {
				source = fmt.Sprintf("line %d", line)
			}
			return fmt.Errorf("the certificate of %q with serial number %s is revoked in %s of %s",
				certificate.Subject.CommonName, serial, source, l.path)
		}
	}
	return nil
}
