package lockstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

const (
	fastLeaseMilliseconds = 3000
	overrunMilliseconds   = 6500
	// The takeover's table has this ID, and tokens above activatedTokenFloor.
	activatedTableID    = 1 << 20
	activatedTokenFloor = 1 << 50
)

var farRegion = protocol.GetRegionID("far")

// copyFixture is the owner of a fast namespace, its secondary, and the messages in transit between them.
type copyFixture struct {
	*fixture
	secondary      *fixture
	namespace      *meridianv1.Namespace
	directoryIndex uint64
	chunks         []*peerpb.CopyChunk
	replies        []*peerpb.CopyReply
	backgroundWork []func()
	// outputs has the owner's responses by request ID, and completedBatches the IDs of its complete batches.
	outputs          map[uint64]*meridianv1.Response
	completedBatches map[uint64]bool
	onResponse       func(*meridianv1.Response)
	onChange         func(*peerpb.LockChange)
	// ignoresVersions makes the owner that of release 0.7.0, which always sends whole queues.
	ignoresVersions bool
}

// newCopyFixture returns once the secondary has acknowledged an empty copy.
func newCopyFixture(t testing.TB) *copyFixture {
	return newCopyFixtureWithVersion(t, LatestVersion)
}

func newCopyFixtureWithVersion(t testing.TB, secondaryVersion uint32) *copyFixture {
	f := &copyFixture{
		fixture: newFixture(t), secondary: newFixture(t), directoryIndex: 1,
		outputs: map[uint64]*meridianv1.Response{}, completedBatches: map[uint64]bool{},
		onResponse: func(*meridianv1.Response) {}, onChange: func(*peerpb.LockChange) {},
		namespace: &meridianv1.Namespace{
			Name: testNamespace, Group: "owner", Policy: meridianv1.Policy_POLICY_FAST, Epoch: 1, TableId: 2, LeaseOverrunMs: overrunMilliseconds,
		},
	}
	f.context.Output, f.secondary.context.Output, f.gatewayRegion = f, secondaryOutput{f.secondary, f}, farRegion
	f.context.Term = 1
	f.secondary.setVersion(secondaryVersion)
	f.setFastLease(fastLeaseMilliseconds)
	f.secondary.setFastLease(fastLeaseMilliseconds)
	f.assignSecondary()
	f.synchronize()
	return f
}

func (f *fixture) setFastLease(milliseconds uint32) {
	f.context.LeaseMilliseconds[meridianv1.Policy_POLICY_FAST] = milliseconds
}

func (f *copyFixture) buildView(group string, namespace *meridianv1.Namespace) *statepb.Command {
	f.directoryIndex++
	return &statepb.Command{Kind: &statepb.Command_ApplyView{ApplyView: BuildView(&meridianv1.Directory{
		Index: f.directoryIndex, DurationMs: 15_000, FastDurationMs: 3500, LongestFastDurationMs: 3500, LongestDurationMs: 15_000,
		Groups:     []*meridianv1.Group{{Name: "owner", Region: "home"}, {Name: "secondary", Region: "near"}},
		Namespaces: []*meridianv1.Namespace{namespace},
	}, group)}}
}

// assignSecondary gives both groups a directory with the next secondary ID.
func (f *copyFixture) assignSecondary() {
	f.namespace.Secondary = &meridianv1.Secondary{Group: "secondary", Id: f.namespace.Secondary.GetId() + 1}
	f.secondary.apply(f.buildView("secondary", f.namespace))
	f.apply(f.buildView("owner", f.namespace))
}

func (f *copyFixture) buildTakeover(group string) *statepb.Command {
	return f.buildView(group, &meridianv1.Namespace{
		Name: testNamespace, Group: "secondary", Policy: meridianv1.Policy_POLICY_FAST, Epoch: 2, TableId: activatedTableID, Imported: true,
		ActivatedSecondaryId: f.namespace.Secondary.Id, TokenFloor: activatedTokenFloor, TokenLimit: 2 * activatedTokenFloor,
		ResidualValidity: &meridianv1.ResidualValidity{DurationMs: overrunMilliseconds},
	})
}

// takeOver returns the secondary once it has activated its copy.
func (f *copyFixture) takeOver() *fixture {
	f.secondary.apply(f.buildTakeover("secondary"))
	f.secondary.lastRequestID = f.lastRequestID
	return f.secondary
}

