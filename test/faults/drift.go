package main

import (
	"fmt"
	"slices"

	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

const fastClockVariable = "FAULTS_FAST_CLOCK"

// newDriftPatch makes the lease clock run rate times as fast in each process that has fastClockVariable.
// Only the ratio of two clocks' rates matters, so the unchanged clients have the slowest clock, which is their worst case.
func newDriftPatch(rate float64) sourcePatch {
	return sourcePatch{
		packagePath: "github.com/cinderholt/meridian/internal/platform/clock", fileName: "now_linux.go",
		original: "\treturn Instant(reading.Nano())\n}\n",
		replacement: fmt.Sprintf(`	if hasFastClock {
		return Instant(reading.Nano() + int64(float64(reading.Nano()-%d)*%g))
	}
	return Instant(reading.Nano())
}

var _, hasFastClock = unix.Getenv(%q)
`, clock.Now(), rate-1, fastClockVariable),
	}
}

// hasFastClock gives one region slow clocks, the next one a mixture, and all other sites fast clocks.
// A slow owner is then taken over by fast acceptors, and leaders of both rates succeed each other.
func hasFastClock(node devcluster.NodeSpec, regions []string, seed uint64) bool {
	slowIndex := int(seed % uint64(len(regions)))
	switch slices.Index(regions, node.Region) {
	case slowIndex:
		return false
	case (slowIndex + 1) % len(regions):
		return node.Name[len(node.Name)-1]%2 == 0 // The names of replicas end with their numbers.
	}
	return true
}
