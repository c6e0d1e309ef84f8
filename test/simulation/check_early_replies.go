package simulation

import (
	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// earlySender is the leader that has used a quorum key.
type earlySender struct {
	leader     *role
	term       raftlog.Term
	membership *peerpb.Membership
}

func (r *role) recordEarlyReply(reply *peerpb.EarlyReply) {
	r.simulation.countEvent("early replies")
	r.group.earlySendersByKey[reply.Entry.QuorumKey] = earlySender{r, raftlog.Term(r.member.Term()), r.member.Membership()}
}

// checkReleasedEntries runs after each step of a gateway. It samples the replies whose majority that gateway has counted.
func (s *simulation) checkReleasedEntries(gateway *role) {
	for _, g := range s.groups {
		entry := gateway.router.GetReleasedEntry(g.name)
		if entry == gateway.checkedEntries[g] || entry == nil {
			continue
		}
		gateway.checkedEntries[g] = entry
		sender := g.earlySendersByKey[entry.QuorumKey]
		isComparable := !g.hasDiscardedHistory && !g.mayLoseEntries && sender.membership.Index == g.membership.GetIndex()
		if isComparable && s.random.drawBool(durabilityCheckProbability) {
			s.checkMajorityIsDurable(sender.leader, raftlog.Position{Term: sender.term, Index: raftlog.Index(entry.Index)})
		}
	}
}
