package storage

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

var seedCount = flag.Uint64("seeds", 40, "number of seeds for TestCrashAtEveryOperation")

// crashTest runs random calls against a store and against a model of it.
type crashTest struct {
	*testing.T
	random  *rand.Rand
	memory  *vfs.Memory
	options Options
	store   *Store
	// allowed are the states that recovery may return. There are several while a
	// call is running or its outcome is unknown. The last has the newest snapshot.
	allowed []Recovered
	// isInBackground is true while an Append may interleave with the running call.
	isInBackground bool
	hasFailed      bool
}

// Before every file system operation, including those of recovery, a clone of the
// disk loses power and must recover an allowed state. Operations also fail, the
// process restarts with its page cache, and appends interleave with background work.
func TestCrashAtEveryOperation(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			test := &crashTest{T: t, random: rand.New(rand.NewPCG(seed, 0)), allowed: []Recovered{{}}}
			test.memory, test.options = newMemoryOptions()
			test.memory.BlockSize = []int{1, 512, vfs.MaxBlockSize}[seed%3]
			test.memory.SetFaultInjector(test.interceptOperation)
			test.restartStore()
			for range 150 {
				test.runStep()
			}
		})
	}
}

func (c *crashTest) interceptOperation(vfs.Operation, string) error {
	if c.isInBackground && !c.hasFailed && c.random.IntN(4) == 0 {
		c.isInBackground = false
		c.appendEntries()
		c.isInBackground = true
	}
	image, options := c.memory.Clone(), c.options
	image.Crash(c.random)
	options.FS = image
	_, recovered, err := Open(options)
	require.NoError(c, err)
	c.findAllowedStates(recovered)
	if c.random.IntN(25) == 0 {
		return syscall.EIO
	}
	return nil
}

// findAllowedStates returns the allowed states that recover as recovered.
func (c *crashTest) findAllowedStates(recovered Recovered) (matches []Recovered) {
	for _, state := range c.allowed {
		expected := state
		expected.HardState.Commit = max(min(state.HardState.Commit, state.getLastIndex()), state.Snapshot.Index)
		expected.Entries = append([]*peerpb.RaftEntry(nil), state.Entries...)
		if reflect.DeepEqual(expected, recovered) {
			matches = append(matches, state)
		}
	}
	require.NotEmpty(c, matches, "recovered %v, expected one of %v", recovered, c.allowed)
	return matches
}

func (c *crashTest) restartStore() {
	for {
		if c.memory.CloseHandles(); c.random.IntN(2) == 0 {
			c.memory.Crash(c.random)
		}
		store, recovered, err := Open(c.options)
		if err == nil {
			c.store, c.allowed, c.hasFailed = store, c.findAllowedStates(recovered), false
			return
		}
		require.ErrorIs(c, err, syscall.EIO)
		require.NotErrorIs(c, err, ErrCorrupt)
	}
}

func (c *crashTest) runStep() {
	switch choice := c.random.IntN(20); {
	case choice == 0 || c.hasFailed:
		c.restartStore()
	case choice == 1:
		installed := Recovered{c.generateHardState(), raftlog.NewPosition(c.random.Uint64(), uint64(c.getNewestState().Snapshot.Index)+c.random.Uint64N(9)), c.generateData(), nil, nil}
		c.runAtomicCall(func(state *Recovered) { *state = installed }, func() error {
			return c.store.InstallSnapshot(installed.HardState, installed.Snapshot, installed.SnapshotData)
		})
	case choice < 4:
		c.saveSnapshot()
	case choice < 8:
		c.runInBackground(c.store.PrepareSpareSegment)
	default:
		c.appendEntries()
	}
}

func (c *crashTest) getNewestState() *Recovered { return &c.allowed[len(c.allowed)-1] }

func (c *crashTest) generateHardState() HardState {
	commit := raftlog.Index(c.random.Uint64N(uint64(c.getNewestState().getLastIndex()) + 5))
	return HardState{c.random.Uint64(), raftlog.Term(c.random.Uint64()), c.random.Uint64(), commit}
}

// generateData sometimes exceeds the segment size.
func (c *crashTest) generateData() []byte {
	data := make([]byte, 1+c.random.IntN(1<<c.random.IntN(12)))
	for i := range data {
		data[i] = byte(c.random.Uint32())
	}
	return data
}

// allowChange adds the result of change on each allowed state.
func (c *crashTest) allowChange(change func(*Recovered)) {
	for _, state := range c.allowed {
		change(&state)
		c.allowed = append(c.allowed, state)
	}
}

func (c *crashTest) runAtomicCall(change func(*Recovered), call func() error) {
	previousCount := len(c.allowed)
	c.allowChange(change)
	if err := call(); err != nil {
		require.ErrorIs(c, err, syscall.EIO)
		require.ErrorContains(c, c.store.Append(HardState{}, nil), "must be reopened")
		c.hasFailed = true
		return
	}
	c.allowed = c.allowed[previousCount:]
}

func (c *crashTest) runInBackground(call func() error) (succeeded bool) {
	c.isInBackground = true
	err := call()
	c.isInBackground = false
	if err != nil {
		require.ErrorIs(c, err, syscall.EIO)
	}
	return err == nil
}

func (c *crashTest) appendEntries() {
	hardState, index := c.generateHardState(), uint64(c.getNewestState().getLastIndex())
	entries := make([]*peerpb.RaftEntry, c.random.IntN(4))
	for i := range entries {
		if index++; c.random.IntN(8) == 0 {
			index -= c.random.Uint64N(index - uint64(c.getNewestState().Snapshot.Index))
		}
		entries[i] = &peerpb.RaftEntry{Term: c.random.Uint64(), Index: index, Type: int32(c.random.Uint32())}
		if c.random.IntN(8) != 0 {
			entries[i].Data = c.generateData()
		}
	}
	c.runAtomicCall(func(state *Recovered) {
		state.HardState = hardState
		for _, entry := range entries {
			kept := slices.DeleteFunc(slices.Clone(state.Entries), func(old *peerpb.RaftEntry) bool { return old.Index >= entry.Index })
			state.Entries = slices.Insert(kept, len(kept), entry)
		}
	}, func() error { return c.store.Append(hardState, entries) })
}

func (c *crashTest) saveSnapshot() {
	entries := c.getNewestState().Entries
	if len(entries) == 0 {
		return
	}
	entry := entries[c.random.IntN(len(entries))]
	position, data := raftlog.NewPosition(entry.Term, entry.Index), c.generateData()
	c.allowChange(func(state *Recovered) {
		*state = Recovered{state.HardState, position, data, state.Entries[position.Index-state.Snapshot.Index:], nil}
	})
	if c.runInBackground(func() error { _, err := c.store.SaveSnapshot(position, writeBytes(data)); return err }) {
		c.allowed = slices.DeleteFunc(c.allowed, func(state Recovered) bool { return state.Snapshot != position })
	}
}
