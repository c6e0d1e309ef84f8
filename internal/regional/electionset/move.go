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

// Revocation asks a member to end one grant. The member releases it only after the last
// deadline that it gave to the application (spec/revocation.pml).
type Revocation struct {
	SessionID uint64
	Token     int64
	// NotBefore is the end of the last validity that VALIDATE_TOKEN gave for the grant.
	NotBefore clock.Instant
}

// MayLackMembers reports whether a live member can have sent no poll since this leader started, or since its namespace arrived.
func (r *Registry) MayLackMembers(arrivedAt, now clock.Instant) bool {
	return now.Sub(max(r.startedAt, arrivedAt)) <= recoveryDelay
}

// MoveElection chooses the successor for a valid MOVE_ELECTION request, whose token is that of the
// current term. Repeating it changes nothing. The planner reads revocations from the Table.
func (r *Registry) MoveElection(now clock.Instant, table Table, request *meridianv1.Request) error {
	successor, err := r.findSuccessor(now, table, request)
	if err != nil {
		return err
	}
	s := r.setsByKey[setKey{request.Namespace, request.Name}]
	if successor != nil {
		e := s.electionsByName[request.ElectionMove.Election]
		s.setTarget(e, successor, now)
		e.isPinned = true
	}
	s.isUrgent = true
	r.listIfUrgent(s)
	return nil
}

// ValidateMove returns the error of MoveElection, and changes nothing.
func (r *Registry) ValidateMove(now clock.Instant, table Table, request *meridianv1.Request) error {
	_, err := r.findSuccessor(now, table, request)
	return err
}

// findSuccessor can return nil without an error for a revocation that names no successor.
func (r *Registry) findSuccessor(now clock.Instant, table Table, request *meridianv1.Request) (*member, error) {
	s, move := r.setsByKey[setKey{request.Namespace, request.Name}], request.ElectionMove
	switch {
	case s == nil && r.startedAt != 0 && now.Sub(r.startedAt) > recoveryDelay:
		return nil, fmt.Errorf("election set %q has no members", request.Name)
	case s == nil || !s.hasPlan:
		return nil, ErrRecovering
	}
	var lock Lock
	lockName := protocol.JoinElectionName(request.Name, move.Election)
	table.ReadLock(lockName, &lock)
	holder, p := s.findSessionMember(lock.SessionID), planningRound{set: s, now: now, table: table}
	if holder == nil && (!lock.IsRetained || move.Successor == "") { // Guard SUCCESSOR_OF_RETAINED.
		return nil, fmt.Errorf("the holder of %q is no responsive member of election set %q", lockName, request.Name)
	}
	successor, err := p.chooseSuccessor(holder, move)
	if err != nil && (!move.Revoke || move.Successor != "") {
		return nil, err
	}
	return successor, nil
}

// chooseSuccessor returns a target other than holder, which may be nil if move names a successor.
func (p *planningRound) chooseSuccessor(holder *member, move *meridianv1.ElectionMove) (*member, error) {
	e := p.electionsByName[move.Election]
	if e == nil {
		return nil, fmt.Errorf("no member lists election %q", move.Election)
	}
	isAcceptable := func(m *member) bool { return m != holder && (move.Successor == "" || m.label == move.Successor) }
	successor := e.target
	if successor == nil || !isAcceptable(successor) {
		p.updateEvenShare()
		successor = p.searchRecipient(e, isAcceptable)
	}
	switch {
	case successor != nil:
		return successor, nil
	case move.Successor == "":
		return nil, fmt.Errorf("election %q has no available candidate besides its leader %q", e.name, holder.label)
	case holder != nil && move.Successor == holder.label:
		return nil, fmt.Errorf("%q already leads election %q", holder.label, e.name)
	}
	return nil, fmt.Errorf("election %q has no available candidate with label %q", e.name, move.Successor)
}

// addRevocations returns the tokens whose revocation is not due yet. Their holders must not be asked to hand over either.
func (p *planningRound) addRevocations() (delayedTokens []int64) {
	for _, revoked := range p.table.ListRevocations() {
		if !p.checkTimeout(revoked.NotBefore) {
			delayedTokens = append(delayedTokens, revoked.Token)
		} else if holder := p.findSessionMember(revoked.SessionID); holder != nil {
			holder.nextAssignment.RevokedTokens = append(holder.nextAssignment.RevokedTokens, revoked.Token)
		}
	}
	return delayedTokens
}

func (s *set) findSessionMember(sessionID uint64) *member {
	if index := slices.IndexFunc(s.members, func(m *member) bool { return m.sessionID == sessionID }); index >= 0 {
		return s.members[index]
	}
	return nil
}
