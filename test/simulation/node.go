package simulation

import (
	"errors"
	"strings"
	"syscall"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/consensus/storage"
	"github.com/cinderholt/meridian/internal/global"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional"
	"github.com/cinderholt/meridian/internal/transport/redundancy"
)

// node is a machine, and the server process that runs on it.
type node struct {
	*config.Node
	simulation     *simulation
	index          int
	groups         []*group
	clock          *driftingClock
	wallClockError time.Duration
	// config is the node's file. It changes only while the process is stopped.
	config *config.Config
	// disk is replaced by a copy when the process stops, so the rest of an
	// interrupted disk operation has no effect.
	disk *vfs.Memory
	diskState
	// markers belong to the machine, so they are in no image of its disk.
	markers vfs.MemoryMarkers
	// predecessor is another machine with this node's name, or nil. It receives what predecessorPeers send to that name.
	predecessor      *node
	predecessorPeers nodeSet

	isRunning                        bool
	isDestroyed                      bool
	bootedAt, startedAt, pausedUntil time.Duration
	relayCandidates                  redundancy.Candidates[*node]
	// wanLinks is indexed by the destination's index.
	wanLinks []*wanLink
	// roles is indexed by slot, and empty while the process is stopped.
	roles [slotCount]*role
}

func (n *node) String() string { return n.Name }

func (n *node) start() {
	if n.isRunning || n.isDestroyed {
		return
	}
	n.simulation.tracef("%s starts", n)
	n.isRunning, n.startedAt, n.pausedUntil = true, n.simulation.now, 0
	n.attachMarkers()
	n.disk.SetFaultInjector(n.interceptDiskOperation)
	for _, g := range n.groups {
		if n.isRunning {
			n.startRole(g.role, g)
		}
	}
	if n.isRunning && n.IsGateway() {
		n.startRole(roleGateway, nil)
	}
}

// kill stops the process until restartAt. Unsynced writes stay in the page cache, and the kernel closes its connections.
func (n *node) kill(restartAt time.Duration) {
	if n.isRunning {
		n.reportExit()
	}
	n.stopProcess(restartAt)
}

// reportExit models transport.Options.ReportExit. A network fault may lose the report, or delay it until it is wrong.
func (n *node) reportExit() {
	for _, peer := range n.simulation.listRegionNodes(n.Region) {
		if peer == n {
			continue
		}
		n.simulation.sendPacket(n, nil, peer, allKinds, peerpb.Lane_LANE_CONTROL, func() {
			for _, r := range peer.roles {
				if r != nil && r.member != nil {
					r.post(func() { r.member.ReportExit(n.Name) })
				}
			}
		})
	}
}

func (n *node) stopProcess(restartAt time.Duration) {
	if !n.isRunning {
		return
	}
	n.simulation.tracef("%s stops until %s", n, restartAt)
	for _, r := range n.roles {
		if r != nil {
			r.isStopped = true
		}
	}
	clear(n.roles[:])
	n.closeWANLinks()
	n.disk.SetFaultInjector(nil)
	n.isRunning, n.pendingJobs, n.disk = false, nil, n.disk.Clone()
	n.simulation.scheduleAt(restartAt, n.start)
}

// cutPower also drops or tears unsynced writes, loses the markers, and resets the clock.
func (n *node) cutPower(restartAt time.Duration) {
	n.stopProcess(restartAt)
	n.disk.Crash(n.simulation.random.Rand)
	n.markers = nil
	n.clock, n.bootedAt = n.simulation.newClock(true, n.isRemoteAcceptor()), n.simulation.now
}

// destroy stops the node forever.
func (n *node) destroy() {
	n.isDestroyed = true
	n.kill(0)
}

func (n *node) pauseUntil(end time.Duration) {
	n.simulation.tracef("%s pauses until %s", n, end)
	n.pausedUntil = max(n.pausedUntil, end)
	for _, r := range n.roles {
		if r != nil {
			r.pauseUntil(end)
		}
	}
}

func (n *node) isPaused() bool { return n.simulation.now < n.pausedUntil }

// runWhenResumed calls action once the process is not paused, unless it stops first.
func (n *node) runWhenResumed(action func()) {
	if !n.isPaused() {
		action()
		return
	}
	startedAt := n.startedAt
	n.simulation.scheduleAt(n.pausedUntil, func() {
		if n.isRunning && n.startedAt == startedAt {
			n.runWhenResumed(action)
		}
	})
}

// handleFailure restarts a process that stopped itself because of an injected
// disk error, or to reject an incomplete restore. Any other cause is a violation.
func (n *node) handleFailure(err error) {
	s := n.simulation
	if founding, isFounding := errors.AsType[*regional.FoundingError](err); isFounding {
		s.countEvent("founded stores")
		n.kill(s.now) // A server restarts only that replica.
		s.requireNoError(founding.CreateStore(n.disk, n.config, n.Node))
		return
	}
	rejectsRestore := s.needsRestore && (errors.Is(err, storage.ErrIdentityMismatch) || strings.Contains(err.Error(), "were initialized from different"))
	if !errors.Is(err, syscall.EIO) && !errors.Is(err, syscall.ENOSPC) && !rejectsRestore {
		s.failCheck(checkNoFailure, "%s: %v", n, err)
	}
	s.tracef("%s fails: %v", n, err)
	n.kill(s.now + s.random.drawLogDuration(20*time.Millisecond, time.Second))
}

// attachMarkers gives the disk the markers of the machine's current boot.
func (n *node) attachMarkers() {
	if n.markers == nil {
		n.markers = vfs.MemoryMarkers{}
	}
	n.disk.SetMarkers(n.markers)
}

// initializeVoter is the voter's part of `meridian init`.
func (n *node) initializeVoter(cfg *config.Config, previous *meridianv1.Directory, hasTokenFloor bool) error {
	n.attachMarkers()
	return global.Initialize(n.disk, cfg, n.Node, previous, hasTokenFloor)
}
