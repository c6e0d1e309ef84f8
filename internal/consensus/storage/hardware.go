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
)

// ReadHardwareIDs returns the argument of the last SaveHardwareIDs, or nil.
func (s *Store) ReadHardwareIDs() ([]string, error) {
	data, err := s.options.FS.ReadFile(s.getPath(hardwareName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return strings.Fields(string(data)), err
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
		_, err := io.WriteString(writer, strings.Join(ids, "\n"))
		return err
	})
	if err != nil {
		return err
	}
	return s.publishFile(temporaryHardwareName, hardwareName)
}
