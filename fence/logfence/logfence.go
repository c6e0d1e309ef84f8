// Package logfence fences a log that stores every record, such as a Kafka partition or a Redis stream.
// A writer puts fence.FormatHeader in each record, and each reader drops the records of stale holders.
package logfence

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"

	"github.com/cinderholt/meridian/fence"
)

var (
	// ErrRepeatedRecord reports an offset that the filter has already passed. Skip the record: it was
	// applied or dropped then.
	ErrRepeatedRecord = errors.New("repeated record")
	// ErrMissingRecords reports that the filter has not seen all earlier records. The reader must stop,
	// because one of those can make this one stale.
	ErrMissingRecords = errors.New("missing records")
)

// Filter decides which records of one totally ordered log take effect. Each decision depends only on the
// earlier records, so all readers agree. The zero value is at offset 0. It is not safe for concurrent use.
//
// Its JSON encoding is a checkpoint. Save that atomically with the effects of the records.
type Filter struct {
	state checkpoint
}

type checkpoint struct {
	NextOffset int64                  `json:"next_offset,string"`
	Marks      map[string]fence.Marks `json:"marks,omitempty"`
}

// NextOffset returns the offset of the record that the filter expects, where a restored reader resumes.
func (f *Filter) NextOffset() int64 { return f.state.NextOffset }

// SkipTo declares that the offsets from NextOffset to just below offset have never had a record that takes
// effect, as with a log that starts at 1, or with Kafka's transaction markers. It ignores a lower offset.
func (f *Filter) SkipTo(offset int64) { f.state.NextOffset = max(f.state.NextOffset, offset) }

// CheckRecord returns nil if the reader must apply the record at offset, which changes resource, and whose
// values of fence.HeaderName are headerValues. Every reader must derive the same resource from a record.
//
// The reader drops the record after fence.ErrStaleToken, fence.ErrInvalidArgument or ErrRepeatedRecord.
// ErrMissingRecords leaves the filter unchanged.
func (f *Filter) CheckRecord(offset int64, resource fence.Resource, headerValues ...string) error {
	return f.CheckRecordWithResources(offset, []fence.Resource{resource}, headerValues...)
}

// CheckRecordWithResources is CheckRecord for a record that changes the resources of several locks.
// If the reader must drop the record for any of them, no mark changes.
func (f *Filter) CheckRecordWithResources(offset int64, resources []fence.Resource, headerValues ...string) error {
	switch {
	case offset < f.state.NextOffset:
		return fmt.Errorf("%w: offset (%d) is below the next offset (%d)", ErrRepeatedRecord, offset, f.state.NextOffset)
	case offset > f.state.NextOffset:
		return fmt.Errorf("%w: offset (%d) is above the next offset (%d)", ErrMissingRecords, offset, f.state.NextOffset)
	}
	f.state.NextOffset++
	if len(resources) == 0 {
		return fmt.Errorf("%w: resources must not be empty", fence.ErrInvalidArgument)
	}
	raisedMarks := make(map[string]fence.Marks, len(resources))
	for index, resource := range resources {
		claim, err := resource.ParseHeader(headerValues...)
		if err != nil {
			return err
		}
		marks := f.state.Marks[resource.Lock]
		if index < len(resources)-1 {
			marks.Slots = maps.Clone(marks.Slots) // A later resource can still reject the record.
		}
		if err := marks.Raise(resource.Lock, claim); err != nil {
			return err
		}
		raisedMarks[resource.Lock] = marks
	}
	if f.state.Marks == nil {
		f.state.Marks = map[string]fence.Marks{}
	}
	maps.Copy(f.state.Marks, raisedMarks)
	return nil
}

// MarshalJSON returns a checkpoint with the next offset and all marks.
func (f Filter) MarshalJSON() ([]byte, error) { return json.Marshal(f.state) }

// UnmarshalJSON replaces the filter with a checkpoint.
func (f *Filter) UnmarshalJSON(data []byte) error {
	var restored checkpoint
	if err := json.Unmarshal(data, &restored); err != nil {
		return fmt.Errorf("restore a filter from its checkpoint: %w", err)
	}
	f.state = restored
	return nil
}
