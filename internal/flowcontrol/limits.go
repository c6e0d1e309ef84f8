package flowcontrol

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// The unit of cost is one byte of a write, which takes a leader about 8 ns.
// TestLimitsAreConsistent asserts the relations between the limits in this file, and
// journal/flow-control.md has the measurements behind them.
const (
	// responseBytesPerCost converts a response's size, because it is neither logged nor replicated.
	responseBytesPerCost = 8
	// StateCost covers the largest state of a lock.
	StateCost = protocol.MaxValueSize / responseBytesPerCost
	// pageCost covers the largest page of a listing, and the scan that fills it.
	pageCost          = protocol.MaxPageBytes/responseBytesPerCost + scannedRecordCost*protocol.MaxScannedRecords
	scannedRecordCost = 3
	// usedIDCost covers a range of used acquire IDs, which snapshots, moves and a secondary's copy repeat.
	usedIDCost = protocol.MaxAcquireIDRanges
	// deliveryCost is a gateway's work for one response, besides its bytes.
	deliveryCost = 64
	// acquireRejectionDivisor lets an identity have about 1.5 million acquires rejected per second, on half of a core.
	acquireRejectionDivisor = 16
	// NestedMessageCost is its work to decode and validate a request with protocol.HasNestedMessage.
	NestedMessageCost = 384
	// CongestionCheckCost is its work to find that a watch's client is behind.
	CongestionCheckCost = 8

	// Quantum is the cost that a backlogged identity or connection sends in its turn.
	// A Run is not divided, so it takes no further request once it has this cost.
	Quantum = 4 << 10
	// MaxBatchCost bounds the time that a leader spends on one batch.
	MaxBatchCost = 256 << 10
)

// The limits of one gateway, for one group and batch kind.
const (
	// A run is sparse while its connection has sent less than connectionAllowance in
	// this tick, or its identity's other runs have cost less than identityAllowance.
	connectionAllowance = 2 << 10
	identityAllowance   = 16 << 10
	// sparseWindow bounds the cost of the unanswered sparse runs.
	sparseWindow = 512 << 10
	// That of writes, and a contended bulk one, shrink toward minReducedWindow while they wait at an overloaded leader for over maxQueueDelay.
	minReducedWindow = 16 << 10
	maxQueueDelay    = 3 * pipelineApplyTime

	// maxBacklogSize bounds the bytes that one identity has in the backlog. A connection
	// with less than Quantum there may use twice as much, and requests with priority three times.
	maxBacklogSize     = 4 << 20
	costPerBacklogByte = 16
	// maxBacklogDelay is when a request in the backlog is rejected.
	maxBacklogDelay = 5 * time.Second

	// These bound Controller.GetRetryDelay. The first is about the time that a full local window takes to drain.
	MinRetryDelay = 50 * time.Millisecond
	maxRetryDelay = 250 * time.Millisecond
	// A tick reduces kindState.backlogDelay by 1/backlogDelayDivisor.
	backlogDelayDivisor = 8

	maxBulkWindow = 8 << 20
	// maxBulkReadWindow is lower, because the responses must fit in the leader's send queue.
	maxBulkReadWindow = 4 << 20

	// NotificationAllowance is the cost of the watch updates that an identity gets in one tick.
	NotificationAllowance = 128 << 10
)

// The limits of one group, for one batch kind. The gateways with bulk traffic divide them equally.
const (
	// Unless the group is contended, the bulk window is fullQueueCost, which
	// saturates the leader, plus what fullRate puts on the link.
	fullQueueCost = 6 << 20
	fullRate      = 128 << 20
	// contendedQueueCost replaces fullQueueCost for contended writes. It fills a logWindow of full entries, keeps
	// the leader's WriteQueue from running empty meanwhile, and puts little ahead of a sparse batch on the link.
	contendedQueueCost = 1 << 20
	// A gateway's part of that has at least minWindowBatchCount batches.
	minWindowBatchCount = 4
	// A throttle of reads or renewals keeps the leader's queue below 1 ms, and allows at least
	// minThrottledRate, in cost per second.
	throttledQueueCost = 24 << 10
	minThrottledRate   = 16 << 20
	maxGroupWindow     = 16 << 20

	// RemoteQueueLimit is the size of a leader's queue, in bytes, from which it rejects the
	// batches of other regions' gateways. From LocalQueueLimit it rejects all.
	RemoteQueueLimit = 24 << 20
	LocalQueueLimit  = RemoteQueueLimit + 32<<20
)

