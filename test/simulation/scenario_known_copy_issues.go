package simulation

import (
	"bytes"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// These are among KnownIssues.
var (
	CopyOfALongQueue       = Scenario{"copy-of-a-long-queue", runCopyOfALongQueue}
	CopiesOfManyNamespaces = Scenario{"copies-of-many-namespaces", runCopiesOfManyNamespaces}
)

func init() { KnownIssues = append(KnownIssues, CopyOfALongQueue, CopiesOfManyNamespaces) }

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

// runCopyOfALongQueue adds one remote waiter to a queue of 30, each with a value of 1,000 bytes.
//
// Expected: the owner copies far less than the queue.
func runCopyOfALongQueue(s *simulation) {
	const waiterCount, valueSize = 30, 1000
	s.startFastScript("fast", true)
	s.waitForCompleteCopy()
	s.holdLock("b", fastScriptTTL)
	addWaiter := func() {
		waiter := s.addClient(s.listGateways("b"), fastScriptTTL)
		waiter.runStep(func() {
			value := append(s.newValue(), bytes.Repeat([]byte{' '}, valueSize)...)
			waiter.acquire(&clientcore.Acquisition{Namespace: scriptNamespace, Name: scriptLock, Wait: true, Value: value}, func(g *grant) { g.release("") })
		})
	}
	for range waiterCount {
		addWaiter()
	}
	s.runFor(2 * time.Second)
	_, size := s.measureCopies(addWaiter)
	s.finishKnownIssue(size < waiterCount*valueSize/2, "one waiter caused a copy of %d bytes", size)
}

// runCopiesOfManyNamespaces lets a remote client acquire a lock in each of the 8 fast namespaces of region a at once.
//
// Expected: their changes share messages.
func runCopiesOfManyNamespaces(s *simulation) {
	const namespaceCount = 8
	s.startFastScript("fast", true)
	for index := 1; index < namespaceCount; index++ {
		creation := &meridianv1.CreateNamespace{Name: s.formatNamespace(index), Region: "a", Policy: meridianv1.Policy_POLICY_FAST}
		s.sendAdminRequest(&meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_CreateNamespace{CreateNamespace: creation}})
	}
	s.runFor(fastScriptTTL)
	holder := s.addClient(s.listGateways("b"), fastScriptTTL)
	s.runFor(time.Second)
	messageCount, _ := s.measureCopies(func() {
		holder.runStep(func() {
			for _, namespace := range s.directory.Namespaces {
				holder.acquire(&clientcore.Acquisition{Namespace: namespace.Name, Name: scriptLock}, func(g *grant) { s.scheduleAfter(2*time.Second, func() { s.releaseLock(g) }) })
			}
		})
	})
	s.expectCondition(messageCount > 0 && len(s.directory.Namespaces) == namespaceCount, "the namespaces exist, and have secondaries")
	s.finishKnownIssue(messageCount < namespaceCount, "%d namespaces caused %d messages to one secondary", namespaceCount, messageCount)
}
