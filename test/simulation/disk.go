package simulation

import (
	"slices"
	"syscall"
	"time"

	"github.com/cinderholt/meridian/internal/platform/vfs"
)

const dataDirectory = "/data"

// job is one call of RunInBackground.
type job struct {
	role *role
	work func() error
	done func(error)
}

// diskState holds a node's background work and the faults of its disk.
type diskState struct {
	pendingJobs             []*job
	stalledUntil, fullUntil time.Duration
	// armedFault runs inside a disk operation, once armedSkipCount others have passed.
	armedFault     func() error
	armedSkipCount int
	// images are earlier states of the disk, oldest first.
	images []*vfs.Memory
	// unrepairedCounts counts, for each slot, the losses of synced data that
	// the node has not yet recovered from.
	unrepairedCounts [slotCount]int
}

func (n *node) drawDiskDelay() time.Duration {
	return n.simulation.random.drawDuration(n.simulation.diskDelay/16, n.simulation.diskDelay/2)
}

func (n *node) startJob(j *job) {
	n.pendingJobs = append(n.pendingJobs, j)
	n.simulation.scheduleAt(max(n.simulation.now, n.stalledUntil)+n.drawDiskDelay(), func() { n.runJob(j) })
}

func (n *node) runJob(j *job) {
	index := slices.Index(n.pendingJobs, j)
	if index < 0 {
		return
	}
	n.pendingJobs = slices.Delete(n.pendingJobs, index, index+1)
	err := j.work()
	j.role.postAfter(n.drawDiskDelay(), func() { j.done(err) })
}

// interceptDiskOperation is the node's vfs.FaultInjector.
func (n *node) interceptDiskOperation(operation vfs.Operation, _ string) error {
	s := n.simulation
	if len(n.pendingJobs) > 0 && s.now >= n.stalledUntil && s.random.drawBool(0.2) {
		// Jobs are concurrent, so one may run between two operations of another.
		n.runJob(drawItem(s.random, n.pendingJobs...))
	}
	if fault := n.armedFault; fault != nil && s.now < s.faultsEndAt {
		if n.armedSkipCount--; n.armedSkipCount < 0 {
			n.armedFault = nil
			return fault()
		}
	}
	if s.now < n.fullUntil && (operation == vfs.OperationWrite || operation == vfs.OperationCreate) {
		return syscall.ENOSPC
	}
	return nil
}

func (n *node) armDiskFault(fault func() error) {
	n.armedFault, n.armedSkipCount = fault, n.simulation.random.IntN(12)
}

func (n *node) saveDiskImage() { n.images = append(n.images, n.disk.Clone()) }
