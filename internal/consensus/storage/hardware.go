package storage

import (
	"errors"
	"io"
	"io/fs"
	"strings"
)

const (
	hardwareName          = "hardware"
	temporaryHardwareName = "hardware.tmp"
	hardwareHeader        = "version 1\n"
)

// ReadHardwareIDs returns the argument of the last SaveHardwareIDs, or nil. A file of another
// version, or with a damaged header, gives an ID that no machine has.
func (s *Store) ReadHardwareIDs() ([]string, error) {
	data, err := s.options.FS.ReadFile(s.getPath(hardwareName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if ids, isKnown := strings.CutPrefix(string(data), hardwareHeader); isKnown {
		return strings.Fields(ids), err
	}
	return []string{"unreadable"}, err
}

// SaveHardwareIDs durably records the machine on which the store is in use.
func (s *Store) SaveHardwareIDs(ids []string) error {
	if err := s.beginOperation(); err != nil {
		return err
	}
	defer s.operations.Done()
	if err := s.options.FS.RemoveAll(s.getPath(temporaryHardwareName)); err != nil {
		return err
	}
	err := s.writeBulkFile(temporaryHardwareName, func(writer io.Writer) error {
		_, err := io.WriteString(writer, hardwareHeader+strings.Join(ids, "\n"))
		return err
	})
	if err != nil {
		return err
	}
	return s.publishFile(temporaryHardwareName, hardwareName)
}
