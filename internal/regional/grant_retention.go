package regional

// A deletion is permanent, so it rests on no single clock, and on no settings that may be outdated. Each round measures the
// time with the clocks of several nodes, and then has the global group confirm the directory whose settings apply.

import (
	"slices"
	"strconv"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

const (
	// retentionInterval is the time between the starts of two rounds.
	retentionInterval = 10 * time.Second
	// confirmationRetryDuration is for how long a round repeats its query to the voters.
	confirmationRetryDuration = time.Second
	// clockReadingLifetime is how long a reading counts, unless a later one of that clock replaces it.
	clockReadingLifetime = 10 * time.Minute
	// sqliteHistoryVersion is the first global format version that no release with history format 1 reads.
	sqliteHistoryVersion = 6
)

// clockReadings has the latest reading of each wall clock, by node.
type clockReadings map[string]clockReading

type clockReading struct {
	wallTime int64
	readAt   clock.Instant
}

// getMedians returns the lower and the upper median of the wall clocks at instant, or zeros with fewer than two readings.
func (c clockReadings) getMedians(instant clock.Instant) (lower, upper int64) {
	var times []int64
	for _, reading := range c {
		if age := instant.Sub(reading.readAt); age < clockReadingLifetime {
			times = append(times, reading.wallTime+age.Microseconds())
		}
	}
	if slices.Sort(times); len(times) < 2 { // Guard HISTORY_SECOND_CLOCK.
		return 0, 0
	}
	return times[(len(times)-1)/2], times[len(times)/2]
}

// retentionRounds is the replica's progress toward the next deletion.
type retentionRounds struct {
	readings  clockReadings
	count     int
	startedAt clock.Instant
	isPending bool
}

// advanceRetention returns the limits of a round that has just finished, or nil.
func (r *Replica) advanceRetention(now clock.Instant) *grantlog.Limits {
	rounds := &r.grants.retention
	if rounds.count == 0 || now.Sub(rounds.startedAt) >= retentionInterval {
		rounds.count, rounds.startedAt, rounds.isPending = rounds.count+1, now, true
		r.readClocks(now)
	}
	if !rounds.isPending {
		return nil
	}
	if !r.directory.IsConfirmedSince(rounds.startedAt) { // Guard HISTORY_CONFIRMED_LIMITS.
		if now.Sub(rounds.startedAt) < confirmationRetryDuration {
			r.directory.RequestConfirmation()
		}
		return nil
	}
	current := r.directory.Current()
	// Without a second clock the time is 0, and only the sizes are enforced. The round waits for one while it may yet arrive.
	wallTime, _ := rounds.readings.getMedians(rounds.startedAt)
	if rounds.isPending = wallTime == 0 && now.Sub(rounds.startedAt) < confirmationRetryDuration; rounds.isPending {
		return nil
	}
	return &grantlog.Limits{
		Time: wallTime, IsUpgradeFinished: current.Version >= sqliteHistoryVersion,
		FindSettings: func(id grantlog.HistoryID) *meridianv1.HistorySettings {
			return findHistoryNamespace(current, id).GetHistory()
		},
	}
}

// findHistoryNamespace returns nil unless current has the history id.
func findHistoryNamespace(current *meridianv1.Directory, id grantlog.HistoryID) *meridianv1.Namespace {
	if namespace := directory.FindNamespace(current, id.Namespace); grantlog.NewHistoryID(id.Namespace, namespace.GetHistory()) == id {
		return namespace
	}
	return nil
}

// readClocks asks the other replicas of the group or, if there are fewer than two, those of the cluster.
// The only replica of a cluster uses the readings of its own clock in the last clockReadingLifetime instead.
func (r *Replica) readClocks(now clock.Instant) {
	rounds, source := &r.grants.retention, r.environment.Node().Name
	peers := slices.DeleteFunc(r.listOtherReplicas(), func(peer replicaAddress) bool { return peer.node == source })
	if inGroup := slices.DeleteFunc(slices.Clone(peers), func(peer replicaAddress) bool { return peer.group != r.group }); len(inGroup) >= 2 {
		peers = inGroup
	}
	for _, peer := range peers {
		r.sendToReplica(peer, &peerpb.Envelope{Body: &peerpb.Envelope_WallClockProbe{WallClockProbe: &peerpb.WallClockProbe{}}})
	}
	if len(peers) == 0 {
		if r.state.Group() == nil { // The replica does not know its peers yet.
			return
		}
		source += "/" + strconv.Itoa(rounds.count%int(clockReadingLifetime/retentionInterval))
	}
	rounds.readings[source] = clockReading{r.grants.readWallClock().UnixMicro(), now}
}

func (r *Replica) receiveWallClockProbe(envelope *peerpb.Envelope, probe *peerpb.WallClockProbe) {
	switch g := &r.grants; {
	case g.archive == nil:
	case probe.WallTimeUs != 0:
		g.retention.readings[envelope.From] = clockReading{probe.WallTimeUs, r.environment.Now()}
	default:
		reply := &peerpb.WallClockProbe{WallTimeUs: g.readWallClock().UnixMicro()}
		r.sendToReplica(r.getSenderAddress(envelope), &peerpb.Envelope{Body: &peerpb.Envelope_WallClockProbe{WallClockProbe: reply}})
	}
}

// estimateWallTime returns the present time in microseconds. One clock that is behind does not lower it.
func (g *grantHistory) estimateWallTime(now clock.Instant) int64 {
	if _, upper := g.retention.readings.getMedians(now); upper != 0 {
		return upper
	}
	return g.readWallClock().UnixMicro()
}
