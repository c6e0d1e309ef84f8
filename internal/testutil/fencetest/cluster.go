package fencetest

import (
	"context"
	"time"

	"github.com/cinderholt/meridian/client"
)

// Cluster is a servicefence.Cluster that calls itself to validate a token. It returns the slot of a permit.
type Cluster func(token int64) (slot int, err error)

// AcceptAll reports that every token is held.
var AcceptAll = Cluster(func(int64) (int, error) { return 0, nil })

// ValidateToken implements servicefence.Cluster.
func (c Cluster) ValidateToken(_ context.Context, _ string, token int64, _ ...client.CallOption) (time.Duration, error) {
	_, err := c(token)
	return time.Second, err
}

// ValidatePermit implements servicefence.Cluster.
func (c Cluster) ValidatePermit(_ context.Context, _ string, token int64, _ int, _ ...client.CallOption) (int, time.Duration, error) {
	slot, err := c(token)
	return slot, time.Second, err
}
