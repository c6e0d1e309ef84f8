package kubelock

import (
	"context"
	"encoding/json"
	"fmt"

	"k8s.io/client-go/tools/leaderelection/resourcelock"

	"github.com/cinderholt/meridian/client"
)

// stoppedLeadingEvent is recorded by client-go at the end of every term, just before it cancels the work.
const stoppedLeadingEvent = "stopped leading"

var _ resourcelock.Interface = (*Lock)(nil)

// Identity returns Options.Identity.
func (l *Lock) Identity() string { return l.options.Identity }

// Describe returns the election's path.
func (l *Lock) Describe() string { return l.path }

// RecordEvent notices the end of a term. It creates no Kubernetes event.
func (l *Lock) RecordEvent(event string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if event == stoppedLeadingEvent && l.term != nil {
		l.stopTerm()
	}
}

// Get returns the leader. During a term it sends no request, because client-go calls it
// between a failed renewal and the cancellation of the work.
func (l *Lock) Get(ctx context.Context) (*resourcelock.LeaderElectionRecord, []byte, error) {
	active, err := l.getActiveTerm()
	if err != nil {
		return nil, nil, err
	}
	record := &resourcelock.LeaderElectionRecord{HolderIdentity: l.options.Identity, LeaseDurationSeconds: l.options.getLeaseSeconds()}
	if active == nil {
		state, err := l.client.Get(ctx, l.path, client.WithWaitForAvailability())
		if err != nil {
			return nil, nil, err
		}
		record = l.recordObservation(state)
	}
	encoded, err := json.Marshal(record)
	return record, encoded, err
}

// recordObservation gives a leader a lease only the first time. client-go then reports it to
// OnNewLeader, and at its next attempt calls Update, which waits in Meridian's queue.
func (l *Lock) recordObservation(state *client.LockState) *resourcelock.LeaderElectionRecord {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	record := &resourcelock.LeaderElectionRecord{HolderIdentity: state.GetLabel()}
	if record.HolderIdentity == l.options.Identity {
		// client-go's IsLeader compares identities, which pods in different clusters can share.
		record.HolderIdentity = fmt.Sprintf("%s (token %d)", state.GetLabel(), state.GetToken())
	}
	if state.GetToken() != l.observed.GetToken() && !l.campaign.isFinished() {
		record.LeaseDurationSeconds = 1
	}
	l.observed = state
	return record
}

// Create is Update, because a Meridian lock always exists.
func (l *Lock) Create(ctx context.Context, record resourcelock.LeaderElectionRecord) error {
	return l.Update(ctx, record)
}

// Update campaigns, renews, or releases if record has no holder. Only Meridian decides who leads.
func (l *Lock) Update(ctx context.Context, record resourcelock.LeaderElectionRecord) error {
	active, err := l.getActiveTerm()
	switch {
	case err != nil:
		return err
	case record.HolderIdentity == "":
		return l.releaseTerm(ctx)
	case record.LeaseDurationSeconds != l.options.getLeaseSeconds():
		return newMismatchError("LeaseDuration", record.LeaseDurationSeconds, l.options.getLeaseSeconds())
	case active != nil:
		return l.renewTerm(ctx, active)
	default:
		return l.awaitGrant(ctx)
	}
}

func newMismatchError(name string, actualSeconds, expectedSeconds any) error {
	return fmt.Errorf("%w: the elector's %s (%v s) differs from the lock's (%v s); take the durations from Lock.NewConfig or managerlock.Configure",
		client.ErrInvalidArgument, name, actualSeconds, expectedSeconds)
}
