package regional

import (
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	crashedSetInterval = 5 * time.Second
	// emptyListPeriod is for how long a leader repeats that its last crashed set has gone, because messages can be lost.
	emptyListPeriod = time.Minute
)

// crashedSetSender has what a leader last told the other groups (lockstate/crashed_sets.go).
type crashedSetSender struct {
	sentAt, repeatUntil clock.Instant
	sentCount           int
}

func (r *Replica) sendCrashedSets(now clock.Instant) {
	sender, sets := &r.leadership.crashedSets, r.state.ListCrashedSets()
	if len(sets) > 0 {
		sender.repeatUntil = now.Add(emptyListPeriod)
	}
	interval := crashedSetInterval
	if len(sets) != sender.sentCount {
		interval = time.Second
	}
	if now >= sender.repeatUntil || sender.sentAt != 0 && now.Sub(sender.sentAt) < interval {
		return
	}
	sender.sentAt, sender.sentCount = now, len(sets)
	body := &peerpb.Envelope_CrashedSetList{CrashedSetList: &peerpb.CrashedSetList{Sets: sets}}
	for _, recipient := range r.listOtherReplicas() {
		if recipient.group != r.group {
			r.sendToReplica(recipient, &peerpb.Envelope{Lane: peerpb.Lane_LANE_BULK, Body: body})
		}
	}
}
