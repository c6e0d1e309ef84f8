package lockstate

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/legacytable"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
	"github.com/cinderholt/meridian/internal/regional/locktable"
)

// tableImport is a table that is arriving from another group.
type tableImport struct {
	table *lockstore.Store
	// firstRetryAt is as in transferTimes.
	firstRetryAt clock.Instant
	progress     *peerpb.ImportReply
}

// BuildView returns the part of full that the group called groupName applies.
// Lease epochs and namespaces come from one directory, so the group never
// renews an epoch for namespaces that it lost before that epoch.
func BuildView(full *meridianv1.Directory, groupName string) *meridianv1.Directory {
	view := &meridianv1.Directory{
		Version: full.Version, LogId: full.LogId, BranchId: full.BranchId, Index: full.Index,
		DurationMs: full.DurationMs, LongestDurationMs: full.LongestDurationMs, TokenLimit: full.TokenLimit, Recovery: full.Recovery,
		MayReplaceCluster: full.MayReplaceCluster, VoterMembers: full.VoterMembers,
		FastDurationMs: full.FastDurationMs, LongestFastDurationMs: full.LongestFastDurationMs,
	}
	if group := directory.FindGroup(full, groupName); group != nil {
		// The group's own entry comes first. Its replicas are acceptors for the others.
		others := slices.DeleteFunc(slices.Clone(full.Groups), func(other *meridianv1.Group) bool { return other == group })
		view.Groups = slices.Insert(others, 0, group)
	}
	for _, namespace := range full.Namespaces {
		if concernsGroup(namespace, groupName) {
			view.Namespaces = append(view.Namespaces, namespace)
		}
	}
	return view
}

// Group returns the group's entry in the applied directory, or nil.
func (s *State) Group() *meridianv1.Group {
	if len(s.view.Groups) == 0 {
		return nil
	}
	return s.view.Groups[0]
}

// copyView returns a copy of view, whose strings alias a log entry or a snapshot.
func copyView(view *meridianv1.Directory) (*meridianv1.Directory, error) {
	copied := &meridianv1.Directory{}
	return copied, cmp.Or(checkPolicies(view), copied.UnmarshalVT(protocol.Marshal(view)))
}

func checkPolicies(view *meridianv1.Directory) error {
	for _, namespace := range view.GetNamespaces() {
		if namespace.Policy < 0 || namespace.Policy >= PolicyCount {
			return fmt.Errorf("namespace %s has the unknown policy %d", namespace.Name, namespace.Policy)
		}
	}
	return nil
}

func (s *State) setView(view *meridianv1.Directory) {
	s.view, s.fastTiming = view, directory.GetLeaseTiming(view, meridianv1.Policy_POLICY_FAST)
	if len(view.GetGroups()) > 0 {
		s.region = protocol.GetRegionID(view.Groups[0].Region)
	}
}

func (s *State) applyDirectory(view *meridianv1.Directory, now clock.Instant) error {
	if IsViewObsolete(view, s.view) {
		return nil
	}
	next, err := copyView(view)
	if err == nil {
		s.switchView(next, now)
	}
	return err
}

// switchView takes ownership of next.
func (s *State) switchView(next *meridianv1.Directory, now clock.Instant) {
	previous, previousTiming, previousNamespaces := s.view, s.fastTiming, s.view.Namespaces
	s.recordUpgradeProgress()
	s.setView(next)
	s.leaveView(previous)
	if previous.Index == 0 || previous.LogId != s.view.LogId || previous.Recovery != nil && !previous.Recovery.Verifying {
		s.globalLogTime = s.clock.time
	}
	if previous.LogId != s.view.LogId {
		previousNamespaces = nil
	}
	s.updateTables(previousNamespaces, previousTiming, now)
	for name, arriving := range s.imports {
		if s.hasMoveEnded(name, protocol.MoveID(arriving.progress.MoveId)) {
			s.dropImport(name)
		}
	}
	maps.DeleteFunc(s.missingTables, func(name string, period *retryPeriod) bool {
		return s.tablesByName[name] != nil || period.hasEnded(now)
	})
}

// leaveView discards what is meaningful only in the global log of previous. It adds
// to the view's recovery what that must outlast, for the group's report.
func (s *State) leaveView(previous *meridianv1.Directory) {
	outlasted := &meridianv1.Directory{Recovery: previous.Recovery}
	if previous.LogId != s.view.LogId {
		outlasted = previous
		s.dropAllTables()
	}
	if s.view.Recovery != nil && !s.view.Recovery.Verifying {
		clear(s.imports) // No move is pending, and the ID of a lost one may be used again.
		s.recountCapacity()
	}
	if s.view.Recovery != nil {
		directory.RaiseRecoveryBounds(s.view.Recovery, outlasted)
	}
}

// selectTable returns the table that namespace.TableId stands for. It returns
// nil only under a stale directory, whose import a later move has replaced.
func (s *State) selectTable(namespace *meridianv1.Namespace, current *Table, now clock.Instant) *Table {
	switch arriving := s.imports[namespace.Name]; {
	case current != nil && current.Namespace.TableId == namespace.TableId:
		if current.IsFrozen() && current.FrozenMoveID != protocol.MoveID(namespace.Move.GetId()) {
			current.endFreeze(now)
		}
		if directory.AwaitsSource(current.Namespace) && !directory.AwaitsSource(namespace) {
			current.recordSourceRenewals(now)
		}
		return current
	case !namespace.Imported:
		created := newTable(s.newEmptyStore(namespace), &s.sharedState, now)
		created.arrivedAt = now
		return created
	case s.hasActivatedCopy(namespace):
		return s.activateCopy(namespace, now)
	case arriving != nil && arriving.progress.MoveId == namespace.TableId && arriving.progress.Complete:
		s.dropImport(namespace.Name)
		isLegacy := !arriving.table.HasHeader
		imported := newTable(arriving.table, &s.sharedState, now)
		if isLegacy && imported.HasHeader {
			s.markConvertedTable(imported)
		}
		imported.transferTimes = transferTimes{importedAt: now, arrivedAt: now}
		if imported.current != nil {
			imported.current.records.Inherit()
		}
		return imported
	default:
		s.context.logWarning("the directory assigns a namespace whose table has not arrived", "namespace", namespace.Name,
			"table_id", namespace.TableId, "activated_secondary_id", namespace.ActivatedSecondaryId)
		return nil
	}
}

