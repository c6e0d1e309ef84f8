package pki

// A reinstatement is a comment in revoked.txt that undoes one revocation on the node that has the file. Nodes
// forward revocations but no reinstatements, so no peer can readmit a certificate.
//
// A revocation's ID is its serial number, with the suffix "@N" after N reinstatements of that number. So the
// reinstatement in an outdated file does not undo a later revocation of the same certificate.

import (
	"fmt"
	"regexp"
	"strings"
	"time"
)

const reinstatementCountSeparator = "@"

var (
	revocationIDPattern  = regexp.MustCompile(`^-?[0-9A-F]{1,128}(/[0-9A-F]{1,16})?(@[1-9][0-9]{0,8})?$`)
	reinstatementPattern = regexp.MustCompile(`(?im)^[\s\x{FEFF}]*#[ \t]*reinstated[ \t]+(\S+)`)
)

// ParseRevocationID returns the canonical form of a serial number with an optional suffix "@N".
func ParseRevocationID(text string) (string, error) {
	number := getRevokedSerial(text)
	serial, err := ParseSerial(number)
	if err != nil {
		return "", err
	}
	id := serial + text[len(number):]
	if !revocationIDPattern.MatchString(id) {
		return "", fmt.Errorf("serial number %.80q must have at most 128 digits, and only a positive integer after %q", text, reinstatementCountSeparator)
	}
	return id, nil
}

func getRevokedSerial(id string) string {
	serial, _, _ := strings.Cut(id, reinstatementCountSeparator)
	return serial
}

// getRevocationID returns the first ID of serial that is not reinstated. A listed number therefore always applies.
func getRevocationID(serial string, reinstatedIDs map[string]bool) string {
	id := serial
	for count := 1; reinstatedIDs[id]; count++ {
		id = fmt.Sprint(serial, reinstatementCountSeparator, count)
	}
	return id
}

// parseReinstatements takes a line without a valid ID for an ordinary comment.
func parseReinstatements(text string) (ids map[string]bool) {
	ids = map[string]bool{}
	for _, match := range reinstatementPattern.FindAllStringSubmatch(text, -1) {
		if id, err := ParseRevocationID(match[1]); err == nil {
			ids[id] = true
		}
	}
	return ids
}

// ReinstateCertificate replaces the lines of id's serial number in directory's revocation list with a reinstatement.
// The list need not have one, because a node may have learned id from a peer. name is only a comment, and may be empty.
// The call must not overlap another edit of the list.
func ReinstateCertificate(directory, id, name string) error {
	path, text, lines, err := readListOfDirectory(directory)
	if err != nil {
		return err
	}
	serial, reinstatedIDs := getRevokedSerial(id), parseReinstatements(text)
	if number, _, hasIssuer := strings.Cut(serial, issuerSeparator); hasIssuer && lines[number] > 0 {
		return fmt.Errorf("line %d of %s revokes that number for every issuer: first pass --serial %s", lines[number], path, number)
	}
	var edited strings.Builder
	for line := range strings.Lines(text) {
		if listed, _ := parseRevocations(path, line); listed[serial] == 0 {
			edited.WriteString(strings.TrimSuffix(line, "\n") + "\n")
		}
	}
	ids := []string{id}
	if lines[serial] > 0 {
		ids = append(ids, getRevocationID(serial, reinstatedIDs))
	}
	for _, added := range ids {
		if !reinstatedIDs[added] {
			reinstatedIDs[added] = true
			edited.WriteString(strings.TrimSpace(fmt.Sprintf("# reinstated %s %s %s", added, time.Now().Format(time.DateOnly), name)) + "\n")
		}
	}
	return replaceFile(path, 0o644, []byte(edited.String()))
}
