package vfs

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
)

// Operation is a kind of file system call.
type Operation string

// The operations that a FaultInjector can fail.
const (
	OperationCreate        Operation = "create"
	OperationOpen          Operation = "open"
	OperationRead          Operation = "read"
	OperationWrite         Operation = "write"
	OperationTruncate      Operation = "truncate"
	OperationSync          Operation = "sync"
	OperationRename        Operation = "rename"
	OperationRemove        Operation = "remove"
	OperationSyncDirectory Operation = "sync directory"
)

// FaultInjector runs before each operation, and fails it by returning an error
// such as syscall.ENOSPC or syscall.EIO. It may call Clone and Crash. For an open
// file, path is the one that it was opened with.
//
// A failed write stores the first half of its data. A failed file sync marks the
// dirty data clean without storing it, as Linux does. Other failed operations
// have no effect.
type FaultInjector func(operation Operation, path string) error

// SetFaultInjector replaces the injector. nil removes it. It survives Crash.
func (m *Memory) SetFaultInjector(injector FaultInjector) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.injector = injector
}

// FailOnce sets an injector that lets skipCount operations succeed and fails
// only the next one, with err.
func (m *Memory) FailOnce(skipCount int, err error) {
	var operationCount atomic.Int64
	m.SetFaultInjector(func(Operation, string) error {
		if operationCount.Add(1) == int64(skipCount)+1 {
			return err
		}
		return nil
	})
}

// CloseHandles simulates a process exit: it closes all files and releases all
// locks. Unsynced changes stay visible, and a later Crash can still drop them.
func (m *Memory) CloseHandles() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.epoch++
	clear(m.locked)
}

// Crash simulates a power loss. It closes all handles. Each file and directory
// then keeps none, all or a random subset of its unsynced changes, and a write
// may be torn at any byte. What remains is durable.
func (m *Memory) Crash(random *rand.Rand) {
	m.CloseHandles()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.markers = MemoryMarkers{}
	m.root.crashTree(random)
}

func (n *inode) crashTree(random *rand.Rand) {
	keepProbability := float64(random.IntN(3)) / 2
	shouldKeep := func() bool { return random.Float64() < keepProbability }
	if n.children == nil {
		n.crashFile(func(before, after int) int {
			switch isStarted, isFinished := shouldKeep(), shouldKeep(); {
			case !isStarted:
				return before
			case isFinished:
				return after
			}
			return before + int(random.Float64()*float64(after-before))
		})
		return
	}
	for _, change := range n.unsyncedChanges {
		if shouldKeep() {
			change.applyTo(n.durableChildren)
		}
	}
	n.children = n.durableChildren
	n.syncNames()
	for _, name := range slices.Sorted(maps.Keys(n.children)) {
		n.children[name].crashTree(random)
	}
}

// crashFile resolves unsynced changes. chooseProgress says how far each one got.
func (f *fileState) crashFile(chooseProgress func(before, after int) int) {
	size := chooseProgress(f.durable.size, f.visible.size)
	f.durable.setSize(max(f.durable.size, f.visible.size))
	for _, index := range f.dirtySectors {
		stored, written := f.durable.getSector(index), f.visible.getSector(index)
		copy(stored[:], written[:chooseProgress(0, sectorSize)])
		f.durable.setSector(index, stored)
	}
	f.durable.setSize(size)
	f.visible, f.dirtySectors = f.durable.clone(), nil
}

// Clone returns an independent copy, with the same unsynced changes and with no
// handles or injector. It copies pointers to sectors, not file data.
func (m *Memory) Clone() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return &Memory{root: m.root.cloneTree(map[*inode]*inode{}), salts: m.salts, locked: map[*inode]bool{}, markers: m.markers, HardwareIDs: m.HardwareIDs, BlockSize: m.BlockSize}
}

func (n *inode) cloneTree(clones map[*inode]*inode) *inode {
	if n == nil || clones[n] != nil {
		return clones[n]
	}
	clone := &inode{
		fileState:       fileState{n.visible.clone(), n.durable.clone(), slices.Clone(n.dirtySectors)},
		children:        maps.Clone(n.children),
		durableChildren: maps.Clone(n.durableChildren),
		unsyncedChanges: slices.Clone(n.unsyncedChanges),
	}
	clones[n] = clone
	for _, children := range []map[string]*inode{clone.children, clone.durableChildren} {
		for name, child := range children {
			children[name] = child.cloneTree(clones)
		}
	}
	for i, change := range clone.unsyncedChanges {
		clone.unsyncedChanges[i].target = change.target.cloneTree(clones)
	}
	return clone
}

// CorruptByte inverts one byte of a file, both on disk and in the page cache.
func (m *Memory) CorruptByte(path string, offset int) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	node, err := m.findInode(path, false)
	if err != nil {
		return fmt.Errorf("corrupt %s: %w", path, err)
	}
	if offset < 0 || offset >= node.visible.size {
		return fmt.Errorf("corrupt %s: offset %d is outside [0, %d)", path, offset, node.visible.size)
	}
	for _, version := range []*contents{&node.visible, &node.durable} {
		if offset < version.size {
			value := version.getSector(offset / sectorSize)
			value[offset%sectorSize] ^= 0xff
			version.setSector(offset/sectorSize, value)
		}
	}
	return nil
}
