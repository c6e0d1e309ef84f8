package rpcadapter

import (
	"context"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

const (
	// repetitionTimeout is how long a caller has to repeat an Acquire. It equals the timeout of the owner's probes.
	repetitionTimeout = 440 * time.Millisecond
	// The delay doubles with each attempt, so maxReportAttempts cover an outage of 27 s.
	maxReportAttempts = 6
)

// reportAbandonment makes the owner skip the acquisition of an ended call, unless its caller repeats
// the call at any gateway. lastRequest is the call's last transmission.
func (i *identity) reportAbandonment(lastRequest *meridianv1.Request) {
	report := lastRequest.CloneVT()
	report.ExistingOnly, report.Wait, report.Value, report.ValueSequence = true, false, nil, lastRequest.Id
	for attemptIndex := range maxReportAttempts {
		select {
		case <-time.After(repetitionTimeout << attemptIndex):
		case <-i.sessions.closed:
			return
		}
		if i.acquisitions.hasQueuedCall(acquisitionKey{report.SessionId, report.AcquireId}) {
			return
		}
		if _, err := i.sessions.execute(context.Background(), report); !isTransient(err) || isSessionLoss(err) {
			return
		}
	}
}