type secondaryOutput struct {
	*fixture
	owner *copyFixture
}

func (o secondaryOutput) SendCopyReply(_, _ string, reply *peerpb.CopyReply) {
	if o.owner.ignoresVersions {
		reply.Version = 0
	}
	o.owner.replies = append(o.owner.replies, reply)
}

func (f *copyFixture) SendResponse(route Route, response *meridianv1.Response) {
	if response.Id != 0 {
		require.Nil(f.t, f.outputs[response.Id])
		f.outputs[response.Id] = response.CloneVT()
	}
	f.onResponse(response)
	f.fixture.SendResponse(route, response)
}

func (f *copyFixture) SendChange(gateway GatewayID, change *peerpb.LockChange) {
	f.onChange(change)
	f.fixture.SendChange(gateway, change)
}

// CompleteBatch relies on each batch having the ID of its one request.
func (f *copyFixture) CompleteBatch(_ GatewayID, id uint64) { f.completedBatches[id] = true }

func (f *copyFixture) SendChunk(_ string, chunk *peerpb.CopyChunk) {
	f.chunks = append(f.chunks, chunk)
}

func (f *copyFixture) SendProbe(group string, probe *peerpb.CopyChunk, _ clock.Instant) bool {
	f.SendChunk(group, probe)
	return true
}

func (f *copyFixture) RunInBackground(work, done func()) {
	f.backgroundWork = append(f.backgroundWork, func() { work(); done() })
}

func (f *copyFixture) finishBackgroundWork() {
	for _, finish := range takeAll(&f.backgroundWork) {
		finish()
	}
}

func takeAll[T any](items *[]T) (taken []T) {
	taken, *items = *items, nil
	return taken
}

func (f *copyFixture) advanceCopies() {
	f.state.ScanCopies()
	f.state.AdvanceCopies(f.context, f)
}

func (f *copyFixture) deliverChunk(chunk *peerpb.CopyChunk) {
	f.secondary.apply(&statepb.Command{Kind: &statepb.Command_CopyChunk{CopyChunk: chunk}})
}

// exchangeMessages completes one round trip without loss.
func (f *copyFixture) exchangeMessages() {
	f.advanceCopies()
	f.finishBackgroundWork()
	f.advanceCopies()
	for _, chunk := range takeAll(&f.chunks) {
		f.deliverChunk(chunk)
	}
	for _, reply := range takeAll(&f.replies) {
		f.state.ReceiveCopyReply(f.context, f, reply)
	}
}

// synchronize returns once the secondary has acknowledged every change.
func (f *copyFixture) synchronize() {
	for range 20 {
		if f.exchangeMessages(); f.getTable().tracker.acknowledgedIndex == f.getTable().tracker.changedIndex {
			return
		}
		f.context.Now = f.context.Now.Add(copyProbeInterval + time.Millisecond)
	}
	require.Fail(f.t, "the stream makes no progress")
}

func (f *copyFixture) logAcknowledgements() {
	if command := f.state.BuildAcknowledgementCommand(); command != nil {
		f.apply(command)
	}
}

// replaceLeader makes next, which has applied the owner's log, the leader of a new term.
func (f *copyFixture) replaceLeader(next *State) {
	f.state.StopCopies()
	f.state, f.backgroundWork, next.context = next, nil, f.context
	f.context.Term++
	f.state.StartLeading(f.context.Now)
}

func (f *fixture) restoreSnapshot() *State {
	restored, err := Restore(encodeSnapshot(f.t, f.state), f.context.Now)
	require.NoError(f.t, err)
	return restored
}

// send returns the request's ID, under which f.outputs has the response once that is sent.
func (f *copyFixture) send(isRemote bool, request *meridianv1.Request) uint64 {
	if f.isRemote = isRemote; protocol.IsLogged(request.Operation) {
		f.write(request)
	} else {
		f.read(request)
	}
	return request.Id
}

// complete returns the response to request, after as many round trips to the secondary as that needs.
func (f *copyFixture) complete(isRemote bool, request *meridianv1.Request) *meridianv1.Response {
	id := f.send(isRemote, request)
	f.synchronize()
	return f.outputs[id]
}
