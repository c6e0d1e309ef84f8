package history

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
)

// A history file has one JSON object per line: the header, the records in any
// order, and the trailer. Without the trailer, acquisitions may be missing, and
// reads of their grants would look like violations.
const (
	fileHeader  = `{"meridian_history_version":1}` + "\n"
	fileTrailer = `{"complete":true}` + "\n"
)

// Writer writes a history file. It is safe for concurrent use.
type Writer struct {
	mutex   sync.Mutex
	file    *os.File
	buffer  *bufio.Writer
	counts  map[string]int
	callers map[string]bool
}

// CreateFile starts a history file at path, in place of an existing one.
func CreateFile(path string) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	w := &Writer{file: file, buffer: bufio.NewWriter(file), counts: map[string]int{}, callers: map[string]bool{}}
	w.writeText(fileHeader)
	return w, nil
}

// WriteRecord appends record. Close reports a failed write.
func (w *Writer) WriteRecord(record *Record) {
	w.writeText(record.String() + "\n")
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.counts[getCountName(record)]++
	if record.Caller != "" {
		w.callers[record.Caller] = true
	}
}

// CountRecords returns the counts of the records so far, named as in Report.Counts, and their callers.
func (w *Writer) CountRecords() (counts map[string]int, callers []string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return maps.Clone(w.counts), slices.Collect(maps.Keys(w.callers))
}

// Close completes the file.
func (w *Writer) Close() error {
	w.writeText(fileTrailer)
	return errors.Join(w.buffer.Flush(), w.file.Close())
}

func (w *Writer) writeText(text string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_, _ = w.buffer.WriteString(text) // Flush returns the first error.
}

// readFile returns the records of the complete history file at path.
func readFile(path string) ([]*Record, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	data, hasHeader := bytes.CutPrefix(data, []byte(fileHeader))
	if !hasHeader {
		return nil, fmt.Errorf("%s is not a history file: it must start with %q", path, fileHeader)
	}
	data, hasTrailer := bytes.CutSuffix(data, []byte(fileTrailer))
	if !hasTrailer {
		return nil, fmt.Errorf("history file %s is incomplete: its workload is still running or was killed", path)
	}
	var records []*Record
	for line := range bytes.Lines(data) {
		record := new(Record)
		if err := json.Unmarshal(line, record); err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, len(records)+2, err)
		}
		records = append(records, record)
	}
	return records, nil
}
