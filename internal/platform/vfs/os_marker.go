package vfs

// A marker is a memory-mapped file in a memory file system, so Store needs no system
// call. The file has two slots, and then one byte that selects the valid slot, so a
// process that is killed in Store leaves the previous contents. Beside each file is
// a symbolic link to the directory that it describes, called MARKER.OWNER.directory.

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	markerLengthSize = 2
	markerSlotSize   = markerLengthSize + MaxMarkerSize
	markerFileSize   = 2*markerSlotSize + 1
	markerLinkSuffix = ".directory"
)

// unitMarkerParent is the RuntimeDirectory of the shipped systemd unit. A test replaces it.
var unitMarkerParent = "/run/meridian"

type osMarker struct {
	memory      []byte
	clockOffset time.Duration
}

func (osFS) OpenMarker(directory, owner, identity string) (Marker, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	bootID, err := readBootID()
	if err != nil {
		return nil, fmt.Errorf("read the kernel's boot ID: %w", err)
	}
	clockOffset, err := readClockOffset()
	if err != nil {
		return nil, fmt.Errorf("read the offset of the time namespace: %w", err)
	}
	// With the boot ID in its name, not even a file that survives a reboot is found again.
	markerName := hashName(fmt.Sprintf("%q %q %q", bootID, directory, identity))
	linkSuffix := "." + hashName(owner) + markerLinkSuffix
	// Nothing else removes the markers of a deleted cluster, an earlier identity or an earlier boot.
	// Another owner's path may belong to another mount namespace, so it says nothing here.
	markerDirectory, err := removeMarkers(func(linkName, described string) bool {
		if !strings.HasSuffix(linkName, linkSuffix) {
			return false
		}
		_, err := os.Stat(described)
		return errors.Is(err, os.ErrNotExist) || described == directory && linkName != markerName+linkSuffix
	})
	if err != nil {
		return nil, err
	}
	path := filepath.Join(markerDirectory, markerName)
	if err := os.Symlink(directory, path+linkSuffix); err != nil && !errors.Is(err, os.ErrExist) {
		return nil, err
	}
	return mapMarker(path, clockOffset)
}

func hashName(text string) string {
	digest := sha256.Sum256([]byte(text))
	return fmt.Sprintf("%x", digest[:16])
}

func mapMarker(path string, clockOffset time.Duration) (Marker, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err == nil && info.Size() != markerFileSize {
		// A store into a hole would raise SIGBUS once the file system is full.
		_, err = file.Write(make([]byte, markerFileSize))
	}
	if err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, markerFileSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, &os.PathError{Op: "mmap", Path: path, Err: err}
	}
	return &osMarker{memory, clockOffset}, nil
}

// prepareMarkerDirectory returns a directory that no other user can write to.
func prepareMarkerDirectory() (string, error) {
	// systemd sets this variable to the paths of a unit's RuntimeDirectory.
	parent, _, _ := strings.Cut(os.Getenv("RUNTIME_DIRECTORY"), ":")
	if parent == "" && checkMarkerDirectory(getMarkerDirectory(unitMarkerParent)) == nil {
		parent = unitMarkerParent // init runs outside the unit, and must see the markers of its servers.
	}
	path := getMarkerDirectory(cmp.Or(parent, defaultMarkerParent))
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return "", err
	}
	return path, checkMarkerDirectory(path)
}

func getMarkerDirectory(parent string) string {
	return filepath.Join(parent, fmt.Sprint("meridian-", os.Geteuid()))
}

func checkMarkerDirectory(path string) error {
	var info unix.Stat_t
	if err := unix.Lstat(path, &info); err != nil {
		return &os.PathError{Op: "lstat", Path: path, Err: err}
	}
	if info.Mode&unix.S_IFMT != unix.S_IFDIR || info.Mode&0o022 != 0 || int(info.Uid) != os.Geteuid() {
		return fmt.Errorf("%s (owner %d, mode %#o) must be a directory that only user %d can write to", path, info.Uid, info.Mode, os.Geteuid())
	}
	return nil
}

// removeMarkers removes each marker that isObsolete, given the name of its link and the directory that it describes.
func removeMarkers(isObsolete func(linkName, described string) bool) (markerDirectory string, err error) {
	if markerDirectory, err = prepareMarkerDirectory(); err != nil {
		return "", err
	}
	entries, err := os.ReadDir(markerDirectory)
	for _, entry := range entries {
		link := filepath.Join(markerDirectory, entry.Name())
		name, _, _ := strings.Cut(entry.Name(), ".")
		if described, linkErr := os.Readlink(link); linkErr == nil && isObsolete(entry.Name(), described) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(markerDirectory, name)), os.RemoveAll(link))
		}
	}
	return markerDirectory, err
}

// RemoveMarkers removes the markers that OS keeps for the directories below
// parentDirectory, which must be absolute, as a reboot would.
func RemoveMarkers(parentDirectory string) error {
	_, err := removeMarkers(func(_, described string) bool { return strings.HasPrefix(described, parentDirectory+"/") })
	return err
}

func (m *osMarker) getSlot(selector byte) []byte {
	return m.memory[int(selector%2)*markerSlotSize:][:markerSlotSize]
}

func (m *osMarker) Load() []byte {
	slot := m.getSlot(m.memory[markerFileSize-1])
	return bytes.Clone(slot[markerLengthSize:][:min(binary.LittleEndian.Uint16(slot), MaxMarkerSize)])
}

func (m *osMarker) Store(data []byte) {
	if len(data) > MaxMarkerSize {
		data = nil
	}
	selector := m.memory[markerFileSize-1] + 1
	slot := m.getSlot(selector)
	binary.LittleEndian.PutUint16(slot, uint16(copy(slot[markerLengthSize:], data)))
	m.memory[markerFileSize-1] = selector
}

func (m *osMarker) ClockOffset() time.Duration { return m.clockOffset }

func (m *osMarker) Close() (err error) {
	if m.memory != nil {
		err, m.memory = unix.Munmap(m.memory), nil
	}
	return err
}
