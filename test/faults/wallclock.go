package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

const (
	clockReading = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	// clockJump adds 0 to 4,095 s to the wall reading: a hash of the process's
	// start time and of the monotonic time in units of about 2 s. The clock jumps
	// in both directions, but never to before a certificate became valid.
	clockJump = "\tsec += int64(uint64(mono>>31+startNano) * 0x9e3779b97f4a7c15 >> 52)\n"
)

// writeWallClockOverlay returns the path of a file for `go build -overlay` that
// makes the wall reading of time.Now jump. The machine's clock is not changed.
func writeWallClockOverlay(ctx context.Context, directory string) (string, error) {
	root, err := exec.CommandContext(ctx, "go", "env", "GOROOT").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOROOT: %w", err)
	}
	sourcePath := filepath.Join(strings.TrimSpace(string(root)), "src", "time", "time.go")
	source, err := os.ReadFile(sourcePath)
	if err != nil {
		return "", err
	}
	before, after, isFound := strings.Cut(string(source), clockReading)
	if !isFound {
		return "", fmt.Errorf("%s does not contain %q: update clockReading for this Go version", sourcePath, clockReading)
	}
	patchedPath, overlayPath := filepath.Join(directory, "time.go.overlay"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: patchedPath}})
	return overlayPath, errors.Join(err,
		os.WriteFile(patchedPath, []byte(before+clockReading+clockJump+after), 0o600),
		os.WriteFile(overlayPath, overlay, 0o600))
}
