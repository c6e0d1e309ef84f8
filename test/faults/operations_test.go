package main

// The steps in this file are those of the procedures in docs/operating.

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/test/faults/workload"
	"github.com/cinderholt/meridian/test/history"
)

const (
	operatorRegion = "us-east"
	drainedRegion  = "eu-central"
	lostRegion     = "sa-east"
	addedGroup     = "us-east-b"
)

type operatorStep struct {
	name string
	run  func(*operatedCluster)
}

// TestOperationsUnderLoad takes one cluster through its life under a checked load. The restore runs
// this release's init on every node, so the later steps use a cluster that it has created.
func TestOperationsUnderLoad(t *testing.T) {
	if testing.Short() {
		t.Skip("runs 27 servers for several minutes")
	}
	t.Parallel()
	r := installCluster(t)
	historyPath := filepath.Join(r.directory, "history.jsonl")
	require.NoError(t, recordHistory(t.Context(), r.configureWorkload(), historyPath, "", func(clients *workload.Workload, _ *history.Writer) error {
		err := clients.HoldLocksDuring(t.Context(), func() error {
			return r.runSteps([]operatorStep{
				{"upgrade", (*operatedCluster).upgradeNodes},
				{"drain", (*operatedCluster).drainRegion},
				{"add a group", (*operatedCluster).addGroup},
				{"replace a node", (*operatedCluster).replaceNode},
			})
		})
		if err != nil {
			return err
		}
		return r.runSteps([]operatorStep{
			{"back up and restore", (*operatedCluster).restoreFromBackup},
			{"take over", (*operatedCluster).takeOverRegion},
			{"fail back", (*operatedCluster).failBackRegion},
			{"move again", (*operatedCluster).moveNamespace},
		})
	}))
	require.NoError(t, r.cluster.CheckProcesses())
	r.cluster.Stop()
	require.NoError(t, findCrashes(r.cluster))
	minCounts := map[string]int{history.FormatCountName(workload.LongHolderScenario, history.OK): 1, history.CountEpochChanges: 1}
	require.NoError(t, checkFiles(t.Output(), defaultMinGrantCount, history.Options{HasOverlappingRanges: true, MinCounts: minCounts}, historyPath))
}

func (r *operatedCluster) runSteps(steps []operatorStep) error {
	for _, step := range steps {
		if !r.t.Run(step.name, func(t *testing.T) { step.run(r.bindTest(t)) }) {
			return fmt.Errorf("the step %q failed", step.name)
		}
	}
	return nil
}

func (r *operatedCluster) upgradeNodes() {
	r.waitUntilHealthy()
	require.NoError(r.t, installBinary(r.currentBinary, r.getInstalledBinary()))
	// This order leaves every group with members of both releases for most of the upgrade.
	nodes := r.cluster.ListNodes()
	slices.SortStableFunc(nodes, func(a, b devcluster.NodeInfo) int { return int(a.Name[len(a.Name)-1]) - int(b.Name[len(b.Name)-1]) })
	for _, node := range nodes {
		require.NoError(r.t, r.cluster.Restart(r.t.Context(), node.Name))
		r.waitUntilNodeReady(node)
	}
	r.waitForLatestFormat()
	r.waitUntilHealthy()
}

func (r *operatedCluster) drainRegion() {
	r.runCommand("region", "drain", drainedRegion)
	require.NotEqual(r.t, drainedRegion, r.getServingGroup(r.t, drainedRegion))
	r.runCommand("region", "undrain", drainedRegion)
}

func (r *operatedCluster) addGroup() {
	r.changeConfig(func() error { return r.cluster.SetAdditionalGroups(r.t.Context(), operatorRegion, addedGroup) })
	r.runCommand("group", "add", addedGroup, "--region", operatorRegion)
	r.runCommand("namespace", "move", formatNamespace(operatorRegion), "--to-group", addedGroup)
	r.waitForOwner(drainedRegion, drainedRegion)
}

// replaceNode replaces a lost machine that was both a replica and a voter.
func (r *operatedCluster) replaceNode() {
	const lost, replacement = drainedRegion + "-3", drainedRegion + "-6"
	require.NoError(r.t, r.cluster.Kill(lost))
	spec := devcluster.NodeSpec{Name: replacement, Region: drainedRegion, Group: drainedRegion, Gateway: true, Voter: true}
	r.changeConfig(func() error { return r.cluster.AddNodes(r.t.Context(), spec) })
	for _, scope := range []string{"--group=" + drainedRegion, "--global"} {
		r.runCommand("member", "add", replacement, scope)
		r.runCommand("member", "remove", lost, scope)
	}
	require.NoError(r.t, r.cluster.RemoveNodes(r.t.Context(), lost))
	r.waitUntilHealthy()
}

func (r *operatedCluster) restoreFromBackup() {
	backupPath, sites := filepath.Join(r.directory, "directory.backup"), r.cluster.ListSites()
	r.runCommand("backup", backupPath)
	require.NoError(r.t, r.cluster.Kill(sites...))
	require.NoError(r.t, r.cluster.WipeDisk(sites...))
	for _, node := range r.cluster.ListNodes() {
		r.runCommand("init", "--config", node.ConfigPath, "--node", node.Name, "--from-backup", backupPath)
	}
	require.NoError(r.t, r.cluster.StartNodes(r.t.Context(), sites...))
	r.waitUntilHealthy()
	r.waitForOwner(operatorRegion, addedGroup)
}

func (r *operatedCluster) takeOverRegion() {
	cutOff, unaffected := r.acquireLock(lostRegion, lostRegion), r.acquireLock(drainedRegion, drainedRegion)
	require.NoError(r.t, r.cluster.Partition(lostRegion))
	successor := r.acquireLock(operatorRegion, lostRegion)
	require.False(r.t, cutOff.Valid())
	require.Greater(r.t, successor.Token(), cutOff.Token())
	require.NoError(r.t, unaffected.Release(r.t.Context()))
}

func (r *operatedCluster) failBackRegion() {
	held := r.acquireLock(operatorRegion, lostRegion)
	r.cluster.Heal()
	r.waitForOwner(lostRegion, lostRegion)
	require.NoError(r.t, held.Release(r.t.Context()))
}

func (r *operatedCluster) moveNamespace() {
	held := r.acquireLock(operatorRegion, operatorRegion)
	r.runCommand("namespace", "move", formatNamespace(operatorRegion), "--to", drainedRegion)
	require.NoError(r.t, held.Release(r.t.Context()))
	r.waitUntilHealthy()
}
