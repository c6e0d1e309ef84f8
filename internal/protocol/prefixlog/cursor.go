package prefixlog

import (
	"strconv"
	"strings"
)

// Cursor is a reader's position in one Log. The zero value belongs to no log.
type Cursor struct {
	logID string
	// The reader has the entries up to sequence. It began with an empty table when the
	// log ended at startSequence, so it needs no tombstone up to that.
	sequence, startSequence uint64
}

// ParseCursor is the inverse of String, and does not retain text. Malformed text gives the zero value.
func ParseCursor(text string) Cursor {
	parts := strings.SplitN(text, "-", 3)
	if len(parts) < 3 {
		return Cursor{}
	}
	sequence, sequenceErr := strconv.ParseUint(parts[0], 10, 64)
	startSequence, startErr := strconv.ParseUint(parts[1], 10, 64)
	if sequenceErr != nil || startErr != nil {
		return Cursor{}
	}
	return Cursor{logID: strings.Clone(parts[2]), sequence: sequence, startSequence: startSequence}
}

func (c Cursor) String() string {
	return strconv.FormatUint(c.sequence, 10) + "-" + strconv.FormatUint(c.startSequence, 10) + "-" + c.logID
}
