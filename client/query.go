package client

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// LockState describes a lock or an election.
type LockState = meridianv1.LockState

// Get returns the state of the lock or election at path. The read is linearizable.
func (c *Client) Get(ctx context.Context, path string, options ...CallOption) (*LockState, error) {
	query, err := c.queryLock(ctx, meridianv1.Operation_OPERATION_GET, path, 0, options)
	if err != nil {
		return nil, err
	}
	return query.State, nil
}

// ValidateToken returns how long the grant of path under token cannot expire, or
// ErrNotHeld if that grant has ended. The holder can still release it earlier.
// The grant must be exclusive, unless options have its mode: WithShared or WithPermits.
func (c *Client) ValidateToken(ctx context.Context, path string, token int64, options ...CallOption) (time.Duration, error) {
	_, validity, err := c.validateGrant(ctx, path, token, options)
	return validity, err
}

// ValidatePermit is ValidateToken for one of permitCount permits. It also returns the permit's slot.
func (c *Client) ValidatePermit(ctx context.Context, path string, token int64, permitCount int, options ...CallOption) (slot int, validity time.Duration, err error) {
	return c.validateGrant(ctx, path, token, appendOption(options, WithPermits(permitCount)))
}

func (c *Client) validateGrant(ctx context.Context, path string, token int64, options []CallOption) (slot int, validity time.Duration, err error) {
	mode, modeErr := mergeCallOptions(options).getMode(1)
	namespace, name, err := splitPath(path)
	if err = cmp.Or(err, modeErr); err != nil {
		return 0, 0, err
	}
	query, err := c.runQuery(ctx, &meridianv1.Request{
		Operation: meridianv1.Operation_OPERATION_VALIDATE_TOKEN, Namespace: namespace, Name: name, Token: token,
		Shared: mode.IsShared(), Permits: mode.GetPermitCount(),
	}, options)
	if err != nil {
		return 0, 0, err
	}
	return query.Slot, max(query.ValidUntil.Sub(clock.Now()), 0), nil
}

// ForceRelease stops the renewals of the session that holds path, and returns
// that holder or ErrNotHeld. A token other than 0 must be the holder's, and a lock with several holders needs one.
// All of that session's locks in the namespace are free once it expires. If only the
// minimum hold of an ended grant remains, it ends that, and the result has RetainedToken.
// If the holder expires before a lost response is repeated, the result describes it only by Token.
func (c *Client) ForceRelease(ctx context.Context, path string, token int64, options ...CallOption) (*LockState, error) {
	if token == 0 {
		// Name the current holder, so that a retry cannot revoke its successor.
		state, err := c.Get(ctx, path, options...)
		if err != nil {
			return nil, err
		}
		if state.GetHolderCount() > 1 {
			return nil, fmt.Errorf("%w: the lock has %d holders, so token must name one", ErrFailedPrecondition, state.HolderCount)
		}
		if token = cmp.Or(state.GetToken(), state.GetRetainedToken()); token == 0 {
			return nil, ErrNotHeld
		}
	}
	namespace, name, err := splitPath(path)
	if err != nil {
		return nil, err
	}
	query, err := c.runQuery(ctx, &meridianv1.Request{
		Operation: meridianv1.Operation_OPERATION_FORCE_RELEASE, Namespace: namespace, Name: name, Token: token, AcquireId: rand.Uint64(),
	}, options)
	if err != nil {
		return nil, err
	}
	return query.State, nil
}

// Admin performs an operator's action at most once. After ErrUnavailable, ErrClosed or the
// end of ctx, the outcome is unknown. After any other error, the action never takes effect.
func (c *Client) Admin(ctx context.Context, request *meridianv1.AdminRequest) (*meridianv1.AdminResponse, error) {
	request = protocol.AddCreationID(request, rand.Uint64())
	query, err := c.runQuery(ctx, &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_ADMIN, Admin: request}, nil)
	if err != nil {
		return nil, err
	}
	return cmp.Or(query.Admin, &meridianv1.AdminResponse{}), nil
}

// ListCapabilities returns the names of the features that the current gateway and all
// replicas support. The list grows during an upgrade. docs/design/protocol.md describes them.
func (c *Client) ListCapabilities(ctx context.Context, options ...CallOption) ([]string, error) {
	query, err := c.runQuery(ctx, &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_PING, ListCapabilities: true}, options)
	if err != nil {
		return nil, err
	}
	return query.Capabilities, nil
}

func (c *Client) queryLock(ctx context.Context, operation meridianv1.Operation, path string, token int64, options []CallOption) (*clientcore.Query, error) {
	namespace, name, err := splitPath(path)
	if err != nil {
		return nil, err
	}
	return c.runQuery(ctx, &meridianv1.Request{Operation: operation, Namespace: namespace, Name: name, Token: token}, options)
}

func (c *Client) runQuery(ctx context.Context, request *meridianv1.Request, options []CallOption) (*clientcore.Query, error) {
	query := &clientcore.Query{Request: request, WaitForAvailability: mergeCallOptions(options).waitForAvailability}
	return query, c.awaitCall(ctx, func(done clientcore.Handler) { c.core.StartQuery(query, done) }, query.Cancel)
}
