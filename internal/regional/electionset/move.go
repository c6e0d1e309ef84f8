package electionset

import (
	"errors"
	"fmt"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// ErrRecovering means that the planner has yet to hear from the set's members.
var ErrRecovering = errors.New("the election set has no plan yet")

// revocation asks a member to end one grant. The member releases it only after the last
// deadline that it gave to the application (spec/revocation.pml).
type revocation struct {
	holder    *member
	lockName  string
	token     int64
	notBefore clock.Instant
}

// MoveElection plans a valid MOVE_ELECTION request, whose token is that of the current term.
// The holder learns of a revocation at revokeAt, which may be clock.Never. Repeating it changes nothing.
func (r *Registry) MoveElection(now clock.Instant, table Table, request *meridianv1.Request, revokeAt clock.Instant) error {
	s, move := r.setsByKey[setKey{request.Namespace, request.Name}], request.ElectionMove
	switch {
	case s == nil && r.startedAt != 0 && now.Sub(r.startedAt) > recoveryDelay:
		return fmt.Errorf("election set %q has no members", request.Name)
	case s == nil || !s.hasPlan:
		return ErrRecovering
	}
	var lock Lock
	lockName := protocol.JoinElectionName(request.Name, move.Election)
	table.ReadLock(lockName, &lock)
	index := slices.IndexFunc(s.members, func(m *member) bool { return m.sessionID == lock.SessionID })
	if index < 0 {
		return fmt.Errorf("the holder of %q is no responsive member of election set %q", lockName, request.Name)
	}
	holder, p := s.members[index], pass{set: s, now: now, table: table}
	if err := p.pinSuccessor(holder, move); err != nil && (!move.Revoke || move.Successor != "") {
		return err
	}
	if revokeAt != clock.Never && !slices.ContainsFunc(s.revocations, func(known revocation) bool { return known.token == request.Token }) {
		s.revocations = append(s.revocations, revocation{holder, lockName, request.Token, revokeAt})
	}
	s.isUrgent, r.hasUrgentSet = true, true
	return nil
}

// pinSuccessor gives the election a target other than holder, which balancing does not change.
func (p *pass) pinSuccessor(holder *member, move *meridianv1.ElectionMove) error {
	e := p.electionsByName[move.Election]
	if e == nil {
		return fmt.Errorf("no member lists election %q", move.Election)
	}
	isAcceptable := func(m *member) bool { return m != holder && (move.Successor == "" || m.label == move.Successor) }
	successor := e.target
	if successor == nil || !isAcceptable(successor) {
		p.updateEvenShare()
		successor = p.searchRecipient(e, isAcceptable)
	}
	switch {
	case successor != nil:
		p.setTarget(e, successor, p.now)
		e.isPinned = true
		return nil
	case move.Successor == "":
		return fmt.Errorf("election %q has no available candidate besides its leader %q", e.name, holder.label)
	case move.Successor == holder.label:
		return fmt.Errorf("%q already leads election %q", holder.label, e.name)
	}
	return fmt.Errorf("election %q has no available candidate with label %q", e.name, move.Successor)
}

func (p *pass) addRevocations() {
	var lock Lock
	p.revocations = slices.DeleteFunc(p.revocations, func(revoked revocation) bool {
		p.table.ReadLock(revoked.lockName, &lock)
		return lock.Token != revoked.token || revoked.holder.hasEnded
	})
	for _, revoked := range p.revocations {
		if assignment := revoked.holder.nextAssignment; p.checkTimeout(revoked.notBefore) {
			assignment.RevokedTokens = append(assignment.RevokedTokens, revoked.token)
		}
	}
}
