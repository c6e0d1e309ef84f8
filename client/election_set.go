package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// MoveElection repeats its request, which a new regional leader does not inherit, at an interval that doubles between these.
const (
	minMoveInterval = 50 * time.Millisecond
	maxMoveInterval = time.Second
)

type (
	// ElectionSetStatus describes an election set and its members.
	ElectionSetStatus = meridianv1.ElectionSetStatus
	// ElectionMove selects an election of a set, and how its leader is replaced.
	ElectionMove = meridianv1.ElectionMove
)

// GetElectionSet describes the set at path, or fails with ErrNotFound if it has no members.
func (c *Client) GetElectionSet(ctx context.Context, path string, options ...CallOption) (*ElectionSetStatus, error) {
	query, err := c.queryLock(ctx, meridianv1.Operation_OPERATION_GET_ELECTION_SET, path, 0, options)
	if err != nil {
		return nil, err
	}
	if query.ElectionSet == nil {
		return nil, fmt.Errorf("%w: election set %s has no members", ErrNotFound, path)
	}
	return query.ElectionSet, nil
}

// MoveElection replaces the leader of one election of the set at path, and returns once the term under token has ended,
// and move.Successor leads if that is set. It needs the admin right. The move continues if ctx ends first.
func (c *Client) MoveElection(ctx context.Context, path string, token int64, move *ElectionMove, options ...CallOption) error {
	namespace, name, err := splitPath(path)
	isAccepted, hasTermEnded, firstToken := false, false, token
	for interval := minMoveInterval; err == nil; interval = min(2*interval, maxMoveInterval) {
		request := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_MOVE_ELECTION, Namespace: namespace, Name: name, Token: token, ElectionMove: move}
		_, err = c.runQuery(ctx, request, options)
		if isAccepted = isAccepted || err == nil; errors.Is(err, ErrNotHeld) {
			if move.GetSuccessor() == "" {
				return nil
			}
			hasTermEnded = true
			var leader *LockState
			switch leader, err = c.Get(ctx, protocol.JoinElectionName(path, move.Election), options...); {
			case !leader.GetHeld():
			case leader.Label == move.Successor:
				return nil
			case !isAccepted:
				return fmt.Errorf("%w: the term under token %d has ended, and %q leads instead of %q", ErrNotHeld, token, leader.Label, move.Successor)
			default: // Another instance has won first, and a new regional leader may not know the successor.
				token, move = leader.Token, &ElectionMove{Election: move.Election, Successor: move.Successor}
			}
		}
		// A rate limit on a repetition does not end the move.
		if err == nil || isAccepted && errors.Is(err, ErrResourceExhausted) {
			err = nil
			select {
			case <-time.After(interval):
			case <-ctx.Done():
				err = context.Cause(ctx)
			}
		}
	}
	if isAccepted && (errors.Is(err, ErrFailedPrecondition) || errors.Is(err, ErrPermissionDenied)) {
		if hasTermEnded {
			return fmt.Errorf("%w: the term under token %d has ended, but %q was not seen to lead: %s", ErrNotHeld, firstToken, move.Successor, err.Error())
		}
		return fmt.Errorf("%w: the move was accepted and may still end the term, but its repetition failed: %s", ErrUnavailable, err.Error())
	}
	return err
}