const (
	// maxCommitDelay is the longest that a healthy leader takes to answer a batch.
	maxCommitDelay = 20 * time.Millisecond
	// slowDelay is four of the longest healthy round trips.
	slowDelay = time.Second
	// On a slow link, both classes together are limited to what it delivered in about the
	// last deliveryPeriod, but at least minLinkWindow. An identity may have one part in
	// slowBacklogDivisor of that waiting.
	deliveryPeriod     = 3200 * time.Millisecond
	minLinkWindow      = 48 << 10
	slowBacklogDivisor = 8

	// MinRetransmissionTimeout exceeds a 2 s delay spike, during which later batches
	// may pass through a relay.
	MinRetransmissionTimeout = 3 * time.Second
	// RequestTimeout is when a gateway fails an unanswered request. It includes the time
	// in the backlog. Clients wait longer before they send a request again.
	RequestTimeout = 10 * time.Second
)

// GetRequestCost estimates the cost of a request of size bytes, with its largest response.
func GetRequestCost(request *meridianv1.Request, size int) int {
	switch request.Operation {
	case meridianv1.Operation_OPERATION_LIST:
		if request.List.GetCandidateLabel() != "" {
			return size + StateCost
		}
		return size + pageCost
	case meridianv1.Operation_OPERATION_GET_ELECTION_SET:
		return size + pageCost
	case meridianv1.Operation_OPERATION_GET, meridianv1.Operation_OPERATION_FORCE_RELEASE,
		meridianv1.Operation_OPERATION_POLL_ELECTION_SET:
		return size + StateCost
	case meridianv1.Operation_OPERATION_CANCEL:
		if request.SingleUse { // No rate limit applies, and the sender chooses the gaps between its IDs.
			return size + usedIDCost
		}
		return size
	default:
		return size
	}
}

// GetRealReadCost returns the cost of reads that a leader has answered.
func GetRealReadCost(requestCount, requestSize, responseSize, scannedRecordCount int) int {
	return requestCount*deliveryCost + requestSize + GetResponseCost(responseSize) + scannedRecordCost*scannedRecordCount
}

// GetLocalCost returns the cost of requestCount requests of size bytes in all, which a gateway answers itself.
func GetLocalCost(size, requestCount int) int { return size + requestCount*deliveryCost }

// GetRejectionCost returns the cost of rejecting request, which has size bytes. A client library sends
// acquires until it gets a rejection, so delaying that would add to the overload. Those of an
// established session, which are the cheapest to decode, therefore count little.
func GetRejectionCost(request *meridianv1.Request, size int) int {
	if request.Operation == meridianv1.Operation_OPERATION_ACQUIRE && request.Attach == nil {
		return GetLocalCost(size, 1) / acquireRejectionDivisor
	}
	return GetLocalCost(size, 1)
}

// GetResponseCost returns the cost of size bytes that a leader sends to a gateway.
func GetResponseCost(size int) int { return size / responseBytesPerCost }

// GetNotificationCost returns the cost of sending response to one watch. The router both encodes and
// copies the bytes of a lock's state. Those of a prefix's update are already encoded.
func GetNotificationCost(response *meridianv1.Response) int {
	return deliveryCost + GetResponseCost(2*(len(response.State.GetName())+len(response.State.GetValue()))+response.PrefixUpdate.SizeVT()/4)
}

// PrefixReadCost is that of a gateway's poll of a prefix at the leader, besides the request's bytes.
const PrefixReadCost = pageCost
