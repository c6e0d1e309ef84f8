package acceptor

// A voter acknowledges without a read, so its predecessor may do so on another machine, behind a split. But that process
// applies no more entries, and acknowledges no later epoch. So a voter with a foreign store asks for new epochs of the leases
// that name it. Once the earlier terms are retired, the predecessor supports no deadline, and needs no attestation.

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/lease/quorum"
)

// reopeningCount is 2, because the predecessor may have applied one change of epoch that a rollback of the
// voters has erased. A second change follows a report from a group, which makes the rollback change the log's ID.
const reopeningCount = 2 // Guard REOPEN_TWICE.

// predecessorEpochs bounds what a voter's predecessor can acknowledge.
type predecessorEpochs struct {
	activationID, globalLogID uint64
	// firstUnknown has, by lease, the first epoch that the predecessor cannot have applied.
	firstUnknown map[directory.LeaseID]uint64
}

// IsPredecessorEffective reports whether a superseded process with this name can still support a lease.
// The acceptor's directory must include the entry that superseded it.
func (a *Acceptor) IsPredecessorEffective() (isEffective bool) {
	epochs := &a.predecessorEpochs
	if id := a.log.GetActivationID(); epochs.activationID != id || epochs.globalLogID != a.directory.GetLogId() { // Guard REOPEN_ACTIVATION.
		*epochs = predecessorEpochs{id, a.directory.GetLogId(), map[directory.LeaseID]uint64{}}
	}
	for id, lease := range directory.IterateLeases(a.directory) {
		if _, isKnown := epochs.firstUnknown[id]; !isKnown {
			epochs.firstUnknown[id] = lease.Epoch + reopeningCount
		}
		isCovered := lease.Epoch >= epochs.firstUnknown[id] && lease.PreviousTerms == nil // Guard REOPEN_RETIRED.
		isEffective = isEffective || !isCovered && a.isNamedBy(lease)
	}
	return isEffective
}

func (p *Promises) isNamedBy(lease *meridianv1.Lease) bool {
	return quorum.HasAcceptor(lease.Terms, p.id) || quorum.HasAcceptor(lease.PreviousTerms, p.id)
}

func (p *Promises) needsNewEpoch(id directory.LeaseID, lease *meridianv1.Lease) bool {
	return p.isPredecessorEffective && lease.Epoch < p.predecessorEpochs.firstUnknown[id] && quorum.HasAcceptor(lease.Terms, p.id)
}
