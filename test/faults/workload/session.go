package workload

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/test/exclusion"
	"github.com/cinderholt/meridian/test/history"
)

const sentinelPrefix = "sentinel-"

// session makes and records the acquisitions of one client session, one at a time.
type session struct {
	*reader
	ttl   time.Duration
	state *client.Session
	// sentinel is a private lock that is held for as long as possible. A grant
	// ends with its namespace session, so a sentinel that is still valid after a call
	// proves that the client did not restart the call on a new namespace session.
	sentinel *holding
}

func (r *reader) newSession(ttl time.Duration) *session {
	state, err := r.connection.NewSession(client.WithTTL(ttl), client.WithLabel(r.label))
	if err != nil {
		panic(fmt.Sprintf("create session %q with TTL %s: %v", r.label, ttl, err))
	}
	return &session{reader: r, ttl: ttl, state: state}
}

// holdSentinel acquires a new sentinel unless the current one is valid.
func (s *session) holdSentinel(ctx context.Context) (err error) {
	if s.hasSentinel() {
		return nil
	}
	s.releaseSentinel(ctx)
	s.sentinel, err = s.tryLocks(ctx, s.formatPath(sentinelPrefix+s.newID()))
	return err
}

func (s *session) hasSentinel() bool { return s.sentinel != nil && s.sentinel.grant.Remaining() > 0 }

func (s *session) releaseSentinel(ctx context.Context) {
	s.sentinel.finish(ctx)
	s.sentinel = nil
}

func (s *session) tryLocks(ctx context.Context, paths ...string) (*holding, error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	return s.acquireLocks(ctx, false, paths)
}

func (s *session) waitForLocks(ctx context.Context, paths ...string) (*holding, error) {
	return s.acquireLocks(ctx, true, paths)
}

// acquireLocks returns a holding that the caller must release or finish.
func (s *session) acquireLocks(ctx context.Context, wait bool, paths []string) (*holding, error) {
	return s.acquireInMode(ctx, wait, paths, exclusion.Mode{})
}

func (s *session) acquireInMode(ctx context.Context, wait bool, paths []string, mode exclusion.Mode) (*holding, error) {
	acquire := s.state.TryAcquireAll
	if wait {
		acquire = s.state.AcquireAll
	}
	return s.recordAcquisition(paths, wait, mode, s.ttl, func() bool { return !s.hasSentinel() }, func(value string) (grant, error) {
		if mode.IsExclusive() {
			return acquire(ctx, paths, client.WithValue([]byte(value)))
		}
		return acquire(ctx, paths, listModeOptions(mode)...)
	})
}

// recordAcquisition calls acquire with a unique value.
func (r *reader) recordAcquisition(
	paths []string, wait bool, mode exclusion.Mode, ttl time.Duration, mayHaveRestarted func() bool, acquire func(value string) (grant, error),
) (*holding, error) {
	acquisitionID := fmt.Sprintf("%s:%d", r.label, r.lastID.Add(1))
	record := r.startRecord(history.Acquire, 0, paths...)
	record.Value, record.Wait, record.Mode, record.TTL = history.FormatValue(acquisitionID, 0), wait, mode, ttl
	record.Call = cmp.Or(r.acquisitionStart, record.Call)
	grant, err := acquire(record.Value)
	var held *holding
	if err == nil {
		held, err = r.startHolding(grant, acquisitionID, paths)
	}
	if err == nil {
		if record.Token = grant.Token(); mode.Permits != 0 {
			record.Slot = held.getGoGrant().Slot()
		}
	}
	record.MayHaveRestarted = mayHaveRestarted()
	return held, r.finishRecord(record, err)
}
