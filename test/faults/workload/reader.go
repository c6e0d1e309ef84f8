package workload

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/test/history"
)

// operationTimeout bounds each call that does not wait in a queue. It exceeds
// the 3 s after which the client retransmits.
const operationTimeout = 5 * time.Second

// reader makes and records the calls on one namespace that need no session.
type reader struct {
	*Workload
	connection *client.Client
	label      string
	namespace  string
	// callerKind is empty for the Go client.
	callerKind string
	// acquisitionStart, unless it is 0, is the call time of an acquisition that an elector has made.
	acquisitionStart history.Time
}

func (w *Workload) newReader(connection *client.Client, role, namespace string) *reader {
	return &reader{Workload: w, connection: connection, label: w.newID() + "-" + role, namespace: namespace}
}

func (r *reader) formatPath(name string) string {
	return r.namespace + "/" + r.config.RunID + "-" + name
}

// trimNamespace returns the part of a path or prefix that a listing takes.
func (r *reader) trimNamespace(path string) string { return strings.TrimPrefix(path, r.namespace+"/") }

func (r *reader) startRecord(kind history.Kind, token int64, paths ...string) *history.Record {
	return &history.Record{Kind: kind, Client: r.label, Caller: r.callerKind, Token: token, Locks: paths, Call: r.config.Clock.Now()}
}

// finishRecord writes record with the outcome that err stands for, and returns err.
func (r *reader) finishRecord(record *history.Record, err error) error {
	record.Return = r.config.Clock.Now()
	switch {
	case err == nil:
		record.Outcome = history.OK
	case errors.Is(err, errViolation):
		record.Outcome, record.Error = history.Violated, err.Error()
	case errors.Is(err, client.ErrLocked):
		record.Outcome = history.Locked
	case errors.Is(err, client.ErrNotHeld):
		record.Outcome = history.NotHeld
	default:
		record.Outcome, record.Error = history.Unknown, err.Error()
	}
	r.writeRecord(record)
	return err
}

func (r *reader) convertState(state *client.LockState) history.State {
	converted := history.State{Lock: r.namespace + "/" + state.Name, Value: string(state.Value), Revision: state.Revision, ReceivedAt: r.config.Clock.Now()}
	if state.Held {
		converted.Token, converted.Value = state.Token, cmp.Or(converted.Value, state.Label)
		converted.Holders, converted.HolderCount = convertHolders(state), int(state.HolderCount)
	}
	return converted
}

// getToken returns the token of the holder of path, or 0 if it is free.
func (r *reader) getToken(ctx context.Context, path string) (int64, error) {
	return r.recordGet(ctx, path, func(ctx context.Context, path string) (*client.LockState, error) { return r.connection.Get(ctx, path) })
}

func (r *reader) recordGet(ctx context.Context, path string, get func(context.Context, string) (*client.LockState, error)) (token int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	record := r.startRecord(history.Get, 0, path)
	state, err := get(ctx, path)
	if err == nil {
		record.States = []history.State{r.convertState(state)}
	}
	return state.GetToken(), r.finishRecord(record, err)
}

func (r *reader) validateToken(ctx context.Context, path string, token int64, options ...client.CallOption) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	record := r.startRecord(history.Validate, token, path)
	validity, err := r.connection.ValidateToken(ctx, path, token, options...)
	if validity > 0 {
		// The validity counts from an instant during the call, so this is a lower bound.
		record.Deadline = record.Call.Add(validity)
	}
	return r.finishRecord(record, err)
}

func (r *reader) forceRelease(ctx context.Context, path string, token int64) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	record := r.startRecord(history.ForceRelease, token, path)
	_, err := cmp.Or(r.config.Operator, r.connection).ForceRelease(ctx, path, token)
	return r.finishRecord(record, err)
}

// listLocks takes a prefix from formatPath.
func (r *reader) listLocks(ctx context.Context, prefix string) ([]history.State, error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	record := r.startRecord(history.List, 0)
	record.Prefix = prefix
	var states []history.State
	for state, err := range r.connection.ListLocks(ctx, r.namespace, r.trimNamespace(prefix)) {
		if err != nil {
			return nil, r.finishRecord(record, err)
		}
		states = append(states, r.convertState(state))
	}
	record.States = states
	return states, r.finishRecord(record, nil)
}