// startHistory also restarts globalLogTime, because the lost entries may have included a recovery of the global log.
func (s *State) startHistory(id uint64) {
	if s.version >= missedRecoveryVersion && id != s.historyID {
		s.globalLogTime = s.clock.time
	}
	s.historyID = id
}

// initialEpochVersion is the first version that reads Namespace.initial_epoch.
const initialEpochVersion = 7

// newEmptyStore returns the records of a table that starts empty. Only the first owner of a name follows its initial epoch.
// An earlier cluster may have had that name too, but it grants nothing once this global log serves.
func (s *State) newEmptyStore(namespace *meridianv1.Namespace) *lockstore.Store {
	records := lockstore.New()
	if s.version < CurrentRulesVersion {
		return records
	}
	records.HasHeader, records.StartIndex, records.HasPredecessor = true, namespace.TableId, namespace.Epoch > 1
	if s.version >= initialEpochVersion {
		records.HasPredecessor = namespace.Epoch > namespace.InitialEpoch+1
	}
	// A global log that was rolled back to an earlier format lacks the flag until its next upgrade.
	lacksFlag := s.view.Version >= directory.RecoveryVersion && s.view.Version < directory.MinimumHoldVersion
	if !records.HasPredecessor && (s.view.MayReplaceCluster || lacksFlag) {
		records.HasPredecessor, records.Age = true, s.clock.time-s.globalLogTime
	}
	return records
}

// NeedsEpoch reports whether the table should ask the global group for more tokens.
func (t *Table) NeedsEpoch() bool {
	return directory.NeedsTokenRange(t.Namespace, t.Revision) || t.LacksTokensForRecords()
}

func (s *State) hasMoveEnded(name string, moveID protocol.MoveID) bool {
	return moveID.GetStartIndex() <= protocol.DirectoryIndex(s.view.Index) && protocol.MoveID(directory.FindNamespace(s.view, name).GetMove().GetId()) != moveID
}

// importChunk returns the progress of the import, or nil if chunk is obsolete.
// A complete import is never restarted: the source freezes once for each move,
// so every stream of that move ends in the same state.
func (s *State) importChunk(chunk *peerpb.ImportChunk) *peerpb.ImportReply {
	arriving := s.imports[chunk.Namespace]
	if s.hasMoveEnded(chunk.Namespace, protocol.MoveID(chunk.MoveId)) || arriving != nil && arriving.progress.MoveId > chunk.MoveId {
		return nil
	}
	if arriving == nil || arriving.progress.MoveId < chunk.MoveId || !arriving.progress.Complete && arriving.progress.StreamId < chunk.StreamId {
		name := strings.Clone(chunk.Namespace)
		arriving = &tableImport{table: lockstore.New(), progress: &peerpb.ImportReply{Namespace: name, MoveId: chunk.MoveId, StreamId: chunk.StreamId}}
		s.dropImport(name)
		s.imports[name] = arriving
		s.countStore(arriving.table, 1)
	}
	progress := arriving.progress
	if !progress.Complete && progress.StreamId == chunk.StreamId && progress.ChunkCount == chunk.Sequence {
		if err := loadChunk(arriving.table, chunk.Data, s.version); err != nil || s.capacity.Size > s.capacity.MaxSize {
			if err != nil {
				s.context.logWarning("cannot load a moving namespace", "namespace", chunk.Namespace, "source_group", chunk.SourceGroup, "error", err)
			}
			// The move makes no progress, so the global group aborts it.
			s.dropImport(chunk.Namespace)
			return &peerpb.ImportReply{Namespace: progress.Namespace, MoveId: progress.MoveId, Full: err == nil}
		}
		progress.ChunkCount, progress.Complete = progress.ChunkCount+1, chunk.Final
	}
	return progress.CloneVT()
}

// loadChunk adds a chunk of a move to records. Before format 6 it rejects a table of that format.
func loadChunk(records *lockstore.Store, data []byte, version uint32) error {
	return loadRecords(records, data, version, records.LoadRecord)
}

// loadRecords ignores the fields that version lacks, as an earlier release does, since data is from another group.
func loadRecords(records *lockstore.Store, data []byte, version uint32, load func(*statepb.Record) error) error {
	return lockstore.ReadRecords(data, func() *lockstore.Store { return records }, func(record *statepb.Record) error {
		if version < CurrentRulesVersion {
			legacytable.DropLaterFields(record, version)
		}
		if hold := record.Lock.GetHold(); hold != nil && version < locktable.ExactRepetitionVersion {
			hold.MinHoldMs = 0
		}
		if record.Waiter != nil && version < locktable.DeferredWaiterVersion {
			record.Waiter.Deferred = false
		}
		if version < copiedWaiterVersion {
			record.ClearedLock, record.RemovedWaiter, record.InsertedWaiter = "", nil, nil
		}
		return load(record)
	})
}
