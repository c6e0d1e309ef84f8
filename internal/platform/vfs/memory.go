package vfs

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// Memory is a deterministic in-memory FS that tracks what is durable. Relative
// paths start at the root.
type Memory struct {
	// HardwareIDs is the result of ListHardwareIDs. A clone keeps it.
	HardwareIDs []string
	// BlockSize is that of every file, and must not change while one is open. A clone keeps it.
	BlockSize int

	mutex    sync.Mutex
	root     *inode
	salts    rand.PCG
	injector FaultInjector
	locked   map[*inode]bool
	markers  MemoryMarkers
	// epoch counts simulated process exits. Handles of earlier epochs are closed.
	epoch int
}

// inode is a directory if children is not nil, and otherwise a file.
type inode struct {
	fileState
	children        map[string]*inode
	durableChildren map[string]*inode
	unsyncedChanges []nameChange
}

// nameChange is an atomic change to a directory. Either name may be empty.
type nameChange struct {
	removedName, addedName string
	target                 *inode
}

func (c nameChange) applyTo(children map[string]*inode) {
	delete(children, c.removedName)
	if c.addedName != "" {
		children[c.addedName] = c.target
	}
}

func (n *inode) changeName(change nameChange) {
	change.applyTo(n.children)
	n.unsyncedChanges = append(n.unsyncedChanges, change)
}

func (n *inode) syncNames() {
	n.durableChildren, n.unsyncedChanges = maps.Clone(n.children), nil
}

func newDirectory() *inode {
	return &inode{children: map[string]*inode{}, durableChildren: map[string]*inode{}}
}

// NewMemory returns an empty file system.
func NewMemory() *Memory {
	return &Memory{root: newDirectory(), locked: map[*inode]bool{}, markers: MemoryMarkers{}, HardwareIDs: []string{"memory"}, BlockSize: sectorSize}
}

func splitPath(path string) []string {
	return strings.FieldsFunc(filepath.Clean("/"+path), func(r rune) bool { return r == '/' })
}

func (m *Memory) findInode(path string, isDirectory bool) (*inode, error) {
	node := m.root
	for _, name := range splitPath(path) {
		if node = node.children[name]; node == nil {
			return nil, fs.ErrNotExist
		}
	}
	switch {
	case isDirectory && node.children == nil:
		return nil, syscall.ENOTDIR
	case !isDirectory && node.children != nil:
		return nil, syscall.EISDIR
	}
	return node, nil
}

// runOperation calls action under the mutex, with the injected fault or nil.
func (m *Memory) runOperation(operation Operation, path string, action func(fault error) error) error {
	m.mutex.Lock()
	injector := m.injector
	m.mutex.Unlock()
	var fault error
	if injector != nil {
		fault = injector(operation, path)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := action(fault); err != nil {
		return &fs.PathError{Op: string(operation), Path: path, Err: err}
	}
	return nil
}

// runOnPath calls action on the inode at path, unless a fault is injected.
func (m *Memory) runOnPath(operation Operation, path string, isDirectory bool, action func(*inode) error) error {
	return m.runOperation(operation, path, func(fault error) error {
		if fault != nil {
			return fault
		}
		node, err := m.findInode(path, isDirectory)
		if err != nil {
			return err
		}
		return action(node)
	})
}

// runInParent calls action on the directory of path, unless a fault is injected.
func (m *Memory) runInParent(operation Operation, path string, action func(parent *inode, name string) error) error {
	directory, name := filepath.Split(filepath.Clean(path))
	return m.runOperation(operation, path, func(fault error) error {
		parent, err := m.findInode(directory, true)
		if err = cmp.Or(fault, err); err != nil {
			return err
		}
		return action(parent, name)
	})
}

// Create implements FS.
func (m *Memory) Create(path string) (file File, err error) {
	err = m.runInParent(OperationCreate, path, func(parent *inode, name string) error {
		if parent.children[name] != nil {
			return fs.ErrExist
		}
		node := &inode{}
		parent.changeName(nameChange{addedName: name, target: node})
		file = m.newHandle(node, path)
		return nil
	})
	return file, err
}

// Open implements FS.
func (m *Memory) Open(path string) (file File, err error) {
	err = m.runOnPath(OperationOpen, path, false, func(node *inode) error {
		file = m.newHandle(node, path)
		return nil
	})
	return file, err
}

// ReadFile implements FS.
func (m *Memory) ReadFile(path string) (data []byte, err error) {
	err = m.runOnPath(OperationRead, path, false, func(node *inode) error {
		data = node.visible.readAll()
		return nil
	})
	return data, err
}

// Rename implements FS.
func (m *Memory) Rename(oldPath, newPath string) error {
	newDirectory, newName := filepath.Split(filepath.Clean(newPath))
	return m.runInParent(OperationRename, oldPath, func(parent *inode, name string) error {
		if newParent, _ := m.findInode(newDirectory, true); newParent != parent {
			return syscall.EXDEV
		}
		if parent.children[name] == nil {
			return fs.ErrNotExist
		}
		if replaced := parent.children[newName]; replaced != nil && replaced.children != nil {
			return fs.ErrExist
		}
		parent.changeName(nameChange{removedName: name, addedName: newName, target: parent.children[name]})
		return nil
	})
}

// RemoveAll implements FS.
func (m *Memory) RemoveAll(path string) error {
	err := m.runInParent(OperationRemove, path, func(parent *inode, name string) error {
		if parent.children[name] != nil {
			parent.changeName(nameChange{removedName: name})
		}
		return nil
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// CreateDirectory implements FS.
func (m *Memory) CreateDirectory(path string) error {
	return m.runOperation(OperationCreate, path, func(fault error) error {
		if fault != nil {
			return fault
		}
		node := m.root
		for _, name := range splitPath(path) {
			if node.children[name] == nil {
				node.children[name] = newDirectory()
				node.syncNames()
			}
			if node = node.children[name]; node.children == nil {
				return syscall.ENOTDIR
			}
		}
		return nil
	})
}

// ListDirectory implements FS.
func (m *Memory) ListDirectory(path string) (names []string, err error) {
	err = m.runOnPath(OperationRead, path, true, func(node *inode) error {
		names = slices.Sorted(maps.Keys(node.children))
		return nil
	})
	return names, err
}

// SyncDirectory implements FS.
func (m *Memory) SyncDirectory(path string) error {
	return m.runOnPath(OperationSyncDirectory, path, true, func(node *inode) error {
		node.syncNames()
		return nil
	})
}

// LockDirectory implements FS.
func (m *Memory) LockDirectory(path string) (lock io.Closer, err error) {
	err = m.runOnPath(OperationOpen, path, true, func(node *inode) error {
		if m.locked[node] {
			return ErrLocked
		}
		m.locked[node] = true
		lock = m.newHandle(node, path)
		return nil
	})
	return lock, err
}

// GenerateSalt implements FS with a fixed pseudorandom sequence.
func (m *Memory) GenerateSalt() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.salts.Uint64()
}

// ListHardwareIDs implements FS.
func (m *Memory) ListHardwareIDs() []string { return m.HardwareIDs }

// ListUniqueHardwareIDs implements FS.
func (m *Memory) ListUniqueHardwareIDs() []string { return m.HardwareIDs }
