package vfs

import (
	"bytes"
	"time"
)

// MemoryMarkers holds the markers of one boot of a simulated machine.
type MemoryMarkers map[string]*MemoryMarker

// MemoryMarker is a Marker in the memory of this process.
type MemoryMarker struct {
	data []byte
	// Offset is the result of ClockOffset.
	Offset time.Duration
}

// ClockOffset implements Marker.
func (m *MemoryMarker) ClockOffset() time.Duration { return m.Offset }

// Load implements Marker.
func (m *MemoryMarker) Load() []byte { return bytes.Clone(m.data) }

// Store implements Marker.
func (m *MemoryMarker) Store(data []byte) { m.data = append(m.data[:0], data...) }

// Close implements Marker.
func (*MemoryMarker) Close() error { return nil }

// SetMarkers attaches the file system to the machine that has markers. A clone
// stays on its machine, and Crash starts a new boot.
func (m *Memory) SetMarkers(markers MemoryMarkers) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.markers = markers
}

// OpenMarker implements FS. A marker that was opened earlier no longer has any effect.
func (m *Memory) OpenMarker(directory, _, identity string) (Marker, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	key, marker := directory+"\x00"+identity, &MemoryMarker{}
	if previous := m.markers[key]; previous != nil {
		marker.Store(previous.data)
		marker.Offset = previous.Offset
	}
	m.markers[key] = marker
	return marker, nil
}

func nameMemoryStartMarker(directory, identity string) string {
	return "start\x00" + directory + "\x00" + identity
}

// CreateStartMarker implements FS.
func (m *Memory) CreateStartMarker(directory, identity string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.markers[nameMemoryStartMarker(directory, identity)] = &MemoryMarker{}
	return nil
}

// ConsumeStartMarker implements FS.
func (m *Memory) ConsumeStartMarker(directory, identity string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	key := nameMemoryStartMarker(directory, identity)
	_, isFound := m.markers[key]
	delete(m.markers, key)
	return isFound
}
