package reboots

import (
	"context"
	"flag"
	"fmt"
	"os"
	"testing"

	"github.com/cinderholt/meridian/internal/devcluster"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed of each random test")
	seedCount = flag.Uint64("seeds", 0, "the number of seeds of each random test; with 0, no test of this package runs")

	meridianBinary string
)

func TestMain(m *testing.M) {
	if flag.Parse(); *seedCount == 0 {
		return
	}
	outputDirectory, err := os.MkdirTemp("", "meridian-reboots-binary")
	if err == nil {
		defer os.RemoveAll(outputDirectory)
		meridianBinary, err = devcluster.BuildBinary(context.Background(), outputDirectory)
	}
	if err != nil {
		panic(fmt.Errorf("build the meridian command: %w", err))
	}
	m.Run()
}

func getSeeds() (seeds []uint64) {
	for index := range *seedCount {
		seeds = append(seeds, *firstSeed+index)
	}
	return seeds
}
