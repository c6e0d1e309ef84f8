// Package removalgate delays the removal of running replicas until others have their histories of grants (docs/design/grant-history.md).
package removalgate

import (
	"fmt"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// QueryInterval is the time between two queries to a replica, and the delay before a rejected removal is repeated.
	QueryInterval = 250 * time.Millisecond
	// A replica counts as stopped after firstAnswerTimeout without any answer, or answerTimeout without a further one.
	firstAnswerTimeout = 10 * time.Second
	answerTimeout      = 30 * time.Second
	// queryDuration is how long the queries continue after a request for the removal.
	queryDuration = time.Minute
)

// Gate belongs to the actor that decides on a removal. The zero value is ready for use.
type Gate struct{ replicas []*queriedReplica }

type queriedReplica struct {
	node, group string
	// placement changes whenever a namespace with a history gets another table. It had its value at directoryIndex.
	placement, directoryIndex      uint64
	requestedAt, sentAt, timeoutAt clock.Instant
	// obstacle is as in a HistoryRemovalReply.
	obstacle string
}

// CheckRemoval returns nil if the replicas of group on nodes may be removed now. Otherwise the caller rejects the request, and Tick queries them.
func (g *Gate) CheckRemoval(current *meridianv1.Directory, group string, nodes []string, now clock.Instant) (err error) {
	var placement uint64
	for _, namespace := range current.GetNamespaces() {
		if namespace.History != nil {
			placement += namespace.TableId + namespace.History.StartIndex
		}
	}
	if placement == 0 {
		return nil
	}
	for _, node := range nodes {
		replica := g.findReplica(node, group)
		if replica == nil {
			replica = &queriedReplica{node: node, group: group, timeoutAt: now.Add(firstAnswerTimeout)}
			g.replicas = append(g.replicas, replica)
		}
		if replica.requestedAt = now; replica.placement != placement {
			replica.placement, replica.directoryIndex, replica.obstacle = placement, current.Index, "has not yet answered whether it has the only copy of a history"
		}
		if replica.obstacle != "" && now < replica.timeoutAt { // Guard REMOVAL_AWAITS_HISTORY.
			err = fmt.Errorf("replica %s of group %s %s: keep it running and retry, or stop it to give up the records that only it has", node, group, replica.obstacle)
		}
	}
	return err
}

func (g *Gate) findReplica(node, group string) *queriedReplica {
	for _, replica := range g.replicas {
		if replica.node == node && replica.group == group {
			return replica
		}
	}
	return nil
}

// Tick sends the queries that are due.
func (g *Gate) Tick(environment actor.Environment) {
	g.replicas = slices.DeleteFunc(g.replicas, func(replica *queriedReplica) bool {
		now := environment.Now()
		if now.Sub(replica.sentAt) >= QueryInterval {
			replica.sentAt = now
			query := &peerpb.HistoryRemovalQuery{DirectoryIndex: replica.directoryIndex}
			environment.Send(&peerpb.Envelope{
				To: replica.node, ToRole: meridianv1.Role_ROLE_REPLICA, ToGroup: replica.group, Body: &peerpb.Envelope_HistoryRemovalQuery{HistoryRemovalQuery: query},
			})
		}
		return now.Sub(replica.requestedAt) > queryDuration
	})
}

// ReceiveReply handles the answer of the replica on node.
func (g *Gate) ReceiveReply(node string, reply *peerpb.HistoryRemovalReply, now clock.Instant) {
	if replica := g.findReplica(node, reply.Group); replica != nil && reply.DirectoryIndex == replica.directoryIndex {
		replica.obstacle, replica.timeoutAt = reply.Obstacle, now.Add(answerTimeout)
	}
}
