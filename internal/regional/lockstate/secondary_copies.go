package lockstate

// The secondary's side: a copy for each namespace that the directory assigns to this group, and its activation.
//
// Invariant: under one secondary ID, the index of a copy never falls, and the copy is never dropped. So a delayed
// chunk cannot restore a state from before one that the owner has shown.

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// ChunkListVersion is the first format version that applies CopyChunk.further_chunks.
const ChunkListVersion = 7

// copyVersion has the remote records of a table at index of its owner's log.
type copyVersion struct {
	records *lockstore.Store
	index   uint64
	// time is that of this log's entry with the header of records, which the owner had written before.
	time time.Duration
	// term and pieceCount are 0 once all pieces have arrived.
	term, pieceCount uint64
	isCorrupt        bool
}

// secondaryCopy is what the group has under one secondary ID.
type secondaryCopy struct {
	secondaryID uint64
	// complete is nil before the first whole copy. pending is a whole copy that will replace it, or nil.
	complete, pending *copyVersion
	// isRefused is local. It is set once a chunk has exceeded the group's size limit, or could not be loaded.
	isRefused bool
}

func (c *secondaryCopy) getIndex() uint64 {
	if c.complete == nil {
		return 0
	}
	return c.complete.index
}

func (c *secondaryCopy) listVersions() []*copyVersion {
	return slices.DeleteFunc([]*copyVersion{c.complete, c.pending}, func(version *copyVersion) bool { return version == nil })
}

// findCopiedNamespace returns the namespace name if this group is its secondary under secondaryID. Guard COPY_ID.
func (s *State) findCopiedNamespace(name string, secondaryID uint64) *meridianv1.Namespace {
	namespace := directory.FindNamespace(s.view, name)
	if secondary := namespace.GetSecondary(); secondary != nil && secondary.Id == secondaryID && secondary.Group == s.Group().GetName() {
		return namespace
	}
	return nil
}

// dropEndedCopy follows each change of the directory's entry for name, once that has activated its copy.
func (s *State) dropEndedCopy(name string) {
	if held := s.copies[name]; held != nil && s.findCopiedNamespace(name, held.secondaryID) == nil {
		s.dropCopy(name)
	}
}

func (s *State) dropCopy(name string) {
	for _, version := range s.copies[name].listVersions() {
		s.uncountVersion(version)
	}
	delete(s.copies, name)
	delete(s.unreportedCopies, name)
}

// uncountVersion precedes the removal of version, which may be nil.
func (s *State) uncountVersion(version *copyVersion) {
	if version != nil {
		s.countStore(version.records, -1)
	}
}

// applyCopyChunks answers first and its further chunks in one message.
func (s *State) applyCopyChunks(context *Context, first *peerpb.CopyChunk) {
	reply := s.applyCopyChunk(first)
	reply = cmp.Or(reply, &peerpb.CopyReply{Version: s.version}) // The owner probes its other streams after any answer.
	if s.version >= ChunkListVersion {                           // Guard CHUNK_LIST_VERSION.
		for _, chunk := range first.FurtherChunks {
			if further := s.applyCopyChunk(chunk); further != nil {
				reply.FurtherReplies = append(reply.FurtherReplies, further)
			}
		}
	}
	if reply.SentAt = first.SentAt; context.Output != nil && (reply.Namespace != "" || reply.SentAt != 0) {
		context.Output.SendCopyReply(first.SourceNode, first.SourceGroup, reply)
	}
}

// applyCopyChunk returns nil unless the group is the secondary that chunk is for.
func (s *State) applyCopyChunk(chunk *peerpb.CopyChunk) *peerpb.CopyReply {
	if s.version < FastPolicyVersion || s.findCopiedNamespace(chunk.Namespace, chunk.SecondaryId) == nil {
		return nil
	}
	name := strings.Clone(chunk.Namespace)
	held := s.copies[name]
	if held == nil {
		held = &secondaryCopy{secondaryID: chunk.SecondaryId}
		s.copies[name] = held
	}
	reply := &peerpb.CopyReply{Namespace: name, SecondaryId: chunk.SecondaryId, Version: s.version}
	switch {
	case chunk.Index <= held.getIndex(): // Guard COPY_NEWER.
	case s.capacity.Size >= s.capacity.MaxSize || slices.ContainsFunc(held.listVersions(), func(version *copyVersion) bool { return version.isCorrupt }):
		held.isRefused, s.unreportedCopies[name] = true, true
	case chunk.BaseIndex > held.getIndex(): // Guard COPY_BASE.
		reply.HasGap = true
	case chunk.BaseIndex != 0:
		s.loadCopyChunk(held.complete, chunk)
	default:
		reply.HasGap = !s.applyPiece(held, chunk)
	}
	if pending := held.pending; pending != nil && pending.index <= held.getIndex() {
		s.uncountVersion(pending)
		held.pending = nil
	} else if pending != nil {
		reply.PendingTerm, reply.PendingIndex, reply.PieceCount = pending.term, pending.index, pending.pieceCount
	}
	reply.Index = held.getIndex()
	return reply
}

// loadCopyChunk reports whether it has succeeded.
func (s *State) loadCopyChunk(version *copyVersion, chunk *peerpb.CopyChunk) bool {
	err := loadRecords(version.records, chunk.Data, s.version, version.records.LoadCopiedRecord)
	if version.isCorrupt = err != nil; version.isCorrupt {
		s.context.logWarning("cannot load the copy of a namespace", "namespace", chunk.Namespace, "source_group", chunk.SourceGroup, "error", err)
	} else {
		version.index, version.time = chunk.Index, s.clock.time
	}
	return !version.isCorrupt
}

