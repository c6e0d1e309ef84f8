package clientcore

import (
	"errors"
	"maps"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// resignationDelay is how long an elector declines an election whose preparation has failed,
// or whose work has ended unasked. Any longer backoff is the planner's.
const resignationDelay = time.Second

// Term is the driver's side of one campaign. Its methods must not call the elector.
type Term interface {
	// Acquisition returns the same acquisition on each call. The elector fills and starts it.
	Acquisition() *Acquisition
	// StartPreparation precedes the acquisition. If it returns true, the driver must call finish.
	StartPreparation(finish func(isReady bool)) (isStarted bool)
	// DiscardPreparation says that no work follows. It may precede the end of the preparation.
	DiscardPreparation()
	// StartWork follows the grant. The driver must call finish once the work has stopped,
	// and must stop it if the grant ends.
	StartWork(finish func())
	// StopWork asks for the end of the work. The grant stays valid meanwhile.
	StopWork()
}

type campaignPhase uint8

const (
	campaignPreparing campaignPhase = iota
	campaignAcquiring
	campaignWorking
)

// campaign lasts until the driver has finished its preparation and its work, so those of one election never overlap.
type campaign struct {
	Term
	election   string
	phase      campaignPhase
	isStopping bool
	successor  string
	// revokedUntil is the last deadline of a revoked grant.
	revokedUntil clock.Instant
}

// applyAssignment is idempotent, and follows every poll. So whatever failed or was lost is tried again.
func (e *Elector) applyAssignment(assignment *meridianv1.ElectionAssignment) {
	maps.DeleteFunc(e.declinedUntil, func(_ string, until clock.Instant) bool { return until <= e.session.core.now })
	isAssigned := make(map[string]bool, len(assignment.GetCampaignIndexes()))
	for _, index := range assignment.GetCampaignIndexes() {
		if election := e.getElection(index); e.state == electorActive && election != "" && e.declinedUntil[election] == 0 {
			if isAssigned[election] = true; e.campaigns[election] == nil {
				e.startCampaign(election)
			}
		}
	}
	for _, c := range e.listCampaigns(func(c *campaign) bool { return !isAssigned[c.election] && c.phase != campaignWorking }) {
		e.stopCampaign(c)
	}
	for _, c := range e.campaigns {
		c.successor = ""
	}
	for _, handover := range assignment.GetHandovers() {
		if c := e.campaigns[e.getElection(handover.Index)]; c != nil && c.phase == campaignWorking {
			c.successor = handover.Successor
			e.stopCampaign(c)
		}
	}
	for _, c := range e.listCampaigns(func(c *campaign) bool {
		return c.phase == campaignWorking && c.Acquisition().phase == phaseHeld && slices.Contains(assignment.GetRevokedTokens(), c.Acquisition().token)
	}) {
		c.revokedUntil, e.revokedCampaigns = c.Acquisition().revokeGrant(), append(e.revokedCampaigns, c)
	}
	for _, c := range e.revokedCampaigns {
		for _, handover := range assignment.GetHandovers() {
			if e.getElection(handover.Index) == c.election {
				c.successor = handover.Successor
			}
		}
	}
	e.advanceRevocations()
}

func (e *Elector) advanceRevocations() {
	for _, c := range e.revokedCampaigns {
		e.advanceRevocation(c)
	}
	e.revokedCampaigns = slices.DeleteFunc(e.revokedCampaigns, func(c *campaign) bool { return c.Acquisition().phase != phaseRevoked })
	e.closeIfIdle()
}

// getElection returns "" for an index beyond the list.
func (e *Elector) getElection(index uint32) string {
	if int(index) >= len(e.Elections) {
		return ""
	}
	return e.Elections[index]
}

func (e *Elector) listDeclinedIndexes() (indexes []uint32) {
	elections := slices.Collect(maps.Keys(e.declinedUntil))
	for election, c := range e.campaigns {
		if c.phase == campaignWorking && c.Acquisition().Deadline() == 0 {
			elections = append(elections, election)
		}
	}
	for _, election := range elections {
		if index := e.findIndex(election); index >= 0 {
			indexes = append(indexes, uint32(index))
		}
	}
	slices.Sort(indexes)
	return indexes
}

func (e *Elector) startCampaign(election string) {
	c := &campaign{Term: e.NewTerm(election), election: election}
	e.campaigns[election] = c
	if !c.StartPreparation(func(isReady bool) { e.finishPreparation(c, isReady) }) {
		e.startAcquisition(c)
	}
}

func (e *Elector) finishPreparation(c *campaign, isReady bool) {
	switch {
	case c.isStopping:
		e.removeCampaign(c)
	case isReady:
		e.startAcquisition(c)
	default:
		c.DiscardPreparation()
		e.declineElection(c.election)
		e.removeCampaign(c)
	}
}

func (e *Elector) startAcquisition(c *campaign) {
	a := c.Acquisition()
	a.Namespace, a.Name = e.Namespace, protocol.JoinElectionName(e.SetName, c.election)
	a.Value, a.Wait, a.WaitForAvailability = e.Value, true, true
	c.phase = campaignAcquiring
	e.session.Acquire(a, e.newHandler(func(err error) {
		switch {
		case c.isStopping:
		case err == nil && a.Deadline() != 0:
			c.phase = campaignWorking
			e.workCount++
			e.poll.sendWithin(reportDelay)
			c.StartWork(func() { e.finishWork(c) })
		case errors.Is(err, ErrInvalidArgument), errors.Is(err, ErrPermissionDenied), errors.Is(err, ErrNotFound), errors.Is(err, ErrClosed):
			e.Stop(err)
		default:
			e.stopCampaign(c)
		}
	}))
}

func (e *Elector) stopCampaign(c *campaign) {
	if c.isStopping {
		return
	}
	c.isStopping = true
	switch a := c.Acquisition(); c.phase {
	case campaignWorking:
		c.StopWork()
	case campaignPreparing:
		c.DiscardPreparation()
	default:
		if c.DiscardPreparation(); a.Deadline() != 0 { // It has just been granted.
			a.Release("", nil)
		} else {
			a.Cancel(ErrNotHeld)
		}
		e.removeCampaign(c)
	}
}

// advanceRevocation releases a grant whose work may never stop. That work may rely on any deadline
// that it has read, so no renewal gives it a later one (guard REVOCATION_ENDS_GRANT), and the
// release waits for the last (guard REVOCATION_WAITS).
func (e *Elector) advanceRevocation(c *campaign) {
	a, now := c.Acquisition(), e.session.core.now
	if a.phase != phaseRevoked {
		return
	}
	if now >= c.revokedUntil {
		a.sendRelease(c.successor, nil)
	} else {
		e.session.core.revocationDueAt = min(e.session.core.revocationDueAt, c.revokedUntil)
	}
}

func (e *Elector) finishWork(c *campaign) {
	e.workCount--
	a := c.Acquisition()
	a.Release(c.successor, nil) // It has no effect if the grant was lost or revoked, or the work has released it.
	if !c.isStopping && errors.Is(a.endCause, errReleased) {
		e.declineElection(c.election)
	}
	e.poll.sendWithin(reportDelay)
	e.removeCampaign(c)
}

func (e *Elector) declineElection(election string) {
	e.declinedUntil[election] = e.session.core.now.Add(resignationDelay)
	e.poll.sendWithin(reportDelay)
}

func (e *Elector) removeCampaign(c *campaign) {
	delete(e.campaigns, c.election)
	e.closeIfIdle()
}
