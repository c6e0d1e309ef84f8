package lockstate

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// SnapshotDecoder builds a state from a snapshot that arrives in parts. One thread
// at a time may use it.
type SnapshotDecoder struct {
	// state is nil before the header.
	state *State
	table *lockstore.Store
	// owned has the tables that are neither imports nor copies, in order, and starts their first records.
	owned    []*lockstore.Store
	starts   []*statepb.TableStart
	uncopied map[*lockstore.Store][]*statepb.UncopiedRecords
	// unstoredGrants has the blocks of each history in order.
	unstoredGrants []*statepb.UnstoredGrants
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
	if err := lockstore.ReadRecords(records[:len(records)-len(rest)], func() *lockstore.Store { return d.table }, d.loadRecord); err != nil {
		return 0, fmt.Errorf("lock state snapshot: %w", err)
	}
	d.pending = append(d.pending[:0], rest...)
	return len(data), nil
}

func (d *SnapshotDecoder) loadRecord(record *statepb.Record) (err error) {
	switch {
	case d.state == nil:
		d.state, d.uncopied = New(), map[*lockstore.Store][]*statepb.UncopiedRecords{}
		return d.state.loadHeader(record.Header)
	case record.TableStart != nil:
		d.table, err = d.startTable(record.TableStart)
		return err
	case record.UnstoredGrants != nil:
		return d.loadUnstoredGrants(record.UnstoredGrants)
	case d.table == nil:
		return errors.New("a record precedes its table")
	case record.UncopiedRecords != nil:
		part := &statepb.UncopiedRecords{} // The names of record alias the snapshot.
		d.uncopied[d.table] = append(d.uncopied[d.table], part)
		return part.UnmarshalVT(protocol.Marshal(record.UncopiedRecords))
	default:
		return d.table.LoadRecord(record)
	}
}

func (s *State) loadHeader(header *statepb.Header) error {
	if err := s.setVersion(header.GetVersion()); err != nil {
		return err
	}
	s.unstableTermCount, s.logID, s.historyID = header.UnstableTermCount, header.LogId, header.HistoryId
	s.clock.applyTime(header.TimeMs, 0)
	s.grants.wallTime = header.WallTimeUs
	s.globalLogTime = time.Duration(header.GlobalLogTimeMs) * time.Millisecond
	view, err := copyView(header.View)
	s.setView(view)
	return err
}

// FinishState returns the decoded state. Every session gets a full TTL from now.
func (d *SnapshotDecoder) FinishState(now clock.Instant) (*State, error) {
	s := d.state
	if s == nil || len(d.pending) > 0 {
		return nil, fmt.Errorf("lock state snapshot has no header, or ends in %d bytes that are not a record", len(d.pending))
	}
	s.clock.appliedAt = now
	for i, records := range d.owned {
		if records.HasHeader != (s.version >= CurrentRulesVersion) {
			return nil, fmt.Errorf("lock state snapshot has format version %d, but table %q has another", s.version, records.Namespace.Name)
		}
		table := newTable(records, &s.sharedState, now)
		s.tables, s.tablesByName[records.Namespace.Name] = append(s.tables, table), table
		table.restoreTracker(d.starts[i], d.uncopied[records], now)
		table.followHistorySettings(true)
		if table.Namespace.Imported {
			table.importedAt = now // The snapshot may directly follow the transfer.
		}
		s.mayNeedReclaim = s.mayNeedReclaim || table.HasEndedSessions()
	}
	s.restoreUnstoredGrants(d.unstoredGrants)
	s.recountCapacity()
	s.restorePendingTables()
	return s, nil
}

func (d *SnapshotDecoder) startTable(start *statepb.TableStart) (*lockstore.Store, error) {
	records, name := lockstore.New(), strings.Clone(start.Namespace)
	if progress := start.ImportProgress; progress != nil {
		progress.Namespace = name
		d.state.imports[name] = &tableImport{table: records, progress: progress}
		return records, nil
	}
	if start.Copy != nil {
		d.state.restoreCopy(name, start.Copy, records)
		return records, nil
	}
	records.Namespace, records.FreezeState = directory.FindNamespace(d.state.view, name), decodeFreezeState(start)
	if _, isRepeated := d.state.tablesByName[name]; records.Namespace == nil || isRepeated {
		return nil, fmt.Errorf("table %q is repeated or has no namespace", name)
	}
	d.starts = append(d.starts, start)
	d.owned, d.state.tablesByName[name] = append(d.owned, records), nil // FinishState creates the Table.
	return records, nil
}
