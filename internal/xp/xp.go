// Package xp records the time of each stage of sampled requests.
package xp

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

type Record struct {
	Stage, Key uint64
	Time       int64
}

const Period = 482_000_000

var (
	records  []Record
	count    atomic.Int64
	Variants = strings.Split(os.Getenv("XP"), ",")
	FakeSync = os.Getenv("FAKESYNC") != ""
)

// Flag returns a bit for each variant that contains name.
func Flag(name string) (mask Mask) {
	for i, v := range Variants {
		if strings.Contains("+"+v+"+", "+"+name+"+") {
			mask |= 1 << i
		}
	}
	return mask
}

type Mask uint64

func (m Mask) On() bool { return m != 0 && m>>(Now()/Period%int64(len(Variants)))&1 != 0 }
func Now() int64        { return time.Now().UnixNano() }

func init() {
	directory := os.Getenv("TRACE_DIR")
	if directory == "" {
		return
	}
	const n = 8 << 20
	f, _ := os.Create(fmt.Sprint(directory, "/", os.Getpid()))
	f.Truncate(n * 24)
	data, _ := unix.Mmap(int(f.Fd()), 0, n*24, 3, unix.MAP_SHARED)
	records = unsafe.Slice((*Record)(unsafe.Pointer(&data[0])), n)
	go func() {
		var s debug.GCStats
		var last int64
		for range time.Tick(500 * time.Millisecond) {
			debug.ReadGCStats(&s)
			for i := range min(s.NumGC-last, 256) {
				At(32, 0, s.PauseEnd[i].UnixNano())
			}
			last = s.NumGC
		}
	}()
	go func() {
		for {
			time.Sleep(time.Duration(Period - Now()%Period))
			var u unix.Rusage
			unix.Getrusage(0, &u)
			tasks, _ := filepath.Glob("/proc/self/task/*")
			var sum uint64
			for _, t := range tasks {
				b, _ := os.ReadFile(t + "/schedstat")
				var run, delay uint64
				fmt.Sscan(string(b), &run, &delay)
				sum += delay
				if Flag("slice") != 0 {
					var tid int
					fmt.Sscan(filepath.Base(t), &tid)
					a := unix.SchedAttr{}
					if Flag("slice").On() {
						a.Runtime = 100000
					}
					unix.SchedSetAttr(tid, &a, 0)
				}
			}
			At(36, sum, Now())
			At(35, uint64(u.Utime.Nano()+u.Stime.Nano()), Now())
		}
	}()
}

func At(stage, key uint64, t int64) {
	if records == nil {
		return
	}
	if i := count.Add(1) - 1; i < int64(len(records)) {
		records[i] = Record{stage, key, t}
	}
}

func Sampled(id uint64) bool { return records != nil && id*0x9E3779B97F4A7C15>>60 == 1 }

func Mark(stage, id uint64) {
	if Sampled(id) {
		At(stage, id, Now())
	}
}

// Span records an interval that started at start.
func Span(stage uint64, start int64) { At(stage, uint64(start), Now()) }

func Items(stage uint64, items []byte) {
	for records != nil && len(items) > 2 {
		size, n := binary.Uvarint(items[1:])
		m := items[1+n : 1+n+int(size)]
		if len(m) > 1 && m[0] == 8 {
			id, _ := binary.Uvarint(m[1:])
			Mark(stage, id)
		}
		items = items[1+n+int(size):]
	}
}

func Frames(stage uint64, frames []byte) {
	for records != nil && len(frames) > 4 {
		size := int(binary.BigEndian.Uint32(frames))
		Items(stage, frames[4:4+size])
		frames = frames[4+size:]
	}
}

var Burst = os.Getenv("BURST") != ""

func Duration() time.Duration { d, _ := time.ParseDuration(os.Getenv("DUR") + "s"); return d }
var Asym = os.Getenv("ASYM") != ""

var CPF = Flag("cpf").Cached()

func (m Mask) Cached() *atomic.Bool {
	b := new(atomic.Bool)
	if m != 0 {
		go func() {
			for {
				b.Store(m.On())
				time.Sleep(time.Duration(Period - Now()%Period))
			}
		}()
	}
	return b
}
