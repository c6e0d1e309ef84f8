package supervisor

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// descendantScanner finds this process's descendants. Since this process adopts
// orphans, no descendant can leave that tree, and no other process can enter it.
// /proc/ID/task/*/children would cost a read per thread, and not every kernel has it.
type descendantScanner struct {
	// unrelated has the other processes of the last scan, which are not read again.
	unrelated map[int]bool
	// cursor is set if /proc is incomplete. A scan then probes the recent IDs and candidates,
	// which has the processes of the last scan that are not known to be unrelated.
	cursor     *idCursor
	candidates []int
	mutex      sync.Mutex
}

// scanner is shared, so that killDescendants has the candidates of the periodic scans.
var scanner descendantScanner

// prepareScanner fails if the watchdog could not find all of its future descendants.
func prepareScanner() (err error) {
	if !isProcComplete() {
		scanner.cursor, err = openIDCursor()
	}
	scanner.listDescendants() // Only the first scan reads every process, so it runs before the command can delay it.
	return err
}

// listDescendants returns the descendants by process ID. It can miss one whose
// parent exits during the call, which the next call then finds.
func (s *descendantScanner) listDescendants() map[int]process {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.cursor != nil {
		return s.selectDescendants(append(s.cursor.listRecentIDs(), s.candidates...), probeProcess)
	}
	return s.selectDescendants(listProcessIDs(), readProcess)
}

// forgetUnrelated makes the next scan read every process. A descendant may have got the
// ID of an unrelated process between two scans.
func (s *descendantScanner) forgetUnrelated() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unrelated = nil
}

func (s *descendantScanner) selectDescendants(ids []int, read func(id int) (process, error)) map[int]process {
	unrelated, pending, ownID := map[int]bool{0: true}, map[int]process{}, os.Getpid()
	for _, id := range ids {
		if s.unrelated[id] {
			unrelated[id] = true
		} else if found, err := read(id); err == nil && id != ownID {
			pending[id] = found
		}
	}
	descendants := map[int]process{}
	for previousCount := 0; len(pending) != previousCount; {
		previousCount = len(pending)
		for id, child := range pending {
			if _, isDescendant := descendants[child.parent]; isDescendant || child.parent == ownID {
				descendants[id] = child
				delete(pending, id)
			} else if unrelated[child.parent] {
				unrelated[id] = true
				delete(pending, id)
			}
		}
	}
	s.unrelated, s.candidates = unrelated, slices.AppendSeq(slices.Collect(maps.Keys(descendants)), maps.Keys(pending))
	return descendants
}

// hasOwnProc is false if /proc is that of another PID namespace, whose IDs name other processes.
func hasOwnProc() bool {
	name, _ := os.Readlink("/proc/self")
	return name == strconv.Itoa(os.Getpid())
}

func listProcessIDs() (ids []int) {
	if !hasOwnProc() {
		return nil
	}
	directory, err := os.Open("/proc")
	if err != nil {
		return nil
	}
	defer directory.Close()
	names, _ := directory.Readdirnames(0) // Callers repeat the scan.
	for _, name := range names {
		if id, err := strconv.Atoi(name); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

func readProcess(id int) (found process, err error) {
	data, err := os.ReadFile("/proc/" + strconv.Itoa(id) + "/stat")
	if err == nil {
		// The fields follow the program's name, which can contain any character.
		var state string
		_, err = fmt.Sscan(string(data[bytes.LastIndexByte(data, ')')+1:]), &state, &found.parent, &found.group, &found.session)
	}
	return found, err
}

// killDescendants reaches other process groups and sessions too, which timeout(1),
// runuser(1) and shells with job control create.
func killDescendants() {
	for id := range scanner.listDescendants() { // This scan skips the unrelated processes, so it is the fastest.
		_ = unix.Kill(id, unix.SIGKILL)
	}
	scanner.forgetUnrelated()
	descendants := scanner.listDescendants()
	if len(descendants) == 0 {
		descendants = scanner.listDescendants()
	}
	if len(descendants) == 0 && reapChildren() {
		// A child exists that repeated scans omit. Its ID usually follows this process's.
		descendants = (&descendantScanner{cursor: &idCursor{start: os.Getpid()}}).listDescendants()
	}
	if len(descendants) == 0 && reapChildren() {
		// Probing every ID takes about a second of CPU time.
		descendants = new(descendantScanner).selectDescendants(listUsedIDs(1, getMaxProcessID()), probeProcess)
	}
	for id := range descendants {
		_ = unix.Kill(id, unix.SIGKILL) // The caller waits for a process that it may not signal.
	}
}
