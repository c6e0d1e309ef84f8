package directory

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/peerpb"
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
	environment actor.Environment
	current     *meridianv1.Directory
	local       voterRotation
	remote      voterRotation
}

// voterRotation polls, in turn, the voters inside or outside the node's region.
type voterRotation struct {
	isLocal   bool
	polledAt  clock.Instant
	nextIndex uint64
}

// NewFollower returns a Follower that has no directory yet.
func NewFollower(environment actor.Environment) *Follower {
	return &Follower{environment: environment, local: voterRotation{isLocal: true}}
}

// Current returns the newest accepted directory, or nil before the first.
func (f *Follower) Current() *meridianv1.Directory { return f.current }

// Accept retains directory if its index exceeds the current one.
func (f *Follower) Accept(directory *meridianv1.Directory) (changed bool) {
	if directory.GetIndex() <= f.current.GetIndex() {
		return false
	}
	f.current = directory
	return true
}

// Tick sends the queries that are due.
func (f *Follower) Tick() {
	if f.current == nil {
		f.Refresh()
		return
	}
	f.pollVoter(&f.local, localPollInterval)
	f.pollVoter(&f.remote, remotePollInterval)
}

// Refresh queries a local and a remote voter now, at most once per
// minPollInterval. Call it on evidence that the directory is stale.
func (f *Follower) Refresh() {
	f.pollVoter(&f.local, minPollInterval)
	f.pollVoter(&f.remote, minPollInterval)
}

func (f *Follower) pollVoter(rotation *voterRotation, interval time.Duration) {
	now := f.environment.Now()
	if rotation.polledAt == 0 {
		// A random start spreads the nodes of a region over the voters.
		rotation.nextIndex = uint64(f.environment.Random().Uint32())
	} else if now.Sub(rotation.polledAt) < interval {
		return
	}
	rotation.polledAt = now
	region := f.environment.Node().Region
	voters := f.environment.Config().SelectNodes(func(node *config.Node) bool {
		return node.Voter && (node.Region == region) == rotation.isLocal
	})
	if len(voters) == 0 {
		return
	}
	f.environment.Send(&peerpb.Envelope{
		To:     voters[rotation.nextIndex%uint64(len(voters))],
		ToRole: meridianv1.Role_ROLE_VOTER,
		Body:   &peerpb.Envelope_DirectoryQuery{DirectoryQuery: &peerpb.DirectoryQuery{KnownIndex: f.current.GetIndex()}},
	})
	rotation.nextIndex++
}
