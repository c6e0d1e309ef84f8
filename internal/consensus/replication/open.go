package replication

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cinderholt/meridian/internal/consensus/raftadapter"
	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/consensus/recovery"
	"github.com/cinderholt/meridian/internal/consensus/storage"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// ErrInitialized reports that Initialize found a member's data in the directory.
var ErrInitialized = errors.New("already initialized")

// Initialize creates the store of a founding member. Every founder must pass the
// same nodes, in any order, and the same state.
func Initialize(fs vfs.FS, directory string, identity storage.Identity, nodes []string, state []byte) (err error) {
	store, err := openEmptyStore(fs, directory, identity)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()

	hardState := storage.HardState{Term: 1, Commit: foundingIndex}
	membership := &peerpb.Membership{Index: foundingIndex, Nodes: slices.Sorted(slices.Values(nodes))}
	for i, node := range membership.Nodes {
		id := uint64(i + 1)
		membership.Members = append(membership.Members, &peerpb.Member{Id: id, Node: node})
		if node == identity.Node {
			hardState.MemberID = id
		}
	}
	membership.FoundingHash = computeFoundingHash(membership, state)
	data := append(encodeSnapshotHeader(membership), state...)
	return store.InstallSnapshot(hardState, raftlog.Position{Term: 1, Index: foundingIndex}, data)
}

// Open loads a member and starts its recovery. A member whose store is empty or
// corrupt rejoins its group by itself.
func Open(options Options) (*Member, error) {
	options.Tuning = options.Tuning.applyDefaults()
	environment := options.Environment
	startedAt := environment.Now()
	storeOptions := options.buildStoreOptions()
	store, recovered, err := storage.Open(storeOptions)
	if errors.Is(err, storage.ErrCorrupt) {
		environment.Logger().Error("moving a corrupt store aside to recover from the other members", "error", err)
		if err = storage.Quarantine(storeOptions); err == nil {
			store, recovered, err = storage.Open(storeOptions)
		}
	}
	if err != nil {
		return nil, err
	}

	m := &Member{options: options, environment: environment, store: store, peers: map[uint64]*peer{}}
	m.conflicts = foundingConflicts{map[string]clock.Instant{}, map[string]clock.Instant{}}
	m.node = raftadapter.New(raftadapter.Options{
		Host: raftHost{m}, Environment: environment, ElectionTimeout: options.ElectionTimeout, CampaignsLast: options.CampaignsLast,
		PausesWhenUnanswered: options.PausesWhenUnanswered,
	}, recovered.HardState)
	if recovered.Snapshot.Index > 0 {
		if err := m.loadSnapshot(recovered.Snapshot, recovered.SnapshotData); err != nil {
			return nil, errors.Join(fmt.Errorf("%s: %w", options.Directory, err), store.Close())
		}
	}
	m.node.LoadEntries(recovered, store.ReadUnloadedEntries)
	m.writer.durable = m.node.LastPosition()
	m.openTokenMarker(storeOptions.Identity)
	marker := m.openMarker(storeOptions.Identity)
	hasReachedMarker := marker.Incarnation != 0
	marker = m.eraseExpiredMarker(marker, startedAt)
	if err := m.loadHardwareIDs(hasReachedMarker, marker.Incarnation != 0); err != nil {
		return nil, errors.Join(err, m.Close())
	}
	m.loadMachineIDs()
	m.startRecovery(marker)
	m.resumeCatchUp()
	m.node.Restart()
	return m, nil
}

func (o Options) buildStoreOptions() storage.Options {
	return storage.Options{
		FS:            o.FS,
		Directory:     o.Directory,
		SegmentSize:   o.Tuning.SegmentSize,
		MaxLoadedSize: maxRetentionFactor / 2 * o.Tuning.RetainedLogSize,
		Identity: storage.Identity{
			Cluster:    o.Environment.Config().Cluster,
			Generation: o.Environment.Config().Generation,
			Group:      o.Group,
			Node:       o.Environment.Node().Name,
		},
	}
}

func (m *Member) startRecovery(marker recovery.Marker) {
	if marker.Incarnation == 0 {
		m.suspectClone() // Guard VOTER_CLONE
	}
	m.recovery = recovery.New(recovery.Options{
		Node: m.environment.Node().Name, Random: m.environment.Random(), Marker: marker, ListConfiguredNodes: m.listConfiguredNodes,
		ElectionTimeout: m.options.ElectionTimeout, QueryInterval: m.node.HeartbeatInterval(),
	})
}

// discardStore moves the store aside, so that the member rejoins as if its disk were empty.
// Recovery repeats the action until no disk work is pending.
func (m *Member) discardStore() {
	if m.pendingDiskWorkCount > 0 || m.hasFailed {
		return
	}
	m.counters.diskRollbacks++
	m.environment.Logger().Error("moving a store from an abandoned timeline or initialization aside to recover from the other members", "term", m.Term())
	if err := m.replaceStore(); err != nil {
		m.fail(fmt.Errorf("replace the store %s: %w", m.options.Directory, err))
	}
}

// replaceStore leaves the state machine as it is until the leader's snapshot arrives.
func (m *Member) replaceStore() error {
	m.marker.recordRecovery(recovery.Marker{})
	m.node.Clear()
	m.marker.recordSync(m.node.HardState(), m.node.LastPosition(), 0)
	m.setMembership(m.Membership())
	m.writer, m.snapshots, m.sender, m.receiver = writerState{}, snapshotState{}, snapshotSender{}, snapshotReceiver{}
	clear(m.peers)
	m.hardware.storedIDs = nil // The next tick saves them again.
	m.startRecovery(recovery.Marker{})

	if err := m.store.Close(); err != nil {
		return err
	}
	if err := storage.Quarantine(m.options.buildStoreOptions()); err != nil {
		return err
	}
	store, _, err := storage.Open(m.options.buildStoreOptions())
	if err == nil {
		m.store = store
	}
	return err
}
