package clientcore

import (
	"testing"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestGapsRepeatWaitersInSlicesAndStarveNone(t *testing.T) {
	const sliceCount = 3
	h := newHarness(t)
	var waiters []attempt
	for range sliceCount * minGapRepairSliceSize {
		waiters = append(waiters, h.queueWaiter())
	}
	gap := newGrantEvent(waiters[0].request, 0)
	gap.AcquireId = 1 << 40
	for slice := range sliceCount {
		gap.NotificationCount += 2
		if h.deliverResponse(gap); slice > 0 {
			h.advanceTime(gapRepairInterval)
		}
		requests := h.takeRequests()
		h.Len(requests, minGapRepairSliceSize)
		h.advanceTime(gapRepairInterval)
		h.Empty(h.takeRequests(), "the slice is unanswered")
		for index, request := range requests {
			h.Equal(waiters[slice*minGapRepairSliceSize+index].acquireID, request.AcquireId)
			h.answerRequest(request, meridianv1.Status_STATUS_QUEUED)
		}
	}
}
