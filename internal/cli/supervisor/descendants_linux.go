package supervisor

import (
	"bytes"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// process is the part of /proc/ID/stat that locates a process.
type process struct{ parent, group, session int }

// descendantScanner finds this process's descendants. Since this process adopts
// orphans, no descendant can leave that tree, and no other process can enter it.
// /proc/ID/task/*/children would cost a read per thread, and not every kernel has it.
type descendantScanner struct {
	// unrelated has the other processes of the last scan, which are not read again.
	unrelated map[int]bool
}

// listDescendants returns the descendants by process ID. It can miss one whose
// parent exits during the call, which the next call then finds.
func (s *descendantScanner) listDescendants() map[int]process {
	unrelated, pending := map[int]bool{0: true}, map[int]process{}
	for _, id := range listOtherProcessIDs() {
		if s.unrelated[id] {
			unrelated[id] = true
		} else if found, err := readProcess(id); err == nil {
			pending[id] = found
		}
	}
	descendants, ownID := map[int]process{}, os.Getpid()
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
	s.unrelated = unrelated
	return descendants
}

func listOtherProcessIDs() (ids []int) {
	ownName := strconv.Itoa(os.Getpid())
	if name, _ := os.Readlink("/proc/self"); name != ownName {
		return nil // /proc is that of another PID namespace, so its IDs would name other processes.
	}
	directory, err := os.Open("/proc")
	if err != nil {
		return nil
	}
	defer directory.Close()
	names, _ := directory.Readdirnames(0) // Callers repeat the scan.
	for _, name := range names {
		if id, err := strconv.Atoi(name); err == nil && name != ownName {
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
	for id := range new(descendantScanner).listDescendants() {
		_ = unix.Kill(id, unix.SIGKILL) // The caller waits for a process that it may not signal.
	}
}
