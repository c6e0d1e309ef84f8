// Package grantlog defines the history of a namespace's grants, between the state machine that
// derives it and the archive that stores it (docs/design/grant-history.md).
//
// A grant starts at the table revision that is its token, and ends at a revision of its own. Revisions rise
// across moves and takeovers, so a range of them has the same events on every replica that has recorded it.
package grantlog

import (
	"encoding/binary"
	"errors"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// ErrCorrupt is the cause of every failure to decode.
var ErrCorrupt = errors.New("the history of grants is corrupt")

// Record is the start of a grant, its end, or both. Times are in microseconds since the Unix epoch.
type Record struct {
	// EndRevision is 0 if the record has no end.
	Token, EndRevision    int64
	GrantedAt, EndedAt    int64
	Name, Identity, Label []byte
	Mode                  protocol.Mode
	Slot                  uint16
	EndCause              meridianv1.EndCause
	// HasStart is false if the record does not stand for the start. GrantedAt is then an estimate.
	// An end needs only Token, Name and its own fields if its start precedes it in the same block.
	HasStart bool
}

// Base is what the revisions and times of encoded records are relative to.
type Base struct{ Revision, Time int64 }

// AppendRecord appends the encoding of record to buffer.
func AppendRecord(buffer []byte, base Base, record *Record) []byte {
	flags := byte(record.EndCause) << 1
	if record.HasStart {
		flags |= 1
	}
	buffer = binary.AppendVarint(append(buffer, flags), record.Token-base.Revision)
	buffer = binary.AppendVarint(buffer, record.GrantedAt-base.Time)
	if record.EndRevision != 0 {
		buffer = binary.AppendVarint(binary.AppendVarint(buffer, record.EndRevision-record.Token), record.EndedAt-record.GrantedAt)
	}
	buffer = binary.AppendVarint(buffer, int64(record.Slot)<<16|int64(record.Mode))
	return appendText(appendText(appendText(buffer, record.Name), record.Identity), record.Label)
}

func appendText(buffer, text []byte) []byte {
	return append(binary.AppendVarint(buffer, int64(len(text))), text...)
}

// Decoder reads encoded records, whose texts then alias Data.
type Decoder struct {
	Data []byte
	Base Base
	// Err is ErrCorrupt once Data has turned out to be malformed.
	Err error
}

// ReadRecord returns false at the end of the data, or after an error.
func (d *Decoder) ReadRecord(record *Record) bool {
	if len(d.Data) == 0 {
		return false
	}
	record.HasStart, record.EndCause, d.Data = d.Data[0]&1 != 0, meridianv1.EndCause(d.Data[0]>>1), d.Data[1:]
	record.Token = d.Base.Revision + d.readNumber()
	record.GrantedAt = d.Base.Time + d.readNumber()
	if record.EndRevision, record.EndedAt = 0, 0; record.EndCause != meridianv1.EndCause_END_CAUSE_UNSPECIFIED {
		record.EndRevision = record.Token + d.readNumber()
		record.EndedAt = record.GrantedAt + d.readNumber()
	}
	modeAndSlot := d.readNumber()
	record.Mode, record.Slot = protocol.Mode(modeAndSlot), uint16(modeAndSlot>>16)
	record.Name, record.Identity, record.Label = d.readText(), d.readText(), d.readText()
	return d.Err == nil
}

func (d *Decoder) readNumber() int64 {
	value, size := binary.Varint(d.Data)
	if size <= 0 {
		d.Data, d.Err = nil, ErrCorrupt
		return 0
	}
	d.Data = d.Data[size:]
	return value
}

func (d *Decoder) readText() []byte {
	size := d.readNumber()
	if size < 0 || size > int64(len(d.Data)) {
		d.Data, d.Err = nil, ErrCorrupt
		return nil
	}
	text := d.Data[:size]
	d.Data = d.Data[size:]
	return text
}

// SetEnd copies the end of other, which may be the zero value.
func (r *Record) SetEnd(other *Record) {
	r.EndRevision, r.EndedAt, r.EndCause = other.EndRevision, other.EndedAt, other.EndCause
}

// Describe returns the record as clients see it.
func (r *Record) Describe() *meridianv1.HistoryRecord {
	return &meridianv1.HistoryRecord{
		Name: string(r.Name), Token: r.Token, Identity: string(r.Identity), Label: string(r.Label),
		Shared: r.Mode.IsShared(), Permits: r.Mode.GetPermitCount(), Slot: uint32(r.Slot),
		GrantedAtUs: r.GrantedAt, IsStartEstimated: !r.HasStart, EndedAtUs: r.EndedAt, EndCause: r.EndCause,
	}
}
