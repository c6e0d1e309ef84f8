package flowcontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/protocol"
)

func TestLimitsAreConsistent(t *testing.T) {
	const (
		// maxLocalGatewayCount is twice the number that the peak load needs on a slow network.
		maxLocalGatewayCount = 60
		maxStateSize         = protocol.MaxValueSize + protocol.MaxNameLength + protocol.MaxLabelLength
		// appendReserve is what Raft appends may use of the data lane.
		appendReserve = 16 << 20
		readWindows   = sparseWindow + maxBulkReadWindow + 2*(Quantum+pageCost)
	)
	largestAcquire := GetRequestCost(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_ACQUIRE}, maxStateSize+protocol.MaxNamespaceLength)
	for _, relation := range []struct {
		reason          string
		lesser, greater int
	}{
		{"a run fits in a batch", Quantum + pageCost, MaxBatchCost},
		{"any acquire of one lock can be sparse", Quantum + largestAcquire, identityAllowance},
		{"an identity's allowance exceeds a connection's", connectionAllowance, identityAllowance},
		{"bulk traffic leaves room for other regions' sparse traffic", maxGroupWindow + 8*sparseWindow, RemoteQueueLimit},
		{"other regions leave room for the local sparse traffic", RemoteQueueLimit + maxLocalGatewayCount*sparseWindow, LocalQueueLimit},
		{"the states for full read windows fit in the data lane", readWindows / StateCost * maxStateSize, protocol.MaxDataLaneSize - appendReserve},
		{"so do the pages", readWindows / pageCost * (protocol.MaxPageBytes + maxStateSize), protocol.MaxDataLaneSize - appendReserve},
		{"a slow link's backlog takes a run", Quantum, minLinkWindow / slowBacklogDivisor},
		{"a shared group has the smaller window", max(throttledQueueCost, contendedQueueCost), fullQueueCost},
	} {
		assert.Less(t, relation.lesser, relation.greater, relation.reason)
	}

	timing := config.DefaultTiming()
	for _, relation := range []struct {
		reason          string
		lesser, greater time.Duration
	}{
		{"a client leaves retransmission to its gateway", RequestTimeout + time.Second, protocol.ResponseTimeout},
		{"a request from the backlog can be retransmitted", maxBacklogDelay + MinRetransmissionTimeout, RequestTimeout},
		{"a full backlog drains before it expires", time.Second * maxBacklogSize * costPerBacklogByte / minThrottledRate, maxBacklogDelay},
		{"the backlog outlasts a search for a leader", timing.UnreachableTimeout, maxBacklogDelay},
		{"a slow link's window drains before its requests time out", maxBacklogDelay + deliveryPeriod, RequestTimeout},
		{"a link that has a full window stays slow", slowDelay, deliveryPeriod},
		{"renewals keep an identity counted", timing.DelegationDuration / 5, identityTimeout},
		{"paced renewals keep a gateway counted", MaxControlInterval + actor.TickInterval, bulkTimeout},
	} {
		assert.Less(t, relation.lesser, relation.greater, relation.reason)
	}
}

// A flood of these must not fill a leader's queue for seconds, as it would if only their bytes counted.
func TestWindowBoundsTheWorkOfSingleUseCancellations(t *testing.T) {
	const requestSize, largestWork = 48, 30 * time.Microsecond
	cancellation := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CANCEL, SingleUse: true}
	count := fullQueueCost / GetRequestCost(cancellation, requestSize)
	assert.Less(t, time.Duration(count)*largestWork, time.Second/4)
}
