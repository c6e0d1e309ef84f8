package clusterstatus

import (
	"context"
	"iter"
	"strings"
	"sync"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// LockSource adds the reads that a lock's diagnosis needs. They behave like the
// methods of client.Client.
type LockSource interface {
	Source
	GetLock(ctx context.Context, path string) (*meridianv1.LockState, error)
	ListLocks(ctx context.Context, namespace, prefix string) iter.Seq2[*meridianv1.LockState, error]
	ListWaiters(ctx context.Context, namespace, prefix string) iter.Seq2[*meridianv1.WaiterState, error]
	ListSessions(ctx context.Context, namespace, prefix string) iter.Seq2[*meridianv1.SessionState, error]
}

// BuildReportWithLock is BuildReport with the diagnosis of the lock at path,
// which is nil if path is empty.
func BuildReportWithLock(ctx context.Context, source LockSource, path string) (*Report, *LockDiagnosis, error) {
	// In a partition both the report and the lock's reads wait for timeouts.
	var observed LockObservation
	var reads sync.WaitGroup
	if path != "" {
		reads.Go(func() { observed.Err = observed.readLock(ctx, source, path) })
	}
	report, err := BuildReport(ctx, source)
	reads.Wait()
	if err != nil || path == "" {
		return report, nil, err
	}
	if observed.Holder != nil {
		observed.Waits = searchWaits(ctx, source, report, observed.Namespace, observed.State)
	}
	return report, report.DiagnoseLock(observed), nil
}

// readLock fills o up to the first read that fails.
func (o *LockObservation) readLock(ctx context.Context, source LockSource, path string) (err error) {
	namespace, name, _ := strings.Cut(path, "/")
	o.Namespace = namespace
	if o.State, err = source.GetLock(ctx, path); err != nil {
		return err
	}
	if o.State.GetWaiterCount() > 0 {
		for waiter, err := range source.ListWaiters(ctx, namespace, name) {
			if err != nil {
				return err
			}
			if waiter.Name == name {
				o.Waiters = append(o.Waiters, waiter)
			}
		}
	}
	if o.State.GetHeld() {
		for session, err := range source.ListSessions(ctx, namespace, o.State.Label) {
			if err != nil || session.SessionId == o.State.SessionId {
				o.Holder = session
				return err
			}
		}
	} else if o.State.GetWaiterCount() == 0 {
		o.HeldUnderPrefix = findLockUnderPrefix(ctx, source, namespace, name)
	}
	return nil
}

// findLockUnderPrefix returns the name of a held lock that starts with prefix, or "". It prefers one that prefix
// groups. A failed read only ends the search, because the state of the lock itself is known.
func findLockUnderPrefix(ctx context.Context, source LockSource, namespace, prefix string) (name string) {
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	readCount := 0
	for state, err := range source.ListLocks(ctx, namespace, prefix) {
		if readCount++; err != nil || readCount > maxListedRecords {
			break
		}
		if state.Name == prefix { // It was granted after the first read.
			continue
		}
		if name = state.Name; isGroupedUnder(name, prefix) {
			break
		}
	}
	return name
}
