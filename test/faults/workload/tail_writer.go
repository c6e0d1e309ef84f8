package workload

import (
	"bytes"
	"io"
	"sync"
)

// maxTailSize fits a JVM's crash summary. It is small because every failed call's record can have the tail.
const maxTailSize = 2048

// tailWriter passes concurrent writes to destination, and keeps the last maxTailSize bytes.
type tailWriter struct {
	mutex       sync.Mutex
	destination io.Writer
	tail        []byte
}

func (w *tailWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.tail = append(w.tail, data...)
	w.tail = w.tail[max(len(w.tail)-maxTailSize, 0):]
	return w.destination.Write(data)
}

func (w *tailWriter) getTail() string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return string(bytes.TrimSpace(w.tail))
}
