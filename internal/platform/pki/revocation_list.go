package pki

import (
	"cmp"
	"crypto/x509"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// maxLearnedRevocations bounds what peers can make a node store and forward. Its own file has no limit.
const maxLearnedRevocations = 100_000

// revocationList has every revocation that its file or a peer has listed, so a file that is being copied,
// or is deleted, readmits no certificate. Only a reinstatement in a node's own file removes one.
type revocationList struct {
	path string
	// shared, if set, stores the revocations instead of this list.
	shared *revocationList
	// mutex guards ids and reinstatedIDs, and serializes the replacement of idsBySerial.
	mutex              sync.Mutex
	ids, reinstatedIDs map[string]bool
	// idsBySerial has one member of ids for each serial number. Its map is immutable.
	idsBySerial atomic.Pointer[map[string]string]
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
		if l.shared != nil {
			l.shared.applyFile(lines, nil) // The clients of the other languages read no reinstatement either.
		} else {
			l.applyFile(lines, parseReinstatements(text))
		}
	}
	return l.parseErr
}

func (l *revocationList) applyFile(lines map[string]int, reinstatedIDs map[string]bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.reinstatedIDs = reinstatedIDs
	maps.DeleteFunc(l.ids, func(id string, _ bool) bool { return reinstatedIDs[id] })
	for serial := range lines {
		l.addIDLocked(getRevocationID(serial, reinstatedIDs))
	}
	l.publishLocked()
}

// addLearnedIDs returns the members of ids that are new. It skips the malformed and the reinstated ones.
func (l *revocationList) addLearnedIDs(ids []string) (addedIDs []string, err error) {
	l = cmp.Or(l.shared, l)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, id := range ids {
		if l.ids[id] || l.reinstatedIDs[id] || !revocationIDPattern.MatchString(id) {
			continue
		}
		if len(l.ids) >= maxLearnedRevocations {
			err = fmt.Errorf("the node has reached its limit of %d revocations, and now accepts new ones only from %s", maxLearnedRevocations, l.path)
			break
		}
		id = strings.Clone(id) // It may alias a whole message.
		l.addIDLocked(id)
		addedIDs = append(addedIDs, id)
	}
	if len(addedIDs) > 0 {
		l.publishLocked()
	}
	return addedIDs, err
}

func (l *revocationList) addIDLocked(id string) {
	if l.ids == nil {
		l.ids = map[string]bool{}
	}
	l.ids[id] = true
}

func (l *revocationList) publishLocked() {
	idsBySerial := map[string]string{}
	for id := range l.ids {
		idsBySerial[getRevokedSerial(id)] = id
	}
	l.idsBySerial.Store(&idsBySerial)
}

func (l *revocationList) listIDs() []string {
	l = cmp.Or(l.shared, l)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Sorted(maps.Keys(l.ids))
}

func (l *revocationList) getIDsBySerial() map[string]string {
	if idsBySerial := cmp.Or(l.shared, l).idsBySerial.Load(); idsBySerial != nil {
		return *idsBySerial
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
	idsBySerial := l.getIDsBySerial()
	for _, certificate := range chain {
		serial, uniqueSerial := formatSerial(certificate.SerialNumber), formatUniqueSerial(certificate)
		if id := cmp.Or(idsBySerial[serial], idsBySerial[uniqueSerial]); id != "" {
			source := "a peer's copy or an earlier version"
			if line := cmp.Or(l.getFileLines()[serial], l.getFileLines()[uniqueSerial]); line > 0 {
				source, id = fmt.Sprintf("line %d", line), serial
			}
			return fmt.Errorf("the certificate of %q with serial number %s is revoked in %s of %s",
				certificate.Subject.CommonName, id, source, l.path)
		}
	}
	return nil
}
