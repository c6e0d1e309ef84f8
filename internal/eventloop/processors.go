package eventloop

import (
	"runtime"
	"sync"
)

var (
	coreCount      = runtime.GOMAXPROCS(0)
	processorMutex sync.Mutex
)

// GetCoreCount returns the number of cores that the process may use. GOMAXPROCS
// exceeds it by the number of running loops.
func GetCoreCount() int { return coreCount }

// addProcessors changes GOMAXPROCS by count. A loop does not return its processor
// to the Go scheduler, so each gets an additional one. The kernel then divides the
// cores between the loops and the other goroutines.
func addProcessors(count int) {
	processorMutex.Lock()
	defer processorMutex.Unlock()
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + count)
}
