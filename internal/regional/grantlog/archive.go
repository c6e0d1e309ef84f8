package grantlog

import (
	"encoding/base64"
	"fmt"
	"hash/crc32"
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
	// Write stores what it lacks of writes at the wall time now. It deletes only if the disk is almost full.
	Write(writes []Write, now int64) error
	// Maintain continues the conversion of an earlier format, and deletes what exceeds limits unless that is nil.
	Maintain(limits *Limits) (Maintenance, error)
	// ReadPage answers a client.
	ReadPage(query *Query) (*meridianv1.ListPage, error)
	// ListMissing returns the ranges up to lastRevision that another replica may have, in ascending order.
	ListMissing(history HistoryID, lastRevision int64) ([]*peerpb.RevisionRange, error)
	// ListStored returns the ranges of the selected histories.
	ListStored(isSelected func(HistoryID) bool) ([]StoredRanges, error)
	// AnswerFetch returns nil for a probe of ranges in which it has nothing.
	AnswerFetch(fetch *peerpb.GrantFetch) (*peerpb.GrantFetchReply, error)
	// PutSpills keeps the records of writes that are not final yet. No read shows them.
	// A write without records names a spill that an earlier process may have kept.
	PutSpills(writes []Write) error
	// TakeSpill returns those records to a write with the same Spill. The writes of a history must keep their order.
	// Write then deletes the spill.
	TakeSpill(write *Write) error
	// DeleteSpills also deletes those of an earlier process.
	DeleteSpills() error
}

// Limits decide what an archive deletes.
type Limits struct {
	// Time is a wall time in microseconds that had passed before the settings were read from the global group, or 0.
	Time int64
	// FindSettings returns nil for a history that was disabled or deleted.
	FindSettings func(HistoryID) *meridianv1.HistorySettings
	// IsUpgradeFinished is set once no release that needs a file of format 1 can run.
	IsUpgradeFinished bool
}

// Maintenance is the result of Archive.Maintain.
type Maintenance struct {
	HasHistories bool
	// HasMoreWork asks for another call with the same limits.
	HasMoreWork bool
	// Incomplete has the histories whose limits have come to cover deleted records.
	Incomplete []TrimmedHistory
}

// TrimmedHistory lacks the revisions up to TrimmedRevision.
type TrimmedHistory struct {
	History         HistoryID
	TrimmedRevision int64
}

// StoredRanges has the revisions that an archive has of History, in ascending order.
type StoredRanges struct {
	History HistoryID
	Ranges  []*peerpb.RevisionRange
}

// HistoryID distinguishes a history from the others of its namespace's name, in any cluster.
type HistoryID struct {
	Namespace  string
	StartIndex uint64
	// RandomID is HistorySettings.id.
	RandomID uint64
}

// NewHistoryID returns the ID of the history of namespace that has settings, which may be nil.
func NewHistoryID(namespace string, settings *meridianv1.HistorySettings) HistoryID {
	return HistoryID{namespace, settings.GetStartIndex(), settings.GetId()}
}

// HistoryMessage is a message between replicas that names a history.
type HistoryMessage interface {
	GetNamespace() string
	GetStartIndex() uint64
	GetHistoryId() uint64
}

// GetMessageHistoryID returns the history that message names.
func GetMessageHistoryID(message HistoryMessage) HistoryID {
	return HistoryID{message.GetNamespace(), message.GetStartIndex(), message.GetHistoryId()}
}

// Write has final events.
type Write struct {
	Namespace string
	Settings  *meridianv1.HistorySettings
	// Block may have an empty range.
	Block *peerpb.GrantBlock
	// IsFetched is set if Block is from a GrantFetchReply.
	IsFetched bool
	// HeldRecords describes grants whose starts the archive may lack, without their ends, relative to the zero Base.
	HeldRecords []byte
	// Spill is nil unless the records of a final write must first be taken from the disk.
	Spill *Spill
}

// GetHistoryID returns the history that w belongs to.
func (w *Write) GetHistoryID() HistoryID { return NewHistoryID(w.Namespace, w.Settings) }

// GetSize returns the size of the records that w has in memory.
func (w *Write) GetSize() int { return len(w.Block.Records) + len(w.HeldRecords) }

// Spill stands for the records of a block that have left the memory before it was final.
type Spill struct {
	// Sequence rises with each spill of a replica.
	Sequence uint64
	// Size and Checksum are those of Block.Records, which have RecordsSize, followed by HeldRecords.
	Size, RecordsSize int
	Checksum          uint32
	// UnstoredBlock has the records until the disk has them. Only the replica's loop uses it.
	UnstoredBlock *peerpb.GrantBlock
}

// NewSpill returns a spill without a sequence number.
func NewSpill(records, heldRecords []byte) *Spill {
	return &Spill{Size: len(records) + len(heldRecords), RecordsSize: len(records), Checksum: ComputeSpillChecksum(records, heldRecords)}
}

// ComputeSpillChecksum returns the same for each division of the bytes into records and heldRecords.
func ComputeSpillChecksum(records, heldRecords []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(records), crc32.IEEETable, heldRecords)
}

// HasHeldRecords reports whether the spill includes Write.HeldRecords.
func (s *Spill) HasHeldRecords() bool { return s.Size > s.RecordsSize }

// CopyBlockHeader returns block without its records.
func CopyBlockHeader(block *peerpb.GrantBlock) *peerpb.GrantBlock {
	return &peerpb.GrantBlock{
		After: block.After, Last: block.Last, StartedAtUs: block.StartedAtUs, EndedAtUs: block.EndedAtUs, GapCause: block.GapCause,
		RecordedAtUs: block.RecordedAtUs, IdleUntilUs: block.IdleUntilUs,
	}
}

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
	// LogID is Directory.log_id at the cursor's issue. It identifies the cluster if the history has no RandomID, and is otherwise 0.
	LogID uint64
}

// cursorFormat starts with its version and the HistoryID. RandomID and LogID follow it unless both are 0, and release 0.7.0 ignores them.
// A zero byte and the name come last.
const cursorFormat = "1 %s %d %d %t %d"

// Encode returns a page token that only history accepts.
func (c Cursor) Encode(history HistoryID) string {
	text := fmt.Appendf(nil, cursorFormat, history.Namespace, history.StartIndex, c.Revision, c.IsInGap, c.LastRevision)
	if history.RandomID != 0 || c.LogID != 0 {
		text = fmt.Appendf(text, "#%x#%x", history.RandomID, c.LogID)
	}
	return base64.RawURLEncoding.EncodeToString(append(append(text, 0), c.Name...))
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
		_, err = fmt.Sscanf(fields+"#0#0", cursorFormat+"#%x#%x", &source.Namespace, &source.StartIndex, &c.Revision, &c.IsInGap, &c.LastRevision, &source.RandomID, &c.LogID)
	}
	switch {
	case err != nil || c.Revision < 0 || c.LastRevision < 0:
		return Cursor{}, fmt.Errorf("page_token (%.80q) is not from a history", token)
	case source.Namespace != history.Namespace:
		return Cursor{}, fmt.Errorf("page_token is from the history of namespace %.80q, not of %s", source.Namespace, history.Namespace)
	case source != history:
		return Cursor{}, fmt.Errorf("page_token is from another history of namespace %s, which was deleted or disabled, or belongs to another cluster; start without a cursor", history.Namespace)
	}
	return c, nil
}

// Precedes reports whether the event of name at revision follows the position.
func (c Cursor) Precedes(revision int64, name []byte) bool {
	return revision > c.Revision || revision == c.Revision && c.Name != "" && string(name) > c.Name
}
