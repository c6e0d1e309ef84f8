package main

import (
	"os"
	"os/exec"
	"path/filepath"
)

// installBinary points the symbolic link at linkPath to binary. A running process
// keeps its executable, so each node is upgraded by its next start.
func installBinary(binary, linkPath string) error {
	target, err := exec.LookPath(binary)
	if err != nil {
		return err
	}
	if target, err = filepath.Abs(target); err != nil {
		return err
	}
	if err := os.Symlink(target, linkPath+".new"); err != nil {
		return err
	}
	return os.Rename(linkPath+".new", linkPath)
}
