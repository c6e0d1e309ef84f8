package simulation

// In these scenarios, the traffic to a secondary must follow the changes, and a takeover must find all of them.

import (
	"bytes"
	"fmt"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func init() {
	LongDirected = append(LongDirected,
		Scenario{"copy-of-a-long-queue", runCopyOfALongQueue},
		Scenario{"copies-of-many-namespaces", runCopiesOfManyNamespaces},
	)
}

// measureCopies returns the messages that region a sends to its secondaries in the second after action, and their bytes.
func (s *simulation) measureCopies(action func()) (messageCount, size int) {
	s.network.shouldDrop = func(envelope *peerpb.Envelope) bool {
		if chunk := envelope.GetCopyChunk(); chunk.GetSourceGroup() == "a" {
			messageCount, size = messageCount+1, size+chunk.SizeVT()
		}
		return false
	}
	action()
	s.runFor(time.Second)
	s.network.shouldDrop = nil
	return messageCount, size
}

// runCopyOfALongQueue adds one remote waiter to a queue of 30, each with a value of 1,000 bytes. It then loses the owner.
//
// Expected: the owner copies far less than the queue, and the waiters get the lock in their order.
func runCopyOfALongQueue(s *simulation) {
	const waiterCount, valueSize = 30, 1000
	_, remote, _ := s.startCopyScript()
	held := s.holdLock(remote, fastScriptTTL)
	addedCount, grantCount := 0, 0
	addWaiter := func() {
		waiter, position := s.addClient(s.listGateways(remote), fastScriptTTL), addedCount
		addedCount++
		waiter.runStep(func() {
			value := append(s.newValue(), bytes.Repeat([]byte{' '}, valueSize)...)
			waiter.acquire(&clientcore.Acquisition{Namespace: scriptNamespace, Name: scriptLock, Wait: true, Value: value}, func(g *grant) {
				s.expectCondition(position == grantCount, "waiter %d gets grant %d", position, grantCount)
				grantCount++
				g.release("")
			})
		})
	}
	for range waiterCount {
		addWaiter()
		s.runFor(copyTime / 2)
	}
	_, size := s.measureCopies(addWaiter)
	s.expectCondition(size > valueSize && size < waiterCount*valueSize/2, "the copy of one waiter (%d bytes) omits its queue", size)
	s.loseOwner()
	s.releaseLock(held)
	s.waitUntil(func() error {
		if grantCount < addedCount {
			return fmt.Errorf("%d of %d waiters have had the lock", grantCount, addedCount)
		}
		return nil
	})
	s.finishScript()
}

// runCopiesOfManyNamespaces lets a remote client acquire a lock in each of the 100 fast namespaces of region a at once. It
// acquires others while the chunks are lost, and until a leader on either side is killed. It then loses the owner.
//
// Expected: the changes share messages, every stream recovers under its ID, and all grants survive the takeover.
func runCopiesOfManyNamespaces(s *simulation) {
	const namespaceCount = 100
	_, remote, _ := s.startCopyScript()
	for index := 1; index < namespaceCount; index++ {
		creation := &meridianv1.CreateNamespace{Name: s.formatNamespace(index), Region: "a", Policy: meridianv1.Policy_POLICY_FAST}
		s.sendAdminRequest(&meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_CreateNamespace{CreateNamespace: creation}})
		s.runFor(exchangeTime)
	}
	s.runFor(fastScriptTTL)
	namespaces, holder := s.directory.Namespaces, s.addClient(s.listGateways(remote), fastScriptTTL)
	s.runFor(time.Second)
	var grants []*grant
	acquireLocks := func(name string) {
		holder.runStep(func() {
			for _, namespace := range namespaces {
				holder.acquire(&clientcore.Acquisition{Namespace: namespace.Name, Name: name}, func(g *grant) { grants = append(grants, g) })
			}
		})
	}
	messageCount, _ := s.measureCopies(func() { acquireLocks(scriptLock) })
	s.expectCondition(len(grants) == namespaceCount, "the namespaces exist, and have granted")
	s.expectCondition(messageCount > 0 && messageCount < namespaceCount/4, "the namespaces share their messages (%d)", messageCount)

	lostChunks := s.dropCopyChunks()
	acquireLocks("y")
	s.runFor(copyTime / 2)
	for _, group := range s.groups {
		if (group.name == "a" || group.name == s.getScriptNamespace().Secondary.Group) && s.random.IntN(2) == 0 {
			if leader, followers := s.splitMembers(group); len(followers) > 1 {
				leader.kill(s.now + time.Second)
			}
		}
	}
	s.removeRules(lostChunks)
	s.runFor(4 * time.Second)
	s.expectCondition(len(grants) == 2*namespaceCount, "every stream has recovered")
	for index, namespace := range s.directory.Namespaces {
		s.expectCondition(namespace.Secondary.GetId() == namespaces[index].Secondary.Id, "the secondary IDs are unchanged")
	}
	s.loseOwner()
	s.runFor(fastScriptTTL)
	for _, g := range grants {
		s.requireHeld(g)
		s.releaseLock(g)
	}
	s.finishScript()
}
