package knob

import (
	"golang.org/x/sys/unix"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"time"
)

func Int(name string, d int) int {
	if v, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return v
	}
	return d
}

func Micro(name string, d int) time.Duration { return time.Duration(Int(name, d)) * time.Microsecond }

func init() {
	if g := Int("SGC", 0); g > 0 && len(os.Args) > 1 && os.Args[1] == "server" {
		debug.SetGCPercent(g)
	}
}

var ballast []byte

func init() {
	if len(os.Args) > 1 && os.Args[1] == "server" {
		ballast = make([]byte, Int("BAL", 0)<<20)
		runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + Int("XP", 0))
		if s := Int("ASLICE", 0); s > 0 {
			ts, _ := os.ReadDir("/proc/self/task")
			for _, t := range ts {
				id, _ := strconv.Atoi(t.Name())
				Slice(id, s)
			}
		}
	}
}
func Slice(id, us int) {
	if err := unix.SchedSetAttr(id, &unix.SchedAttr{Runtime: uint64(us) * 1000}, 0); err != nil {
		panic(err)
	}
}
