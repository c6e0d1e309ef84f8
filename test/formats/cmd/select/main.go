// Command select reduces the recordings of record.sh to fixtures. It keeps the output of cmd/diverge and
// the smallest transition with each feature, and prints the stored fields that no transition sets.
package main

import (
	"fmt"
	"log"
	"os"
	"path/filepath"

	"github.com/cinderholt/meridian/test/formats"
)

// Beyond the smallest fullyComparedCount transitions of a tier, only one in sampleInterval is compared, because all would take an hour.
const fullyComparedCount, sampleInterval = 200_000, 64

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: select RECORDING_DIRECTORY OUTPUT_DIRECTORY")
	}
	if err := os.MkdirAll(os.Args[2], 0o750); err != nil {
		log.Fatal(err)
	}
	for name, decode := range map[string]decoder{"regional": decodeRegional, "global": decodeGlobal} {
		if err := selectTransitions(filepath.Join(os.Args[1], name), filepath.Join(os.Args[2], name+".gz"), decode); err != nil {
			log.Fatal(err)
		}
	}
}

func selectTransitions(recordingPath, fixturePath string, decode decoder) error {
	transitions, err := formats.ReadRecording(recordingPath)
	if err != nil {
		return err
	}
	selected, err := formats.ReadRecording(recordingPath + ".rules")
	if err != nil {
		return err
	}
	covered := newCoverage()
	for index, transition := range transitions {
		if (index < fullyComparedCount || index%sampleInterval == 0) && covered.addTransition(decode(transition)) {
			selected = append(selected, transition)
		}
	}
	fmt.Printf("%s: %d of %d transitions; fields that are never set: %s\n", fixturePath, len(selected), len(transitions), covered.listUnsetFields())
	return formats.WriteFixture(fixturePath, selected)
}
