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
	// For a gateway of the leader's region, the remote writes that it overtakes do not count.
	IsOverloaded bool
	// DominantIdentities have only bulk writes. It is empty for another region, whose writes all wait in the WriteQueue.
	DominantIdentities IdentitySet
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
	sharing, competing                    SharingTracker
	interactiveUntil                      clock.Instant
	overloadedUntil, localOverloadedUntil clock.Instant
	bulkUntil                             map[string]clock.Instant
	dominance                             dominanceTracker
}

// QueueSizes are the bytes of the writes that a leader has yet to apply.
type QueueSizes struct {
	// Local and Remote wait in its WriteQueue, and Pending for the next entries.
	Local, Remote, Pending int
	// Unapplied are in proposed entries that need no commit for their apply.
	Unapplied int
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
	isLocalSparseWrite := batch.Kind == peerpb.BatchKind_BATCH_KIND_WRITE && !batch.HasBulk && !batch.IsRemote && t.sharing.IsShared(now)
	for segment, rest, err := protocol.CutSegment(batch.Segments); err == nil; segment, rest, err = protocol.CutSegment(rest) {
		if segment.Identity != 0 && isLocalSparseWrite {
			t.dominance.addSparseWrites(segment.Identity, protocol.SegmentHeaderSize+len(segment.Items))
		}
		if segment.Identity != 0 { // A gateway's own requests have no identity.
			t.sharing.AddIdentity(segment.Identity, now)
		}
		if segment.Identity != 0 && !isRenewal && (segment.Connection != 0 || batch.HasBulk) {
			t.competing.AddIdentity(segment.Identity, now)
		}
	}
}

// RecordQueue must be called every actor.TickInterval.
func (t *DemandTracker) RecordQueue(sizes QueueSizes, meter *ApplyMeter, now clock.Instant) {
	if sizes.Pending+sizes.Local+sizes.Remote > meter.GetPipelineSize() {
		t.overloadedUntil = now.Add(overloadTimeout)
	}
	if sizes.Pending+sizes.Local > meter.GetPipelineSize() {
		t.localOverloadedUntil = now.Add(overloadTimeout)
	}
	t.dominance.recordQueue(sizes, meter, now)
}

// IsUrgent reports whether gateways must learn of a changed demand before their next query.
func (t *DemandTracker) IsUrgent(now clock.Instant) bool {
	return now < t.overloadedUntil || t.dominance.dominant != IdentitySet{}
}

// GetDemand returns the demand at the time now, for a gateway that isRemote or not.
func (t *DemandTracker) GetDemand(isRemote bool, now clock.Instant) Demand {
	maps.DeleteFunc(t.bulkUntil, func(_ string, until clock.Instant) bool { return until <= now })
	// Before the first bulk request, it is unknown whether that will be of the interactive identity.
	isContended := now < t.interactiveUntil && (t.competing.IsShared(now) || len(t.bulkUntil) == 0)
	demand := Demand{IsShared: t.sharing.IsShared(now), IsUncontended: !isContended, IsOverloaded: now < t.overloadedUntil, BulkGatewayCount: len(t.bulkUntil)}
	if !isRemote {
		demand.IsOverloaded, demand.DominantIdentities = now < t.localOverloadedUntil, t.dominance.dominant
	}
	return demand
}
