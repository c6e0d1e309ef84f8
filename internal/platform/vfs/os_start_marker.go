package vfs

// A start marker is only a symbolic link to the directory that it describes, beside the other markers.

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

func nameStartMarker(directory, identity string) (name, absoluteDirectory string, err error) {
	if absoluteDirectory, err = filepath.Abs(directory); err != nil {
		return "", "", err
	}
	bootID, err := readBootID()
	return hashName(fmt.Sprintf("%q %q %q", bootID, absoluteDirectory, identity)) + ".start", absoluteDirectory, err
}

func (osFS) CreateStartMarker(directory, identity string) error {
	name, directory, err := nameStartMarker(directory, identity)
	if err != nil {
		return err
	}
	markerDirectory, err := prepareMarkerDirectory()
	if err != nil {
		return err
	}
	if err := os.Symlink(directory, filepath.Join(markerDirectory, name)); !errors.Is(err, os.ErrExist) {
		return err
	}
	return nil
}

// ConsumeStartMarker also looks in the default directory, because init runs outside the unit that sets RUNTIME_DIRECTORY.
func (osFS) ConsumeStartMarker(directory, identity string) (isFound bool) {
	name, _, err := nameStartMarker(directory, identity)
	if err != nil {
		return false
	}
	ownDirectory, _ := prepareMarkerDirectory() // The loop checks it.
	for _, markerDirectory := range []string{ownDirectory, getMarkerDirectory(defaultMarkerParent)} {
		if checkMarkerDirectory(markerDirectory) == nil && os.Remove(filepath.Join(markerDirectory, name)) == nil {
			isFound = true
		}
	}
	return isFound
}
