package flowcontrol

import (
	"maps"
	"strings"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// An identity counts as a user of the group for identityTimeout after a request.
	// That exceeds the renewal interval of a session with the default delegation duration.
	identityTimeout = 5 * time.Second
	// A gateway counts as having bulk traffic for bulkTimeout after such a batch.
	bulkTimeout = 500 * time.Millisecond
	// Bulk requests are throttled for interactiveTimeout after an interactive one.
	interactiveTimeout = time.Second
	// A group counts as overloaded for overloadTimeout after its queue was long.
	overloadTimeout = time.Second
)

// Demand is what a gateway needs to know about the other users of a group.
type Demand struct {
	// IsShared is set while several identities use the group, through any gateways.
	IsShared bool
	// IsUncontended is set if bulk writes and reads cannot delay another identity's interactive requests.
	IsUncontended bool
	// IsOverloaded is set while more writes wait at the leader than it can apply in pipelineApplyTime.
	IsOverloaded bool
	// BulkGatewayCount is the number of gateways that send bulk requests.
	BulkGatewayCount int
}

func (d Demand) isContended() bool { return d.IsShared && !d.IsUncontended }

// SharingTracker detects that several identities are active. The zero value is ready.
type SharingTracker struct {
	lastIdentity                   protocol.IdentityID
	lastIdentityUntil, sharedUntil clock.Instant
}

// AddIdentity takes a request at the time now.
func (t *SharingTracker) AddIdentity(identity protocol.IdentityID, now clock.Instant) {
	if identity != t.lastIdentity {
		t.sharedUntil = t.lastIdentityUntil
	}
	t.lastIdentity, t.lastIdentityUntil = identity, now.Add(identityTimeout)
}

// IsShared reports whether two identities are active at the time now.
func (t *SharingTracker) IsShared(now clock.Instant) bool { return now < t.sharedUntil }

// DemandTracker derives the Demand from the batches that a leader receives. The zero value is ready.
type DemandTracker struct {
	// competing omits the identities that only renew sessions or watch.
	sharing, competing                SharingTracker
	interactiveUntil, overloadedUntil clock.Instant
	bulkUntil                         map[string]clock.Instant
}

// AddBatch takes a batch that arrived at the time now.
func (t *DemandTracker) AddBatch(batch *peerpb.Batch, now clock.Instant) {
	if batch.HasBulk {
		if t.bulkUntil == nil {
			t.bulkUntil = map[string]clock.Instant{}
		}
		t.bulkUntil[strings.Clone(batch.Gateway)] = now.Add(bulkTimeout)
	}
	isRenewal := batch.Kind == peerpb.BatchKind_BATCH_KIND_RENEW
	if !isRenewal && !batch.IsBackground {
		t.interactiveUntil = now.Add(interactiveTimeout)
	}
	for segment, rest, err := protocol.CutSegment(batch.Segments); err == nil; segment, rest, err = protocol.CutSegment(rest) {
		if segment.Identity != 0 { // A gateway's own requests have no identity.
			t.sharing.AddIdentity(segment.Identity, now)
		}
		if segment.Identity != 0 && !isRenewal && (segment.Connection != 0 || batch.HasBulk) {
			t.competing.AddIdentity(segment.Identity, now)
		}
	}
}

// RecordQueue takes the size of the writes that wait for the log at the time now.
func (t *DemandTracker) RecordQueue(size int, meter *ApplyMeter, now clock.Instant) {
	if size > meter.GetPipelineSize() {
		t.overloadedUntil = now.Add(overloadTimeout)
	}
}

// IsOverloaded returns that field of the demand at the time now.
func (t *DemandTracker) IsOverloaded(now clock.Instant) bool { return now < t.overloadedUntil }

// GetDemand returns the demand at the time now.
func (t *DemandTracker) GetDemand(now clock.Instant) Demand {
	maps.DeleteFunc(t.bulkUntil, func(_ string, until clock.Instant) bool { return until <= now })
	// Before the first bulk request, it is unknown whether that will be of the interactive identity.
	isContended := now < t.interactiveUntil && (t.competing.IsShared(now) || len(t.bulkUntil) == 0)
	return Demand{IsShared: t.sharing.IsShared(now), IsUncontended: !isContended, IsOverloaded: t.IsOverloaded(now), BulkGatewayCount: len(t.bulkUntil)}
}
