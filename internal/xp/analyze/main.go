package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"unsafe"

	"github.com/cinderholt/meridian/internal/xp"
	"golang.org/x/sys/unix"
)

var names = []string{"", "lag", "cliW", "gwR", "batch", "toLdr", "prop", "commit", "toGw", "gwW", "cliR", "done"}

const last = 11

type req [last + 1]int64

func (r *req) total() int64 { return r[last] - r[0] }
func ms(v int64) float64    { return float64(v) / 1e6 }

func main() {
	files, _ := filepath.Glob(os.Args[1] + "/*")
	verbose := len(os.Args) > 2
	all := map[uint64]*req{}
	type span struct{ a, b int64 }
	spans := map[string][]span{}
	cpu := map[string][][]xp.Record{}
	var origin int64
	for _, name := range files {
		f, _ := os.Open(name)
		data, _ := unix.Mmap(int(f.Fd()), 0, 24<<23, 1, unix.MAP_SHARED)
		rs := unsafe.Slice((*xp.Record)(unsafe.Pointer(&data[0])), 8<<20)
		var counts [40]int
		for i, r := range rs {
			if r.Time == 0 {
				rs = rs[:i]
				break
			}
			counts[r.Stage]++
		}
		kind := ""
		if counts[3] > 1000 {
			kind = "srv"
		} else if counts[0] > 100 {
			kind = "gen"
		} else {
			continue
		}
		var usage, delays []xp.Record
		for _, r := range rs {
			switch r.Stage {
			case 30:
				spans["sync"] = append(spans["sync"], span{int64(r.Key), r.Time})
				if r.Time-int64(r.Key) > 2e6 {
					spans["sync>2"] = append(spans["sync>2"], span{int64(r.Key), r.Time})
				}
			case 31:
				spans["bulk"] = append(spans["bulk"], span{int64(r.Key), r.Time})
			case 32:
				d := int64(20e6)
				if kind == "gen" {
					d = 200e6
				}
				spans[kind+"GC"] = append(spans[kind+"GC"], span{r.Time - d, r.Time + 2e6})
			case 34:
				origin = r.Time
			case 36:
				delays = append(delays, r)
			case 35:
				usage = append(usage, r)
			default:
				if all[r.Key] == nil {
					all[r.Key] = &req{}
				}
				all[r.Key][r.Stage] = r.Time
			}
		}
		cpu[kind+"Q"] = append(cpu[kind+"Q"], delays)
		cpu[kind] = append(cpu[kind], usage)
	}
	var rs []*req
	var end int64
	for _, r := range all {
		if !slices.Contains(r[:], 0) && slices.IsSorted(r[1:]) && r[0] >= origin {
			rs, end = append(rs, r), max(end, r[0])
		}
	}
	slices.SortFunc(rs, func(a, b *req) int { return int(a.total() - b.total()) })
	q := func(rs []*req, f float64) float64 {
		if len(rs) == 0 {
			return 0
		}
		return ms(rs[int(f*float64(len(rs)))].total())
	}
	stages := func(label string, rs []*req, from, to float64) {
		rs = rs[int(from*float64(len(rs))):int(to*float64(len(rs)))]
		fmt.Printf(" %-5s", label)
		for s := 1; s <= last; s++ {
			var sum int64
			for _, r := range rs {
				sum += r[s] - r[s-1]
			}
			fmt.Printf(" %s %.2f", names[s], ms(sum)/float64(len(rs)))
		}
		fmt.Println()
	}
	filter := func(rs []*req, f func(*req) bool) []*req {
		return slices.DeleteFunc(slices.Clone(rs), func(r *req) bool { return !f(r) })
	}
	for k := range spans {
		spans[k] = slices.DeleteFunc(spans[k], func(s span) bool { return s.b < origin || s.a > end })
	}
	hits := func(k string) func(*req) bool {
		return func(r *req) bool {
			if k == "burst" {
				return (r[0]-origin)%241e6 < 16e6
			}
			return slices.ContainsFunc(spans[k], func(s span) bool { return s.a < r[last] && r[0] < s.b })
		}
	}
	n := int64(len(xp.Variants))
	for v, name := range xp.Variants {
		s := filter(rs, func(r *req) bool { return r[0]/xp.Period%n == int64(v) })
		clean := filter(s, func(r *req) bool { return !hits("bulk")(r) && !hits("srvGC")(r) && !hits("genGC")(r) })
		calm := filter(clean, func(r *req) bool { return !hits("burst")(r) })
		byPeriod := map[int64][]*req{}
		for _, r := range s {
			byPeriod[r[0]/xp.Period] = append(byPeriod[r[0]/xp.Period], r)
		}
		var p99s []float64
		for _, p := range byPeriod {
			p99s = append(p99s, q(p, .99))
		}
		slices.Sort(p99s)
		fmt.Printf("[%s] p50 %.2f p90 %.2f p99 %.2f med99 %.2f clean %.2f calm %.2f", name, q(s, .5), q(s, .9), q(s, .99), p99s[len(p99s)/2], q(clean, .99), q(calm, .99))
		for _, kind := range []string{"srv", "srvQ", "gen", "genQ"} {
			var cores float64
			for _, u := range cpu[kind] {
				var used, wall int64
				for i := 1; i < len(u); i++ {
					if u[i-1].Time >= origin && u[i].Time <= end && u[i-1].Time/xp.Period%n == int64(v) {
						used, wall = used+int64(u[i].Key-u[i-1].Key), wall+u[i].Time-u[i-1].Time
					}
				}
				cores += float64(used) / float64(wall)
			}
			fmt.Printf(" %s %.2f", kind, cores)
		}
		fmt.Println()
		if v == 0 || verbose {
			stages("mid", s, .25, .75)
			if n == 1 {
				stages("tail", s, .98, .995)
			}
			stages("ctail", clean, .98, .995)
		}
	}
	tail := rs[len(rs)*99/100:]
	for _, k := range []string{"burst", "srvGC", "genGC", "bulk", "sync>2"} {
		fmt.Printf("%s(%d) %d%%/%d%% ", k, len(spans[k]), 100*len(filter(tail, hits(k)))/len(tail), 100*len(filter(rs, hits(k)))/len(rs))
	}
	var d []int64
	for _, s := range spans["sync"] {
		d = append(d, s.b-s.a)
	}
	slices.Sort(d)
	fmt.Printf("sync %.0f/s %.2f %.2f\n", float64(len(d))/ms(end-origin)*1000, ms(d[len(d)/2]), ms(d[len(d)*99/100]))
}
