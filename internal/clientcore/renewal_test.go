package clientcore

import (
	"testing"
	"time"
)

func TestRenewalsAlignWithWallClock(t *testing.T) {
	for _, offset := range []time.Duration{0, 1, 7 * time.Millisecond, renewalAlignment - 1} {
		h := newHarness(t)
		h.advanceTime(13 * time.Millisecond)
		start, wallTime := h.core.Now(), time.Unix(1_800_000_000, 0).Add(offset)
		h.core.AlignRenewals(start, wallTime)
		h.acquireGrant()
		for range 3 {
			previous := h.core.Now()
			h.answerRenewal(h.awaitRenewals()[0], testValidityMs, 1)
			h.Zero(wallTime.Add(h.core.Now().Sub(start)).UnixNano() % int64(renewalAlignment))
			h.LessOrEqual(h.core.Now().Sub(previous), testTTL/renewalsPerTTL+renewalWindow)
		}
	}
}
