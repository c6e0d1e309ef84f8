package cli

import (
	"bytes"
	"context"
	"os"
	"time"
)

const configPollInterval = time.Second

// watchFile reads the file at path, and then calls onChange from another goroutine after each change of its
// contents. New contents must last for two polls, so that a partly written file is skipped.
func watchFile(ctx context.Context, path string, onChange func()) {
	reported, _ := os.ReadFile(path) // An unreadable file counts as empty, and its reload reports the cause.
	go func() {
		for previous, ticks := reported, time.Tick(configPollInterval); ctx.Err() == nil; <-ticks {
			current, _ := os.ReadFile(path)
			if bytes.Equal(current, previous) && !bytes.Equal(current, reported) {
				reported = current
				onChange()
			}
			previous = current
		}
	}()
}
