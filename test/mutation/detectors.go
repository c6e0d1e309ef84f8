package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
)

const detectorsPath = "test/mutation/detectors.json"

// detectors maps a mutation's name to the unit test or scenario that last caught it. That
// one runs first. A missing or obsolete entry costs only time.
type detectors map[string]string

func readDetectors() (detectors, error) {
	recorded := detectors{}
	content, err := os.ReadFile(detectorsPath)
	if err == nil {
		err = json.Unmarshal(content, &recorded)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", detectorsPath, err)
	}
	return recorded, nil
}

// writeFile omits the mutations that no longer exist.
func (d detectors) writeFile() error {
	mutations := listMutations()
	maps.DeleteFunc(d, func(name, _ string) bool {
		return !slices.ContainsFunc(mutations, func(m mutation) bool { return m.name == name })
	})
	content, err := json.MarshalIndent(d, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(detectorsPath, append(content, '\n'), 0o600)
}
