package global

// Restored disks and configuration files may be older than every member of a serving majority. No
// round of recovery then awaits those members. Their connections and messages are the only evidence of them.

import (
	"maps"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// unlistedNodeTimeout exceeds the time between two connection attempts of a running node.
const unlistedNodeTimeout = 3 * time.Second

// unlistedSender is a node that the configuration file omits, or a replica that it does not give that node.
type unlistedSender struct {
	node, group string
	role        meridianv1.Role
}

// ObserveUnlistedNode records a connection attempt of a voter or replica that the configuration file omits.
func (v *Voter) ObserveUnlistedNode(node string) { v.observeSender(unlistedSender{node: node}) }

func (v *Voter) observeSender(sender unlistedSender) {
	if v.Directory().GetRecovery() != nil && !v.promises.State().HasNoPredecessor && !v.isListed(sender) {
		v.unlistedUntil[sender] = v.environment.Now().Add(unlistedNodeTimeout)
	}
}

func (v *Voter) isListed(sender unlistedSender) bool {
	if sender.role == meridianv1.Role_ROLE_REPLICA {
		return actor.GetSenderGroup(v.environment.Config(), &peerpb.Envelope{From: sender.node, FromRole: sender.role, FromGroup: sender.group}) != ""
	}
	return v.environment.Config().FindNode(sender.node) != nil
}

// forgetUnlistedNodes follows each entry. A new round covers the nodes that the file has gained.
func (v *Voter) forgetUnlistedNodes(hasStartedRound bool) {
	if v.Directory().GetRecovery() == nil {
		clear(v.unlistedUntil)
		v.hasRepeatedRound = false
	}
	for sender := range v.unlistedUntil {
		if hasStartedRound && v.isListed(sender) {
			delete(v.unlistedUntil, sender)
			v.hasRepeatedRound = true
		}
	}
}

// listUnlistedNodes returns those that still run.
func (v *Voter) listUnlistedNodes(now clock.Instant) (nodes []string) {
	for sender, until := range v.unlistedUntil {
		if now < until {
			nodes = append(nodes, sender.node)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// getUnlistedRemainder returns the time until every grant of an unlisted node has expired.
func (v *Voter) getUnlistedRemainder(now clock.Instant) (remainder time.Duration) {
	for _, until := range v.unlistedUntil {
		remainder = max(remainder, until.Sub(now)+v.environment.Config().Timing.MaxClockDrift.Stretch(v.promises.State().GetRecoveryWait()))
	}
	return remainder
}

// repeatRoundForAddedNodes discards the reports that were accepted before the file listed a running node.
func (l *leader) repeatRoundForAddedNodes() {
	if slices.ContainsFunc(slices.Collect(maps.Keys(l.unlistedUntil)), l.isListed) {
		l.proposeCommand(l.newTermStart(true))
	}
}
