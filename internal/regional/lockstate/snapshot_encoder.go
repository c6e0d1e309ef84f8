package lockstate

import (
	"io"
	"maps"
	"math"
	"slices"

	"github.com/cinderholt/meridian/internal/regional/grantlog"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// CaptureSnapshot returns a function that writes the current state, from any thread. It includes
// the queuedWrites from TakeGrantWork that the archive may still lack.
func (s *State) CaptureSnapshot(queuedWrites ...grantlog.Write) func(io.Writer) error {
	header := &statepb.Header{Version: s.version, View: s.view, UnstableTermCount: s.unstableTermCount, LogId: s.logID, HistoryId: s.historyID}
	header.TimeMs, header.GlobalLogTimeMs = uint64(s.clock.time.Milliseconds()), uint64(s.globalLogTime.Milliseconds())
	header.WallTimeUs = s.grants.wallTime
	var starts []*statepb.TableStart
	var captures []*lockstore.TableCapture
	uncopied := map[*statepb.TableStart][]*statepb.UncopiedRecords{}
	for _, table := range s.tables {
		table.closeGrantBlock() // A restart from the snapshot no longer derives its events.
		starts = append(starts, table.encodeStart())
		captures = append(captures, table.Capture())
		if parts := table.listUncopiedRecords(); parts != nil {
			uncopied[starts[len(starts)-1]] = parts
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s.imports)) {
		starts = append(starts, &statepb.TableStart{Namespace: name, ImportProgress: s.imports[name].progress.CloneVT()})
		captures = append(captures, s.imports[name].table.Capture())
	}
	for _, name := range slices.Sorted(maps.Keys(s.copies)) {
		for _, version := range s.copies[name].listVersions() {
			starts, captures = append(starts, encodeCopyStart(name, s.copies[name], version)), append(captures, version.records.Capture())
		}
	}
	unstoredGrants := s.listUnstoredGrants(queuedWrites)
	return func(destination io.Writer) error {
		writer := &lockstore.RecordWriter{Destination: destination}
		writer.WriteRecord(&statepb.Record{Header: header})
		for i, start := range starts {
			writer.WriteRecord(&statepb.Record{TableStart: start})
			for _, part := range uncopied[start] {
				writer.WriteRecord(&statepb.Record{UncopiedRecords: part})
			}
			lockstore.NewTableEncoder(captures[i], &lockstore.TableCapture{}).WriteRecords(writer, math.MaxInt)
		}
		for _, record := range unstoredGrants {
			writer.WriteRecord(&statepb.Record{UnstoredGrants: record})
		}
		writer.Flush()
		return writer.Err
	}
}
