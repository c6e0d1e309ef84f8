package directory

// The directories of all global logs form a forest. Initializing the voters adds a
// root, with a new log ID. Restoring their disks adds a branch, which reuses indexes.
// So a higher index does not make a directory newer: it must descend from the other.

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// maxAncestorCount bounds Directory.ancestors, except in a verifying round: a group that
// answers after any number of elections must still find the branch that was rolled back.
const maxAncestorCount = 32

// Position identifies one directory. The zero value stands for none.
type Position struct {
	LogID, BranchID uint64
	Index           protocol.DirectoryIndex
}

// Positioned is a Directory or a DirectoryPosition.
type Positioned interface {
	GetLogId() uint64
	GetBranchId() uint64
	GetIndex() uint64
}

// GetPosition returns the position that message names.
func GetPosition(message Positioned) Position {
	return Position{LogID: message.GetLogId(), BranchID: message.GetBranchId(), Index: protocol.DirectoryIndex(message.GetIndex())}
}

// ToMessage returns p as a field of a peer message.
func (p Position) ToMessage() *peerpb.DirectoryPosition {
	return &peerpb.DirectoryPosition{LogId: p.LogID, BranchId: p.BranchID, Index: uint64(p.Index)}
}

// Includes reports whether directory is the one at position, or descends from it.
func Includes(directory *meridianv1.Directory, position Position) bool {
	switch {
	case position.Index == 0:
		return true
	case directory.GetLogId() != position.LogID:
		return false
	case directory.GetBranchId() == position.BranchID:
		return position.Index <= protocol.DirectoryIndex(directory.GetIndex())
	}
	return slices.ContainsFunc(directory.GetAncestors(), func(branch *meridianv1.Branch) bool {
		return branch.Id == position.BranchID && position.Index <= protocol.DirectoryIndex(branch.LastIndex)
	})
}

// Lacks reports whether position is in the log of directory, and provably no ancestor
// of it. A position that is older than every listed branch is presumed to be one.
func Lacks(directory *meridianv1.Directory, position Position) bool {
	isBeforeAncestors := len(directory.GetAncestors()) >= maxAncestorCount && position.Index < protocol.DirectoryIndex(directory.Ancestors[0].LastIndex)
	return directory.GetLogId() == position.LogID && !Includes(directory, position) && !isBeforeAncestors
}

// AdvancePosition moves directory, which must not be published yet, to index on a branch.
func AdvancePosition(directory *meridianv1.Directory, branchID uint64, index protocol.DirectoryIndex) {
	if branchID != directory.BranchId {
		retained := directory.Ancestors
		if !directory.Recovery.GetVerifying() {
			retained = retained[max(len(retained)+1-maxAncestorCount, 0):]
		}
		directory.Ancestors = append(slices.Clip(retained), &meridianv1.Branch{Id: directory.BranchId, LastIndex: directory.Index})
	}
	directory.BranchId, directory.Index = branchID, uint64(index)
}

// IsLogScoped reports whether the body of envelope names epochs or moves of one
// global log, so that a node on another log must drop it. Lease messages have
// their own field for that.
func IsLogScoped(envelope *peerpb.Envelope) bool {
	switch envelope.Body.(type) {
	case *peerpb.Envelope_NamespaceReport, *peerpb.Envelope_LogRegistration, *peerpb.Envelope_ImportChunk, *peerpb.Envelope_ImportReply,
		*peerpb.Envelope_PromiseQuery, *peerpb.Envelope_PromiseAnswer, *peerpb.Envelope_CopyChunk, *peerpb.Envelope_CopyReply:
		return true
	}
	return false
}

// IsUnknownTo reports whether the sender of query may lack directory.
func IsUnknownTo(directory *meridianv1.Directory, query *peerpb.DirectoryQuery) bool {
	known := query.GetKnown()
	isElsewhere := known != nil && (known.LogId != directory.GetLogId() || known.BranchId != directory.GetBranchId())
	return directory != nil && (directory.Index > query.GetKnownIndex() || isElsewhere)
}
