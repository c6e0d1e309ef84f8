package lockstate

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/peerpb"
	"github.com/cinderholt/meridian/internal/protocol"
)

// tableImport is a table that is arriving from another group.
type tableImport struct {
	table    *Table
	progress *peerpb.ImportReply
}

// BuildView returns the part of full that the group called groupName adopts.
// Lease epochs and namespaces come from one directory, so the group never
// renews an epoch for namespaces that it lost before that epoch.
func BuildView(full *meridianv1.Directory, groupName string) *meridianv1.Directory {
	view := &meridianv1.Directory{Version: full.Version, LogId: full.LogId, Index: full.Index, DurationMs: full.DurationMs, LongestDurationMs: full.LongestDurationMs}
	if group := directory.FindGroup(full, groupName); group != nil {
		// The group's own entry comes first. Its replicas are acceptors for the others.
		others := slices.DeleteFunc(slices.Clone(full.Groups), func(other *meridianv1.Group) bool { return other == group })
		view.Groups = slices.Insert(others, 0, group)
	}
	for _, namespace := range full.Namespaces {
		if namespace.Group == groupName || namespace.Move.GetDestinationGroup() == groupName {
			view.Namespaces = append(view.Namespaces, namespace)
		}
	}
	return view
}

// Group returns the group's entry in the adopted directory, or nil.
func (s *State) Group() *meridianv1.Group {
	if len(s.view.Groups) == 0 {
		return nil
	}
	return s.view.Groups[0]
}

// setView copies view, whose strings alias a log entry or a snapshot.
func (s *State) setView(view *meridianv1.Directory) error {
	for _, namespace := range view.GetNamespaces() {
		if namespace.Policy < 0 || namespace.Policy >= PolicyCount {
			return fmt.Errorf("namespace %s has the unknown policy %d", namespace.Name, namespace.Policy)
		}
	}
	s.view = &meridianv1.Directory{}
	return s.view.UnmarshalVT(protocol.Marshal(view))
}

func (s *State) adoptDirectory(view *meridianv1.Directory, now clock.Instant) error {
	if view.GetIndex() <= s.view.Index {
		return nil
	}
	if err := s.setView(view); err != nil {
		return err
	}
	previousTables := s.tablesByName
	s.tables, s.tablesByName = nil, map[string]*Table{}
	for _, namespace := range s.view.Namespaces {
		if namespace.Group != s.Group().GetName() {
			continue
		}
		if table := s.selectTable(namespace, previousTables[namespace.Name], now); table != nil {
			s.addTable(namespace, table)
		}
	}
	maps.DeleteFunc(s.imports, func(name string, arriving *tableImport) bool {
		return s.hasMoveEnded(name, arriving.progress.MoveId)
	})
	s.recountCapacity()
	return nil
}

// selectTable returns the table that namespace.TableId stands for. It returns
// nil only under a stale directory, whose import a later move has replaced.
func (s *State) selectTable(namespace *meridianv1.Namespace, current *Table, now clock.Instant) *Table {
	switch arriving := s.imports[namespace.Name]; {
	case current != nil && current.namespace.TableId == namespace.TableId:
		if current.IsFrozen() && current.frozenMoveID != protocol.MoveID(namespace.Move.GetId()) {
			current.frozenMoveID = 0
			current.renewAllPresences(now)
		}
		return current
	case !namespace.Imported:
		return newTable()
	case arriving != nil && arriving.progress.MoveId == namespace.TableId && arriving.progress.Complete:
		delete(s.imports, namespace.Name)
		arriving.table.renewAllPresences(now)
		return arriving.table
	default:
		return nil
	}
}

func (s *State) addTable(namespace *meridianv1.Namespace, table *Table) {
	table.namespace = namespace
	table.revision = max(table.revision, protocol.GetTokenFloor(protocol.NamespaceEpoch(namespace.Epoch)))
	s.tables, s.tablesByName[namespace.Name] = append(s.tables, table), table
	s.mayNeedReclaim = s.mayNeedReclaim || table.hasEndedSessions()
}

// NeedsEpoch reports whether half of the token sequence of the epoch is used.
func (t *Table) NeedsEpoch() bool { return t.revision&protocol.MaxSequence > protocol.MaxSequence/2 }

func (s *State) hasMoveEnded(name string, moveID uint64) bool {
	return moveID <= s.view.Index && directory.FindNamespace(s.view, name).GetMove().GetId() != moveID
}

func (s *State) freezeTable(freeze *statepb.Freeze) {
	if table := s.tablesByName[freeze.Namespace]; table != nil && table.namespace.Move.GetId() == freeze.MoveId {
		table.frozenMoveID = protocol.MoveID(freeze.MoveId)
	}
}

// importChunk returns the progress of the import, or nil if chunk is obsolete.
// A complete import is never restarted: the source freezes once for each move,
// so every stream of that move ends in the same state.
func (s *State) importChunk(chunk *peerpb.ImportChunk) *peerpb.ImportReply {
	arriving := s.imports[chunk.Namespace]
	if s.hasMoveEnded(chunk.Namespace, chunk.MoveId) || arriving != nil && arriving.progress.MoveId > chunk.MoveId {
		return nil
	}
	if arriving == nil || arriving.progress.MoveId < chunk.MoveId || !arriving.progress.Complete && arriving.progress.StreamId < chunk.StreamId {
		name := strings.Clone(chunk.Namespace)
		arriving = &tableImport{newTable(), &peerpb.ImportReply{Namespace: name, MoveId: chunk.MoveId, StreamId: chunk.StreamId}}
		s.imports[name] = arriving
		s.recountCapacity()
	}
	progress := arriving.progress
	if !progress.Complete && progress.StreamId == chunk.StreamId && progress.ChunkCount == chunk.Sequence {
		if err := arriving.table.loadRecords(chunk.Data, s.version); err != nil || s.capacity.size > s.capacity.maxSize {
			// The move makes no progress, so the global group aborts it.
			delete(s.imports, chunk.Namespace)
			s.recountCapacity()
			return nil
		}
		progress.ChunkCount, progress.Complete = progress.ChunkCount+1, chunk.Final
	}
	return progress.CloneVT()
}
