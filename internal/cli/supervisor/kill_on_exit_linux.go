package supervisor

import (
	"fmt"
	"maps"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A new process group is registered by the next scan. The cost of a scan grows with
// the host's process count, so the interval grows to scanCostFactor times that cost.
const (
	minScanInterval = 50 * time.Millisecond
	maxScanInterval = 500 * time.Millisecond
	scanCostFactor  = 50
)

// reservedDescriptorCount free descriptors are not used for kill pipes, so that scans and startPipeHolder keep working.
const reservedDescriptorCount = 16

// minFreeDescriptorCount leaves room for two kill pipes.
const minFreeDescriptorCount = reservedDescriptorCount + 4

func getDescriptorLimit() uint64 {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for an invalid resource.
	return limit.Cur
}

// hasFreeDescriptors reports whether count more files can be opened. It searches
// downward from the limit, because the kernel allocates the lowest free descriptor.
func hasFreeDescriptors(count int) bool {
	for end := getDescriptorLimit(); end > 0 && count > 0; end-- {
		if _, err := unix.FcntlInt(uintptr(end-1), unix.F_GETFD, 0); err != nil {
			count--
		}
	}
	return count == 0
}

// killPipe is a pipe whose closing makes the kernel send SIGKILL to a target.
//
// Both ends have O_ASYNC, with the target as owner and SIGKILL in place of SIGIO, so
// closing either end raises the signal of the other. Only this process has them
// open, so that also happens when it is killed. The target needs no privilege and
// sees nothing of it. See journal/command-supervision.md for the alternatives.
type killPipe [2]int

// openKillPipe takes a process ID or a negated process group ID, as kill(2) does.
// The kernel keeps a reference to the target, so a reused ID is never signaled.
func openKillPipe(target int) (pipe killPipe, err error) {
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return pipe, err
	}
	for _, setting := range [][2]int{{unix.F_SETOWN, target}, {unix.F_SETSIG, int(unix.SIGKILL)}, {unix.F_SETFL, unix.O_ASYNC}} {
		for _, descriptor := range pipe {
			if _, err := unix.FcntlInt(uintptr(descriptor), setting[0], setting[1]); err != nil {
				pipe.close()
				return pipe, err
			}
		}
	}
	return pipe, nil
}

func (p killPipe) close() {
	_ = unix.Close(p[0])
	_ = unix.Close(p[1])
}

// killPipeSet has a killPipe for each known process group of the command.
type killPipeSet struct {
	mutex sync.Mutex
	// commandPipe is that of the command's first group. It never moves to a pipe holder.
	commandPipe killPipe
	// pipesByTarget is nil after killTargets.
	pipesByTarget map[int]killPipe
	// coveredTargets need no entry in pipesByTarget: the target of commandPipe, the pipe holders, and their targets.
	coveredTargets map[int]bool
}

// killDescendantsOnExit makes the kernel kill group when this process ends in any way, or calls
// killRegistered. In the background, it does the same for the groups that descendants create.
func killDescendantsOnExit(group int) (killRegistered func(), err error) {
	if !hasFreeDescriptors(minFreeDescriptorCount) {
		return nil, fmt.Errorf("the limit on open files (%d) must leave at least %d descriptors free", getDescriptorLimit(), minFreeDescriptorCount)
	}
	pipe, err := openKillPipe(-group)
	if err != nil {
		return nil, fmt.Errorf("bind process group %d to the watchdog's lifetime: %w", group, err)
	}
	set := &killPipeSet{commandPipe: pipe, pipesByTarget: map[int]killPipe{}, coveredTargets: map[int]bool{-group: true}}
	go set.registerDescendants()
	return set.killTargets, nil
}

func (s *killPipeSet) killTargets() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.commandPipe.close()
	for _, pipe := range s.pipesByTarget {
		pipe.close()
	}
	s.pipesByTarget = nil
}

func (s *killPipeSet) registerDescendants() {
	runtime.LockOSThread() // The parent-death signal of a pipe holder follows the thread that forked.
	// Most groups are created as the command starts, so the first intervals are shorter.
	for interval := 2 * time.Millisecond; ; {
		time.Sleep(interval)
		startedAt := time.Now()
		descendants := scanner.listDescendants()
		interval = min(2*interval, max(scanCostFactor*time.Since(startedAt), minScanInterval), maxScanInterval)
		if !s.updateTargets(descendants) {
			return
		}
	}
}

func (s *killPipeSet) updateTargets(descendants map[int]process) (isOpen bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pipesByTarget == nil {
		return false
	}
	for target, pipe := range s.pipesByTarget {
		if hasTargetEnded(target) {
			pipe.close()
			delete(s.pipesByTarget, target)
		}
	}
	maps.DeleteFunc(s.coveredTargets, func(target int, _ bool) bool { return hasTargetEnded(target) })
	ownSession, _ := unix.Getsid(0)
	for target, descendant := range descendants {
		// Within this session, a descendant can join a group of unrelated processes.
		if _, hasOwnLeader := descendants[descendant.group]; hasOwnLeader || descendant.session != ownSession {
			target = -descendant.group
		}
		if _, isRegistered := s.pipesByTarget[target]; isRegistered || s.coveredTargets[target] {
			continue
		}
		isFull := len(s.pipesByTarget) > 0 && !hasFreeDescriptors(reservedDescriptorCount+len(killPipe{}))
		if isFull && s.movePipesToHolder() != nil {
			break // The next scan tries again.
		}
		// After an error the target has ended, or the next scan tries again.
		if pipe, err := openKillPipe(target); err == nil {
			s.pipesByTarget[target] = pipe
		}
	}
	return true
}

// movePipesToHolder frees the descriptors of pipesByTarget.
func (s *killPipeSet) movePipesToHolder() error {
	holder, err := startPipeHolder(s.commandPipe, s.pipesByTarget)
	if err != nil {
		return err
	}
	s.coveredTargets[-holder] = true
	for target, pipe := range s.pipesByTarget {
		pipe.close() // Only the last close of an end raises the signal.
		s.coveredTargets[target] = true
	}
	clear(s.pipesByTarget)
	return nil
}
