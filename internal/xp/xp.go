package xp

import (
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

var Grid, Nagle, Raw, Hold, Procs, Thrifty atomic.Int64

func init() {
	m := map[string]*atomic.Int64{"grid": &Grid, "nagle": &Nagle, "raw": &Raw, "hold": &Hold, "procs": &Procs, "thrifty": &Thrifty}
	set := func(b string) {
		for _, v := range m {
			v.Store(0)
		}
		for _, f := range strings.Split(b, ",") {
			if k, v, ok := strings.Cut(f, "="); ok {
				n, _ := strconv.Atoi(v)
				m[k].Store(int64(n))
			}
		}
		if n := Procs.Load(); n > 0 {
			runtime.GOMAXPROCS(int(n))
		} else {
			runtime.GOMAXPROCS(4)
		}
	}
	if len(os.Args) < 2 || os.Args[1] != "server" {
		return
	}
	if x := os.Getenv("XP"); x != "" {
		set(x)
		return
	}
	go func() {
		last := ""
		for {
			time.Sleep(500 * time.Millisecond)
			b, _ := os.ReadFile(os.Getenv("VARIANT_FILE"))
			if string(b) != last {
				last = string(b)
				set(last)
			}
		}
	}()
}
