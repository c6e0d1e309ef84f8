package deploy

// This file has those expected failures of test/knownissues that need a Kubernetes control plane.

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

func TestHelmRolloutReplacesCrashingPodsWithoutAnOperator(t *testing.T) {
	t.Parallel()
	r := createOutdatedPods(t, "True")
	for _, server := range r.pods[3:] {
		r.setReadiness(server, "False")
		r.setPodStatus(server, crashLoopStatus)
	}
	r.waitForHealthyCount(3)
	rollout := startProcess(t, r.newCommand("bash rollout.sh meridian us-east"))
	rollout.waitUntil(t, func(t *assert.CollectT) {
		require.Regexp(t, "waiting to evict us-east-4.*TooManyRequests|evicted", readFile(t, rollout.logPath))
	})
	time.Sleep(controllerDelay)
	knownissuetest.ExpectFailure(t, slices.Contains(r.listTerminatingPods(t), "us-east-4"), "the rollout replaces the first of two pods that keep exiting")
}
