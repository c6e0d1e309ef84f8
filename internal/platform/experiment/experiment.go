// Package experiment selects a variant from the wall clock, so that all servers alternate together.
package experiment

import (
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"time"
)

// The switches of the current variant.
var HoldsByte, UsesCubic, PacesGateway, PacesLeader atomic.Bool

func init() {
	variants := strings.Split(os.Getenv("VARIANTS"), ",")
	if len(variants) < 2 {
		return
	}
	go func() {
		for {
			variant := variants[time.Now().Unix()/2%int64(len(variants))]
			HoldsByte.Store(strings.Contains(variant, "h"))
			UsesCubic.Store(strings.Contains(variant, "c"))
			PacesGateway.Store(strings.Contains(variant, "g"))
			PacesLeader.Store(strings.Contains(variant, "l"))
			count := 4
			if strings.Contains(variant, "1") {
				count = 1
			} else if strings.Contains(variant, "2") {
				count = 2
			}
			runtime.GOMAXPROCS(count)
			time.Sleep(time.Until(time.Now().Truncate(2 * time.Second).Add(2*time.Second + time.Millisecond)))
		}
	}()
}
