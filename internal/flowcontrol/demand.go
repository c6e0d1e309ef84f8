package flowcontrol

import (
	"maps"
	"strings"
	"time"

	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/peerpb"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// An identity counts as a user of the group for identityTimeout after a request.
	// That exceeds the renewal interval of a session with the default delegation duration.
	identityTimeout = 5 * time.Second
	// A gateway counts as having bulk traffic for bulkTimeout after such a batch.
	bulkTimeout = 500 * time.Millisecond
)

// Demand is what a gateway needs to know about the other users of a group.
type Demand struct {
	// IsShared is set while several identities use the group, through any gateways.
	IsShared bool
	// BulkGatewayCount is the number of gateways that send bulk requests.
	BulkGatewayCount int
}

// DemandTracker derives the Demand from the batches that a leader receives. The zero value is ready.
type DemandTracker struct {
	lastIdentity                   protocol.IdentityID
	lastIdentityUntil, sharedUntil clock.Instant
	bulkUntil                      map[string]clock.Instant
}

// AddBatch takes a batch that arrived at the time now.
func (t *DemandTracker) AddBatch(batch *peerpb.Batch, now clock.Instant) {
	if batch.HasBulk {
		if t.bulkUntil == nil {
			t.bulkUntil = map[string]clock.Instant{}
		}
		t.bulkUntil[strings.Clone(batch.Gateway)] = now.Add(bulkTimeout)
	}
	for segment, rest, err := protocol.CutSegment(batch.Segments); err == nil; segment, rest, err = protocol.CutSegment(rest) {
		if segment.Identity == 0 {
			continue // The gateway's own requests.
		}
		if segment.Identity != t.lastIdentity {
			t.sharedUntil = t.lastIdentityUntil
		}
		t.lastIdentity, t.lastIdentityUntil = segment.Identity, now.Add(identityTimeout)
	}
}

// GetDemand returns the demand at the time now.
func (t *DemandTracker) GetDemand(now clock.Instant) Demand {
	maps.DeleteFunc(t.bulkUntil, func(_ string, until clock.Instant) bool { return until <= now })
	return Demand{IsShared: now < t.sharedUntil, BulkGatewayCount: len(t.bulkUntil)}
}
