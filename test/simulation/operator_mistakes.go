package simulation

import (
	"cmp"
	"errors"
	"path"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/regional"
)

// This file holds the operator's actions that discard acknowledged history.

// restorePlan describes one execution of the runbook's restore. The zero value of
// each field but backup follows the runbook.
type restorePlan struct {
	// backup is nil for an init without --from-backup.
	backup *meridianv1.Directory
	// hasTokenFloor stands for `init --token-floor` with the limit of backup.
	hasTokenFloor bool
	// raisesGeneration makes the restored nodes reject connections from the others.
	raisesGeneration bool
	// Each set has the nodes on which the operator forgets one step.
	leftRunning, keepsConfig, keepsData, notInitialized, omitsBackup nodeSet
	// notRebooted are exempt from a random reboot.
	notRebooted nodeSet
	// lateNodes start long after the others.
	lateNodes nodeSet
	// nodeInterval, if positive, restores one node after the other, instead of stopping all first.
	nodeInterval time.Duration
}

// isComplete reports whether nodes with equal configurations end up in one new cluster.
func (p restorePlan) isComplete() bool {
	return p.leftRunning|p.keepsData|p.notInitialized == 0 && p.nodeInterval == 0 && p.omitsBackup == 0
}

func (s *simulation) restoreCluster(plan restorePlan) {
	s.tracef("operator restores the cluster: %+v", plan)
	s.countEvent("restores")
	s.needsRestore = true
	if plan.raisesGeneration {
		edited := *s.config
		edited.Generation++
		s.config = &edited
	}
	startAt := s.now + s.random.drawLogDuration(exchangeTime, 4*time.Second)
	for _, index := range s.random.Perm(len(s.nodes)) {
		if n := s.nodes[index]; !plan.leftRunning.contains(n) {
			s.restoreNode(n, plan, startAt)
		}
		if plan.nodeInterval > 0 {
			s.runFor(plan.nodeInterval)
		}
	}
	s.needsRestore = !plan.isComplete() || slices.ContainsFunc(s.nodes, func(n *node) bool { return n.config != s.nodes[0].config })
}

func (s *simulation) restoreNode(n *node, plan restorePlan, startAt time.Duration) {
	if plan.lateNodes.contains(n) {
		startAt += s.random.drawDuration(0, s.getRecoveryTime())
	}
	n.kill(startAt)
	n.recordDiscardedHistory()
	if s.random.drawBool(0.3) && !plan.notRebooted.contains(n) {
		n.cutPower(startAt)
	}
	if !plan.keepsConfig.contains(n) {
		n.config = s.config
	}
	if !plan.keepsData.contains(n) {
		n.emptyDataDirectory()
	}
	if plan.omitsBackup.contains(n) {
		plan.backup = nil
	}
	if !plan.notInitialized.contains(n) {
		n.runInit(plan.backup, plan.hasTokenFloor)
	}
}

// runInit is `meridian init` on a stopped node. A rejection is a correct outcome.
func (n *node) runInit(backup *meridianv1.Directory, hasTokenFloor bool) {
	var err error
	if n.Voter {
		err = n.initializeVoter(n.config, cmp.Or(backup, &meridianv1.Directory{}), hasTokenFloor)
	}
	if n.Group != "" {
		err = errors.Join(err, regional.Initialize(n.disk, n.config, n.Node))
	}
	n.simulation.tracef("init on %s returns %v", n, err)
}

// reinitializeNodes empties nodes and runs init on them, while the rest of the cluster runs.
func (s *simulation) reinitializeNodes(nodes []*node, backup *meridianv1.Directory) {
	s.restoreCluster(restorePlan{backup: backup, leftRunning: ^newNodeSet(nodes...)})
}

// emptyDataDirectory leaves the machine's memory as it is, unlike eraseDisk.
func (n *node) emptyDataDirectory() {
	n.simulation.requireNoError(errors.Join(n.disk.RemoveAll(dataDirectory), n.disk.SyncDirectory(path.Dir(dataDirectory))))
}

// clusterImage has a copy of each node's disk from one instant, by node index.
type clusterImage []*vfs.Memory

func (s *simulation) saveClusterImage() (image clusterImage) {
	for _, n := range s.nodes {
		image = append(image, n.disk.Clone())
	}
	return image
}

// rollBackDisks restarts nodes with their data directories from image.
func (s *simulation) rollBackDisks(nodes []*node, image clusterImage, isRebooted bool) {
	s.tracef("operator rolls back the disks of %v, reboot %t", nodes, isRebooted)
	s.countEvent("rollbacks of a majority")
	for _, n := range nodes {
		n.recordDiscardedHistory()
		restartAt := s.now + s.random.drawLogDuration(time.Millisecond, time.Second)
		if n.kill(restartAt); isRebooted {
			n.cutPower(restartAt)
		}
		n.emptyDataDirectory()
		s.requireNoError(copyTree(n.disk, image[n.index], dataDirectory))
	}
}

// copyTree durably copies the file or directory at filePath, if source has one.
func copyTree(destination, source *vfs.Memory, filePath string) (err error) {
	if data, readErr := source.ReadFile(filePath); readErr == nil {
		err = writeFile(destination, filePath, data)
	} else if names, listErr := source.ListDirectory(filePath); listErr == nil {
		err = destination.CreateDirectory(filePath)
		for _, name := range names {
			err = errors.Join(err, copyTree(destination, source, path.Join(filePath, name)))
		}
	}
	return errors.Join(err, destination.SyncDirectory(path.Dir(filePath)))
}

func writeFile(disk *vfs.Memory, filePath string, data []byte) error {
	file, err := disk.Create(filePath)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	return errors.Join(err, file.Sync(), file.Close())
}

// attestAllDisksCurrent is false for each disk that was rolled back.
func (s *simulation) attestAllDisksCurrent(g *group) {
	for r := range g.iterateRoles {
		s.attestDiskCurrent(r)
	}
}

// attestLiveRegionDestroyed requires that an attestation is rejected while its subject answers.
func (s *simulation) attestLiveRegionDestroyed(region string) {
	s.countEvent("false attestations")
	s.attestDestroyed(&meridianv1.AttestDestroyed{Region: region})
	s.attestDestroyed(&meridianv1.AttestDestroyed{Voter: drawItem(s.random, s.global.nodes...).Name})
	s.runFor(4 * adminTimeout)
	if slices.ContainsFunc(s.directory.Groups, (*meridianv1.Group).GetDestroyed) || slices.ContainsFunc(s.directory.Voters, (*meridianv1.Voter).GetDestroyed) {
		s.failCheck(checkHandover, "a node that answers was attested as destroyed: %v", s.directory)
	}
}

// forceLeader falsely tells restored, and no voter, that the other nodes of g are stopped.
func (s *simulation) forceLeader(g *group, restored []*node) {
	s.runFor(2 * time.Second)
	s.moveOperator("b")
	s.attestStoppedTo(newNodeSet(restored...), g.nodes)
	s.waitForCondition("the restored members elect a leader", func() bool {
		return slices.ContainsFunc(restored, func(n *node) bool { return n.roles[g.slot].member.IsLeader() })
	})
}
