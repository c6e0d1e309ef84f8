package clientcore

import (
	"fmt"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// maxQueuedProclamations bounds the unfinished proclamations of one grant.
const maxQueuedProclamations = 1024

// electionState is the part of a grant that plain locks do not need.
type electionState struct {
	// Only the first of proclamations is ever sent, so the retry of an older
	// value cannot overwrite a newer one.
	proclamations []*Proclamation
	successor     string
}

func (a *Acquisition) getElectionState() *electionState {
	if a.election == nil {
		a.election = &electionState{}
	}
	return a.election
}

// Proclamation replaces the value of a held lock.
type Proclamation struct {
	Value []byte

	call
	grant *Acquisition
}

// Proclaim starts proclamation after the grant's earlier ones have finished.
// The acquisition must have succeeded.
func (a *Acquisition) Proclaim(proclamation *Proclamation, done Handler) {
	p, election := proclamation, a.getElectionState()
	p.call, p.grant = call{core: a.core, operation: p, done: done, namespaceSession: a.namespaceSession}, a
	switch {
	case !a.isActive():
		p.completeCall(a.endCause)
	case len(election.proclamations) >= maxQueuedProclamations:
		p.completeCall(fmt.Errorf("%w: the grant has reached its limit of %d unfinished proclamations", ErrResourceExhausted, maxQueuedProclamations))
	case a.core.admitCall(&p.call):
		// The call joins no list of the namespace session: it ends with its grant.
		election.proclamations = append(election.proclamations, p)
		if len(election.proclamations) == 1 {
			a.core.transmit(&p.call)
		}
	}
}

// Cancel fails the proclamation with cause, unless it has a result. It may still
// take effect, but not after a later one, whose request IDs are higher.
func (p *Proclamation) Cancel(cause error) { p.dequeue(cause) }

// dequeue finishes p with err and starts the next proclamation.
func (p *Proclamation) dequeue(err error) {
	election := p.grant.election
	index := slices.Index(election.proclamations, p)
	if index < 0 {
		return
	}
	p.completeCall(err)
	election.proclamations = slices.Delete(election.proclamations, index, index+1)
	if index == 0 && len(election.proclamations) > 0 {
		p.core.transmit(&election.proclamations[0].call)
	}
}

func (p *Proclamation) buildRequest() *meridianv1.Request {
	return &meridianv1.Request{
		Operation: meridianv1.Operation_OPERATION_PROCLAIM,
		Namespace: p.grant.Namespace,
		Name:      p.grant.Name,
		Token:     p.grant.token,
		Value:     p.Value,
	}
}

func (p *Proclamation) handleResponse(response *meridianv1.Response) {
	if response.Status == meridianv1.Status_STATUS_NOT_HELD {
		p.grant.loseGrant(errTokenRejected)
		return
	}
	p.dequeue(GetResponseError(response))
}

func (p *Proclamation) handleUnavailable(err error) bool {
	if !p.grant.WaitForAvailability {
		p.dequeue(err)
	}
	return p.grant.WaitForAvailability
}

func (p *Proclamation) waitsForAvailability() bool { return p.grant.WaitForAvailability }
