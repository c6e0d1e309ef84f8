package simulation

import (
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/consensus/replication"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/global/delegation"
	"github.com/cinderholt/meridian/internal/platform/vfs"
)

func init() {
	Directed = append(Directed, Scenario{"return-of-superseded-witness", runReturnOfSupersededWitness})
}

// padGlobalLog commits an entry without effect, which no append shares with another entry.
func (s *simulation) padGlobalLog() {
	const paddingSize = 1 << 20
	command := &delegation.Command{Version: s.directory.Version, Action: &delegation.Command_ResetLapseCount{ResetLapseCount: strings.Repeat("x", paddingSize)}}
	data, err := command.MarshalVT()
	s.requireNoError(err)
	s.expectCondition(s.global.findLeader().member.Propose(data), "the global leader accepts the padding")
	s.runFor(4 * exchangeTime)
}

// runReturnOfSupersededWitness rebuilds a witness whose process still runs, and the new machine confirms a takeover.
// The first process then rejoins, and is cut off once it has applied the log up to the owner's last epoch.
//
// Expected: the old owner gets no lease, and grants nothing.
func runReturnOfSupersededWitness(s *simulation) {
	s.tuning = replication.Tuning{SnapshotInterval: 8 << 20, RetainedLogSize: 8 << 20, SegmentSize: 2 << 20} // A snapshot would include the takeover.
	old := s.startWitnessScript()
	cuts := s.isolateNodes(newNodeSet(old))
	rebuilt := s.rebuildMachine(old, drawItem(s.random, vfs.NewMemory(), old.disk.Clone()))
	s.runFor(3 * scriptDuration)
	id := directory.LeaseID{Group: "a", Policy: meridianv1.Policy_POLICY_MAJORITY}
	lastEpoch := id.FindIn(s.directory).Epoch
	s.padGlobalLog()
	renewals, _ := s.takeOverUnnoticed()

	rebuilt.kill(never)
	rebuilt.predecessorPeers = allNodes
	s.removeRules(cuts...)
	s.waitForInstant("the first process applies the owner's last epoch", func() bool {
		return id.FindIn(old.roles[roleVoter].voter.Directory()).GetEpoch() >= lastEpoch
	})
	s.separateNodes(newNodeSet(old), allNodes, allKinds.without(kindLeaseRequest|kindLeaseReply))
	s.runFor(exchangeTime)
	lease := id.FindIn(old.roles[roleVoter].voter.Directory())
	s.expectCondition(lease.GetEpoch() == lastEpoch && !lease.Revoked, "the first process lacks the revocation of epoch %d", lastEpoch)
	s.expectWaiting(s.resumeOldOwner(renewals))
}