// applyPiece returns false if an earlier piece is missing. The complete copy stays as it is until the last piece.
func (s *State) applyPiece(held *secondaryCopy, piece *peerpb.CopyChunk) bool {
	order := 1
	if held.pending != nil {
		order = cmp.Or(cmp.Compare(piece.Term, held.pending.term), cmp.Compare(piece.Index, held.pending.index))
	}
	if order > 0 && piece.Piece == 0 {
		s.uncountVersion(held.pending)
		held.pending, order = &copyVersion{records: lockstore.New(), index: piece.Index, term: piece.Term}, 0
		s.countStore(held.pending.records, 1)
	}
	if order > 0 || order == 0 && piece.Piece > held.pending.pieceCount {
		return false
	}
	if pending := held.pending; order == 0 && piece.Piece == pending.pieceCount { // Guard COPY_PIECE_ORDER.
		if pending.pieceCount++; s.loadCopyChunk(pending, piece) && piece.IsLastPiece {
			s.uncountVersion(held.complete)
			held.complete, held.pending, pending.term, pending.pieceCount = pending, nil, 0, 0
			s.unreportedCopies[strings.Clone(piece.Namespace)] = true
		}
	}
	return true
}

// ListCopyReports returns what a secondary's leader must tell the global leader, until a directory shows the effect.
func (s *State) ListCopyReports() (reports []*peerpb.NamespaceReport) {
	for _, name := range slices.Sorted(maps.Keys(s.unreportedCopies)) {
		held := s.copies[name]
		report := &peerpb.NamespaceReport{Group: s.Group().GetName(), Namespace: name, SecondaryId: held.secondaryID}
		switch {
		case s.findCopiedNamespace(name, held.secondaryID) == nil: // Its activation is pending.
		case held.isRefused:
			report.Kind = peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_COPY_REFUSED
		case held.complete != nil && !directory.FindNamespace(s.view, name).Secondary.IsComplete:
			report.Kind = peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_COPY_COMPLETE
		}
		if report.Kind == 0 {
			delete(s.unreportedCopies, name)
		} else if reports = append(reports, report); len(reports) == maxCopyReportCount {
			break
		}
	}
	return reports
}

// hasActivatedCopy reports whether the group has the copy that the table of namespace starts as. Guard ACTIVATION_ID.
func (s *State) hasActivatedCopy(namespace *meridianv1.Namespace) bool {
	held := s.copies[namespace.Name]
	return held != nil && held.secondaryID == namespace.ActivatedSecondaryId && held.complete != nil && !held.complete.isCorrupt
}

// activateCopy requires hasActivatedCopy. The table is new to the local sessions
// of the lost owner, whose tombstones and minimum holds it lacks.
func (s *State) activateCopy(namespace *meridianv1.Namespace, now clock.Instant) *Table {
	version := s.copies[namespace.Name].complete
	s.dropCopy(namespace.Name)
	records := version.records
	records.RestartAge(records.Age + s.clock.time - version.time)
	records.TableHeader = lockstore.TableHeader{HasHeader: true, HasPredecessor: true, StartIndex: namespace.TableId}
	table := newTable(records, &s.sharedState, now)
	table.transferTimes = transferTimes{importedAt: now, arrivedAt: now}
	floor, _ := directory.GetTokenRange(namespace)
	table.Namespace, table.Revision = namespace, max(table.Revision, floor)
	table.backdateHolders(directory.GetResidualRemainder(namespace.ResidualValidity), now) // Guard ACTIVATION_RESIDUAL.
	table.current.records.Activate()
	table.sendNotifications(s.context)
	return table
}

// backdateHolders makes a leader count each holder of an activated copy as renewed so long ago that validity is left
// of its TTL. No deadline from an earlier owner may outlast validity. recordedAt must not be lowered: a follower
// may have dropped a renewal that arrived before this entry, or may be replaying the entry (renewals.go).
func (t *Table) backdateHolders(validity time.Duration, now clock.Instant) {
	for index, record := range t.Sessions.Iterate(0, t.Sessions.GetCapacity()) {
		if record.LockCount > 0 {
			t.liveness.get(index).renewedAt = now.Add(min(validity-t.getTTL(index), 0)) // Guard ACTIVATION_KEEPS_RECORDS.
		}
	}
}

// encodeCopyStart returns the record that precedes version in a snapshot.
func encodeCopyStart(name string, held *secondaryCopy, version *copyVersion) *statepb.TableStart {
	return &statepb.TableStart{Namespace: name, Copy: &statepb.CopyStart{
		SecondaryId: held.secondaryID, Index: version.index, Term: version.term, PieceCount: version.pieceCount,
		TimeMs: uint64(version.time.Milliseconds()), IsCorrupt: version.isCorrupt,
	}}
}

// restoreCopy takes the records of a snapshot that follow start.
func (s *State) restoreCopy(name string, start *statepb.CopyStart, records *lockstore.Store) {
	held := cmp.Or(s.copies[name], &secondaryCopy{secondaryID: start.SecondaryId})
	version := &copyVersion{
		records: records, index: start.Index, term: start.Term, pieceCount: start.PieceCount,
		time: time.Duration(start.TimeMs) * time.Millisecond, isCorrupt: start.IsCorrupt,
	}
	if s.copies[name], s.unreportedCopies[name] = held, true; start.PieceCount == 0 {
		held.complete = version
	} else {
		held.pending = version
	}
}
