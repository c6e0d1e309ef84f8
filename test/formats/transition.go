// Package formats holds fixtures of the stored formats, which each release wrote
// with its own code. docs/contributing/format-fixtures.md says how to record them.
package formats

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// Transition is one log entry and the snapshots around it, as a release encoded them.
type Transition struct {
	Before, Entry, After []byte
	// Index is the entry's log index as a varint, and Backup is the backup file of After.
	// The regional tier has no backup, and up to release 0.6.0 no index.
	Index, Backup []byte
}

func (t *Transition) listFields() []*[]byte {
	return []*[]byte{&t.Before, &t.Index, &t.Entry, &t.After, &t.Backup}
}

// DecodeTransitions splits a recording, in which each field has a length prefix.
func DecodeTransitions(recording []byte) (transitions []*Transition, err error) {
	for len(recording) > 0 {
		transition := &Transition{}
		for _, field := range transition.listFields() {
			value, size := protowire.ConsumeBytes(recording)
			if size < 0 {
				return nil, fmt.Errorf("decode transition %d: %w", len(transitions), protowire.ParseError(size))
			}
			*field, recording = value, recording[size:]
		}
		transitions = append(transitions, transition)
	}
	return transitions, nil
}

// ReadFixture reads a file that WriteFixture wrote.
func ReadFixture(path string) ([]*Transition, error) {
	compressed, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		return nil, err
	}
	recording, err := io.ReadAll(reader)
	if err != nil {
		return nil, err
	}
	return DecodeTransitions(recording)
}

// ReadRecording returns the transitions that the hooks of record.sh wrote to path, smallest first.
func ReadRecording(path string) ([]*Transition, error) {
	recording, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	transitions, err := DecodeTransitions(recording)
	slices.SortStableFunc(transitions, func(a, b *Transition) int { return cmp.Compare(len(a.Entry)+len(a.After), len(b.Entry)+len(b.After)) })
	return transitions, err
}

// EncodeTransitions is the inverse of DecodeTransitions.
func EncodeTransitions(transitions ...*Transition) (recording []byte) {
	for _, transition := range transitions {
		for _, field := range transition.listFields() {
			recording = protowire.AppendBytes(recording, *field)
		}
	}
	return recording
}

// WriteFixture writes transitions as a compressed recording.
func WriteFixture(path string, transitions []*Transition) error {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write(EncodeTransitions(transitions...))
	if err := errors.Join(err, writer.Close()); err != nil {
		return err
	}
	return os.WriteFile(path, compressed.Bytes(), 0o600)
}
