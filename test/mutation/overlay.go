package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

func (m *mutation) writeOverlay(buildDirectory string) (overlayPath string, err error) {
	source, err := m.mutateSource(".")
	if err != nil {
		return "", err
	}
	originalPath, err := filepath.Abs(m.getPath(".")) // The tests of another module run in its directory.
	if err != nil {
		return "", err
	}
	sourcePath, overlayPath := filepath.Join(buildDirectory, "mutated.go"), filepath.Join(buildDirectory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{originalPath: sourcePath}})
	return overlayPath, errors.Join(err, os.WriteFile(sourcePath, []byte(source), 0o600), os.WriteFile(overlayPath, overlay, 0o600))
}

func (m *mutation) getPath(repositoryRoot string) string {
	return filepath.Join(repositoryRoot, "internal", m.file)
}

// mutateSource returns the text of m.file without the guard.
func (m *mutation) mutateSource(repositoryRoot string) (string, error) {
	source, err := os.ReadFile(m.getPath(repositoryRoot))
	if err != nil {
		return "", err
	}
	if count := strings.Count(string(source), m.original); count != 1 {
		return "", fmt.Errorf("%s has %d occurrences of %q, expected 1", m.file, count, m.original)
	}
	return strings.Replace(string(source), m.original, m.replacement, 1), nil
}
