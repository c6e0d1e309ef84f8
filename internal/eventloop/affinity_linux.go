package eventloop

import (
	"math/rand/v2"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// allowedCPUs lists the CPUs of the process. It starts at a random one, so that
// processes that share CPUs do not all put their busiest loop on the same ones.
var allowedCPUs = listAllowedCPUs()

func listAllowedCPUs() (cpus []int) {
	var set unix.CPUSet
	if unix.SchedGetaffinity(0, &set) != nil {
		return nil
	}
	for cpu := range 8 * int(unsafe.Sizeof(set)) {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	start := rand.IntN(len(cpus))
	return append(cpus[start:], cpus[:start]...)
}

// bindThread restricts the calling goroutine to the CPUs of p until it ends.
func (p Partition) bindThread() {
	if p.Count == 0 || p.Count > len(allowedCPUs) || pin == 0 {
		return
	}
	var set unix.CPUSet
	for _, cpu := range allowedCPUs[p.Index*len(allowedCPUs)/p.Count : (p.Index+1)*len(allowedCPUs)/p.Count] {
		set.Set(cpu)
	}
	if pin == 1 {
		runtime.LockOSThread()
	}
	_ = unix.SchedSetaffinity(0, &set) // Without it the loop is only slower.
}

func (l *Loop) rebind() {
	if pin == 2 {
		if id := unix.Gettid(); id != l.tid {
			if l.tid != 0 && owners.CompareAndDelete(l.tid, l) {
				var set unix.CPUSet
				for _, cpu := range allowedCPUs {
					set.Set(cpu)
				}
				_ = unix.SchedSetaffinity(l.tid, &set)
			}
			l.tid = id
			if l.partition.Count > 0 {
				owners.Store(id, l)
			}
			l.partition.bindThread()
		}
	}
}
