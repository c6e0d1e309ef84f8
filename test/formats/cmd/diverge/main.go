// Command diverge replays a recording, and prints the smallest transition that this build does not reproduce.
// record.sh runs it with one rule disabled, to find a transition that depends on that rule.
package main

import (
	"bytes"
	"log"
	"os"
	"path/filepath"

	"github.com/cinderholt/meridian/test/formats"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: diverge RECORDING_DIRECTORY/regional | RECORDING_DIRECTORY/global")
	}
	transitions, err := formats.ReadRecording(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	replay := (*formats.Transition).ReplayRegional
	if filepath.Base(os.Args[1]) == "global" {
		replay = (*formats.Transition).ReplayGlobal
	}
	for _, transition := range transitions {
		if after, err := replay(transition); err != nil || !bytes.Equal(after, transition.After) {
			if _, err := os.Stdout.Write(formats.EncodeTransitions(transition)); err != nil {
				log.Fatal(err)
			}
			return
		}
	}
}
