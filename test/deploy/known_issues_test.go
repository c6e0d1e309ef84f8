package deploy

// This file has those expected failures of test/knownissues that need a Kubernetes control plane.

import (
	"path/filepath"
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

func TestHelmPodMountsNoKeyOfAnotherNode(t *testing.T) {
	t.Parallel()
	r := &release{podRunner: podRunner{startControlPlane(t), map[string]string{}}}
	r.prepareFiles()
	r.runCommand(installCommand + " --set initialize=")
	server := r.waitForPods("component=server", serverCount)[0]
	keyNames := map[string]bool{}
	for _, directory := range r.mountVolumes(server) {
		paths, err := filepath.Glob(filepath.Join(directory, "*.key"))
		require.NoError(t, err)
		for _, path := range paths {
			keyNames[filepath.Base(path)] = true
		}
	}
	delete(keyNames, server.Metadata.Name+".key")
	knownissuetest.ExpectFailure(t, len(keyNames) == 0, "no volume of %s has another node's key (found %d)", server.Metadata.Name, len(keyNames))
}
