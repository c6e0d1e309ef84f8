package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// sourcePatch replaces text in one source file, for one build.
type sourcePatch struct {
	packagePath, fileName string
	original, replacement string
}

// writeOverlay returns the path of a file for `go build -overlay` that applies patches.
func writeOverlay(ctx context.Context, directory string, patches []sourcePatch) (string, error) {
	replacements := map[string]string{}
	for _, patch := range patches {
		packageDirectory, err := exec.CommandContext(ctx, "go", "list", "-f", "{{.Dir}}", patch.packagePath).Output()
		if err != nil {
			return "", fmt.Errorf("go list %s: %w", patch.packagePath, err)
		}
		sourcePath := filepath.Join(strings.TrimSpace(string(packageDirectory)), patch.fileName)
		source, err := os.ReadFile(sourcePath)
		if err != nil {
			return "", err
		}
		before, after, isFound := strings.Cut(string(source), patch.original)
		if !isFound {
			return "", fmt.Errorf("%s does not contain %q: update its sourcePatch", sourcePath, patch.original)
		}
		replacements[sourcePath] = filepath.Join(directory, patch.fileName+".overlay")
		if err := os.WriteFile(replacements[sourcePath], []byte(before+patch.replacement+after), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o600)
}
