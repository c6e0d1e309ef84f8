package grantlog

import (
	"encoding/base64"
	"fmt"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// MaxBlockSize is the size of encoded records from which a block takes no further log entry.
const MaxBlockSize = 4 << 20

// MinSegmentSize is the size below which an archive merges a block with the next one.
const MinSegmentSize = 8 << 10

// Archive stores the histories of one replica. Its methods block on the disk.
type Archive interface {
	// Write stores what it lacks of writes, and deletes what exceeds a history's limits at the wall time now.
	Write(writes []Write, now int64) error
	// ReadPage answers a client.
	ReadPage(query *Query) (*meridianv1.ListPage, error)
	// ListMissing returns the latest ranges up to lastRevision that another replica may have, in ascending order.
	ListMissing(history HistoryID, lastRevision int64) ([]*peerpb.RevisionRange, error)
	// AnswerFetch returns nil for a probe of ranges in which it has nothing.
	AnswerFetch(fetch *peerpb.GrantFetch) (*peerpb.GrantFetchReply, error)
}

// HistoryID distinguishes a history from the earlier ones of its namespace's name.
type HistoryID struct {
	Namespace  string
	StartIndex uint64
}

// Write has final events.
type Write struct {
	Namespace string
	Settings  *meridianv1.HistorySettings
	// Block may have an empty range.
	Block *peerpb.GrantBlock
	// IsFetched is set if Block is from a GrantFetchReply.
	IsFetched bool
	// HeldRecords describes grants from before the replica began to record, relative to the zero Base.
	HeldRecords []byte
}

// GetHistoryID returns the history that w belongs to.
func (w *Write) GetHistoryID() HistoryID { return HistoryID{w.Namespace, w.Settings.StartIndex} }

// GetBase returns the base of the records of block.
func GetBase(block *peerpb.GrantBlock) Base { return Base{block.After, block.StartedAtUs} }

// Query asks for one page. A grant that has no stored end, and that a gap follows, gets END_CAUSE_UNKNOWN
// whatever the times of the query are, because only the table shows whether it is still held.
type Query struct {
	History HistoryID
	List    *meridianv1.ListQuery
	Cursor  Cursor
	// If the archive lacks Cursor.LastRevision, that is a gap with GapCause, which ended by GapEndedAt.
	GapCause   meridianv1.GapCause
	GapEndedAt int64
}

// Cursor is a position in a history. It has the same meaning on every replica.
type Cursor struct {
	// The position follows the event of Name at Revision, or all events at Revision if Name is empty.
	Revision int64
	Name     string
	// IsInGap is set if the gap that contains the position has been listed.
	IsInGap bool
	// LastRevision ends a listing. It is 0 in a token that continues up to the present.
	LastRevision int64
}

// cursorFormat starts with its version and the HistoryID. A zero byte and the name follow it.
const cursorFormat = "1 %s %d %d %t %d"

// Encode returns a page token that only history accepts.
func (c Cursor) Encode(history HistoryID) string {
	return base64.RawURLEncoding.EncodeToString(
		fmt.Appendf(nil, cursorFormat+"\x00%s", history.Namespace, history.StartIndex, c.Revision, c.IsInGap, c.LastRevision, c.Name))
}

// DecodeCursor returns the position of token in history, which is its start for an empty token.
// A position in one history means nothing in another, so a token from any other is an error.
func DecodeCursor(token string, history HistoryID) (c Cursor, err error) {
	if token == "" {
		return c, nil
	}
	var source HistoryID
	text, err := base64.RawURLEncoding.DecodeString(token)
	if err == nil {
		var fields string
		fields, c.Name, _ = strings.Cut(string(text), "\x00")
		_, err = fmt.Sscanf(fields, cursorFormat, &source.Namespace, &source.StartIndex, &c.Revision, &c.IsInGap, &c.LastRevision)
	}
	switch {
	case err != nil || c.Revision < 0 || c.LastRevision < 0:
		return Cursor{}, fmt.Errorf("page_token (%.80q) is not from a history", token)
	case source.Namespace != history.Namespace:
		return Cursor{}, fmt.Errorf("page_token is from the history of namespace %.80q, not of %s", source.Namespace, history.Namespace)
	case source != history:
		return Cursor{}, fmt.Errorf("page_token is from another history of namespace %s, which was deleted or disabled; start without a cursor", history.Namespace)
	}
	return c, nil
}

// Precedes reports whether the event of name at revision follows the position.
func (c Cursor) Precedes(revision int64, name []byte) bool {
	return revision > c.Revision || revision == c.Revision && c.Name != "" && string(name) > c.Name
}
