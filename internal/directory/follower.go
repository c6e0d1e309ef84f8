package directory

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// Voters push each change, so polling only repairs lost messages.
const (
	localPollInterval  = 500 * time.Millisecond
	remotePollInterval = 2 * time.Second
	// minPollInterval applies before the first directory and to Refresh.
	minPollInterval = 100 * time.Millisecond
)

// Follower keeps a gateway's or replica's copy of the directory current. It
// runs on the thread of the actor that embeds it.
type Follower struct {
	environment  actor.Environment
	current      *meridianv1.Directory
	history      History
	local        sourceRotation
	remote       sourceRotation
	confirmation confirmationState
	endorsement  endorsementState
	// isGateway is false for a replica, which must follow a new log in order to report to it.
	isGateway bool
	// nextBroadcastAt is 0 before the first tick.
	nextBroadcastAt clock.Instant
	nextRepairAt    clock.Instant
}

// sourceRotation polls, in turn, the voters outside the node's region, or the voters
// and replicas inside it. So a node that restarts needs no voter while its
// neighbors have a directory.
type sourceRotation struct {
	isLocal   bool
	polledAt  clock.Instant
	nextIndex uint64
}

// NewFollower returns a Follower that has no directory yet.
func NewFollower(environment actor.Environment) *Follower {
	return &Follower{
		environment: environment, local: sourceRotation{isLocal: true},
		endorsement: endorsementState{answers: map[string]voterAnswer{}},
	}
}

// NewGatewayFollower is NewFollower for a gateway.
func NewGatewayFollower(environment actor.Environment) *Follower {
	follower := NewFollower(environment)
	follower.isGateway = true
	return follower
}

// Current returns the newest accepted directory, or nil before the first.
func (f *Follower) Current() *meridianv1.Directory { return f.current }

// Accept retains directory if it descends from the current one. If it is from another
// log or branch, the Follower asks the voters which of the two is current.
func (f *Follower) Accept(directory *meridianv1.Directory) (changed bool) {
	switch {
	case Includes(f.current, GetPosition(directory)):
	case Includes(directory, GetPosition(f.current)), f.isBetterFirstDirectory(directory):
		f.setCurrent(directory)
		return true
	case f.prefersEstablishedLog(directory, f.current):
		f.confirmation.confirmedAt = 0
		f.setCurrent(directory)
		return true
	default:
		f.RequestConfirmation()
	}
	return false
}

// AcceptDelta is Accept for the DirectoryDelta in envelope. If that is not for the current
// directory, the Follower asks the sender for one that is.
func (f *Follower) AcceptDelta(envelope *peerpb.Envelope) (changed bool) {
	delta, now := envelope.GetDirectoryDelta(), f.environment.Now()
	if Includes(f.current, GetPosition(delta.GetChanged())) {
		return false
	}
	if next := applyDelta(f.current, delta, true); next != nil {
		return f.Accept(next)
	}
	if now >= f.nextRepairAt {
		f.nextRepairAt = now.Add(minPollInterval)
		f.Query(envelope.From, envelope.FromRole, envelope.FromGroup)
	}
	return false
}

func (f *Follower) setCurrent(directory *meridianv1.Directory) {
	f.current = directory
	f.history.Record(directory)
}

// Tick sends the queries that are due.
func (f *Follower) Tick() {
	if f.current == nil {
		f.Refresh()
		f.queryRemoteReplicas()
		return
	}
	f.pollSource(&f.local, localPollInterval)
	f.pollSource(&f.remote, remotePollInterval)
}

// queryRemoteReplicas runs while there is no directory. If a whole region has
// restarted and reaches no voter, only other regions' replicas still have one.
func (f *Follower) queryRemoteReplicas() {
	now := f.environment.Now()
	if now < f.nextBroadcastAt {
		return
	}
	isFirstTick := f.nextBroadcastAt == 0
	f.nextBroadcastAt = now.Add(localPollInterval)
	for _, node := range f.environment.Config().Nodes {
		if !isFirstTick && node.IsReplica() && node.Region != f.environment.Node().Region {
			f.Query(node.Name, meridianv1.Role_ROLE_REPLICA, node.ListGroups()[0])
		}
	}
}

// Refresh queries a local and a remote source now, at most once per
// minPollInterval. Call it on evidence that the directory is stale.
func (f *Follower) Refresh() {
	f.pollSource(&f.local, minPollInterval)
	f.pollSource(&f.remote, minPollInterval)
}

func (f *Follower) pollSource(rotation *sourceRotation, interval time.Duration) {
	now := f.environment.Now()
	if rotation.polledAt == 0 {
		// A random start spreads the nodes of a region over the voters.
		rotation.nextIndex = uint64(f.environment.Random().Uint32())
	} else if now.Sub(rotation.polledAt) < interval {
		return
	}
	rotation.polledAt = now
	type source struct {
		node  string
		role  meridianv1.Role
		group string
	}
	var sources []source
	for _, node := range f.environment.Config().Nodes {
		isLocal := node.Region == f.environment.Node().Region
		if node.Voter && isLocal == rotation.isLocal {
			sources = append(sources, source{node.Name, meridianv1.Role_ROLE_VOTER, ""})
		}
		if node.IsReplica() && isLocal && rotation.isLocal {
			sources = append(sources, source{node.Name, meridianv1.Role_ROLE_REPLICA, actor.AllGroups})
		}
	}
	if len(sources) > 0 {
		next := sources[rotation.nextIndex%uint64(len(sources))]
		f.Query(next.node, next.role, next.group)
		rotation.nextIndex++
	}
}

// Query asks one voter or replica for its directory, if that is newer.
func (f *Follower) Query(node string, role meridianv1.Role, group string) {
	f.environment.Send(&peerpb.Envelope{To: node, ToRole: role, ToGroup: group, Body: &peerpb.Envelope_DirectoryQuery{DirectoryQuery: f.newQuery()}})
}

// AnswerQuery sends the current directory if the DirectoryQuery in envelope knows an older one.
func (f *Follower) AnswerQuery(envelope *peerpb.Envelope) {
	if IsUnknownTo(f.current, envelope.GetDirectoryQuery()) {
		f.history.SendAnswer(f.environment, envelope, f.current)
	}
}
