package simulation

import (
	"errors"
	"fmt"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/directory"
)

const (
	checkFinalAnswer = "final admin answer"
	maxAdminStall    = 6 * time.Second
)

// delayAdminCopies delays copies of admin calls between servers, or between the operator and
// a gateway. Meanwhile the operator deletes a namespace, which may not exist, and creates it.
func (s *simulation) delayAdminCopies(*node) {
	name, creationID := fmt.Sprintf("temporary-%d", s.random.Uint32()), s.random.Uint64()|1
	create := func(creationID uint64, done func(error)) {
		creation := &meridianv1.CreateNamespace{Name: name, Region: s.drawRegion(), CreationId: creationID}
		s.callAdmin(&meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_CreateNamespace{CreateNamespace: creation}}, done)
	}
	deleteAndCreate := func(error) {
		s.delayNextAdminCall()
		s.callAdmin(newDeletion(name), func(err error) {
			if err == nil || errors.Is(err, clientcore.ErrNotFound) {
				s.countEvent("answered deletions with delayed copies")
				s.scheduleAfter(s.random.drawDuration(0, time.Second/2), func() { create(creationID, func(error) {}) })
				s.requireNeverDeleted(name, creationID)
			}
		})
	}
	if s.random.drawBool(0.3) {
		create(0, deleteAndCreate)
	} else {
		deleteAndCreate(nil)
	}
}

func (s *simulation) delayNextAdminCall() {
	end := min(s.now+s.random.drawDuration(time.Second, maxAdminStall), s.faultsEndAt)
	if end <= s.now {
		return
	}
	if connection := s.operator.connection; connection != nil && s.random.drawBool(0.5) {
		// The stall starts before the request for a ticket, or before the use of the ticket.
		stallAt := s.now + drawItem(s.random, 0, s.lanDelay)
		s.operator.runStepAt(stallAt, func() { connection.requestArrivalAt = max(connection.requestArrivalAt, end) })
		s.operator.runStepAt(min(stallAt+s.random.drawDuration(0, time.Second), end), func() {
			if s.operator.connection == connection { // The gateway notices the close only later.
				s.operator.connection = nil
				s.operator.core.SetDisconnected(errConnectionLost)
				s.operator.reconnect()
				s.scheduleAt(end+time.Second, connection.close)
			}
		})
	} else {
		s.addRuleUntil(end, &rule{from: allNodes, to: allNodes, kinds: kindAdmin, effect: effectDuplicate, maxDelay: 20 * time.Second})
	}
}

func (s *simulation) requireNeverDeleted(name string, creationID uint64) {
	s.pollUntil(repairInterval/10, func() bool {
		if index, isListed := directory.SearchNamespace(s.directory, name); isListed {
			namespace := s.directory.Namespaces[index]
			if namespace.CreationId == creationID && (namespace.Deleted || namespace.Move != nil && namespace.Move.DestinationGroup == "") {
				s.failCheck(checkFinalAnswer, "namespace %q was deleted by a request that had been answered before its creation", name)
			}
		}
		return s.now > s.faultsEndAt+adminTimeout
	})
}

// runDelayedAdminCopies deletes and then creates several namespaces, while copies of the deletions are delayed.
//
// Expected: no copy deletes a namespace that was created after the deletion had been answered.
func runDelayedAdminCopies(s *simulation) {
	s.configureScript(3, 1)
	s.startScript()
	for range 6 {
		s.delayAdminCopies(nil)
		s.runFor(maxAdminStall)
	}
	s.finishScript()
}
