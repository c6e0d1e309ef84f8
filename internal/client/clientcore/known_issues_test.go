package clientcore

import (
	"testing"
	"time"

	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

func TestNearHolderOutlastsFourFifthsOfItsTTL(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	h := newHarness(t)
	grant := h.requestLock()
	h.advanceTime(roundTrip)
	h.answerRequest(grant.request, statusOK)
	var maxShortfall time.Duration
	for range 10 {
		renewal := h.awaitRenewals()[0]
		h.advanceTime(roundTrip)
		maxShortfall = max(maxShortfall, testTTL*4/5-grant.Deadline().Sub(h.core.Now()))
		h.answerRenewal(renewal, testValidityMs, 1)
	}
	failure := knownissuetest.Check(maxShortfall == 0, "the validity falls short by %s (within TTL/50: %t)", maxShortfall, maxShortfall <= testTTL/50)
	knownissuetest.ExpectFailure(t, failure, "within TTL/50: true")
}
