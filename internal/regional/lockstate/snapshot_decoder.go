package lockstate

import (
	"errors"
	"fmt"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

// SnapshotDecoder builds a state from a snapshot that arrives in parts. One thread
// at a time may use it.
type SnapshotDecoder struct {
	// state is nil before the header.
	state *State
	table *Table
	// pending is the start of a record whose end has not arrived.
	pending []byte
}

// Write decodes the next part of the snapshot, which may end inside a record.
func (d *SnapshotDecoder) Write(data []byte) (int, error) {
	records := data
	if len(d.pending) > 0 {
		d.pending = append(d.pending, data...)
		records = d.pending
	}
	rest := records
	for _, next, err := protocol.CutItem(rest); err == nil; _, next, err = protocol.CutItem(rest) {
		rest = next
	}
	if err := readRecords(records[:len(records)-len(rest)], func() *Table { return d.table }, d.loadRecord); err != nil {
		return 0, fmt.Errorf("lock state snapshot: %w", err)
	}
	d.pending = append(d.pending[:0], rest...)
	return len(data), nil
}

func (d *SnapshotDecoder) loadRecord(record *statepb.Record) (err error) {
	switch {
	case d.state == nil:
		d.state = New()
		return d.state.loadHeader(record.Header)
	case record.TableStart != nil:
		d.table, err = d.state.startTable(record.TableStart)
		return err
	case d.table == nil:
		return errors.New("a record precedes its table")
	default:
		return d.table.loadRecord(record)
	}
}

func (s *State) loadHeader(header *statepb.Header) error {
	if err := s.setVersion(header.GetVersion()); err != nil {
		return err
	}
	s.unstableTermCount, s.logID, s.historyID = header.UnstableTermCount, header.LogId, header.HistoryId
	return s.setView(header.View)
}

// FinishState returns the decoded state. Every session gets a full TTL from now.
func (d *SnapshotDecoder) FinishState(now clock.Instant) (*State, error) {
	s := d.state
	if s == nil || len(d.pending) > 0 {
		return nil, fmt.Errorf("lock state snapshot has no header, or ends in %d bytes that are not a record", len(d.pending))
	}
	for _, table := range s.tables {
		table.renewAllLiveness(now)
		if table.namespace.Imported {
			table.importedAt = now // The snapshot may directly follow the transfer.
		}
		s.mayNeedReclaim = s.mayNeedReclaim || table.hasEndedSessions()
	}
	s.recountCapacity()
	return s, nil
}
