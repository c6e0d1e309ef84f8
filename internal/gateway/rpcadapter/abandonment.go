package rpcadapter

import (
	"context"
	"sync"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// repetitionTimeout is how long a caller has to repeat an Acquire. It equals the timeout of the owner's probes.
	repetitionTimeout = 440 * time.Millisecond
	// The delay doubles with each attempt, so maxReportAttempts cover an outage of 27 s.
	maxReportAttempts = 6
	// A poll that takes longer than reportRetention only causes a redundant ACQUIRE.
	reportRetention = 5 * time.Second
)

// reportAbandonment makes the owner skip the acquisition of an ended call, unless another call
// for it is open at any gateway. lastRequest is the call's last transmission.
//
// The first request only makes such calls send their ACQUIRE again. A move or a delay spike
// slows them as it slows that request, so they get its duration in addition to repetitionTimeout.
func (i *identity) reportAbandonment(lastRequest *meridianv1.Request) {
	report, session := protocol.BuildAbandonmentReport(lastRequest), sessionKey{lastRequest.SessionId, lastRequest.Incarnation}
	for attemptIndex := range maxReportAttempts {
		outcome, duration := i.sendReport(session, report, false, repetitionTimeout<<attemptIndex)
		if outcome == reportAccepted {
			outcome, _ = i.sendReport(session, report, true, repetitionTimeout+duration)
		}
		if outcome != reportPostponed {
			return
		}
	}
}

type reportOutcome int

const (
	reportAccepted reportOutcome = iota
	reportPostponed
	reportObsolete
)

// sendReport waits for delay first. duration is the time that the owner took to accept report.
func (i *identity) sendReport(session sessionKey, report *meridianv1.Request, isFinal bool, delay time.Duration) (outcome reportOutcome, duration time.Duration) {
	select {
	case <-time.After(delay):
	case <-i.sessions.closed:
		return reportObsolete, 0
	}
	if open := i.acquisitions.findAcquisition(acquisitionKey{report.SessionId, report.AcquireId}); open != nil && open.isQueued.Load() {
		return reportObsolete, 0 // That call reports its own end.
	} else if open != nil {
		return reportPostponed, 0
	}
	report.Wait = isFinal
	sentAt := time.Now()
	// A retry of the final request could overtake a repeated call that the same move has delayed.
	switch response, err := i.sessions.transmit(context.Background(), report); {
	case err != nil, response.Status != meridianv1.Status_STATUS_OK && isTransient(convertRejection(response)) && !response.SessionsLost:
		return reportPostponed, 0
	case response.Status == meridianv1.Status_STATUS_OK:
		i.poller.reports.addNotification(session, response.NotificationCount)
		return reportAccepted, time.Since(sentAt)
	default:
		return reportObsolete, 0
	}
}

type notificationKey struct {
	session           sessionKey
	notificationCount uint64
}

// reportLog has the notifications that this gateway's recent reports have caused. They concern only calls at other gateways.
type reportLog struct{ notifications sync.Map }

func (l *reportLog) addNotification(session sessionKey, notificationCount uint64) {
	key := notificationKey{session, notificationCount}
	l.notifications.Store(key, nil)
	time.AfterFunc(reportRetention, func() { l.notifications.Delete(key) })
}

// containsRange reports whether the log has every notification count of session in [start, end).
func (l *reportLog) containsRange(session sessionKey, start, end uint64) bool {
	for notificationCount := start; notificationCount < end; notificationCount++ {
		if _, isPresent := l.notifications.Load(notificationKey{session, notificationCount}); !isPresent {
			return false
		}
	}
	return true
}
