package global

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/global/delegation"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	wallClockQueryInterval = 2 * time.Second
	// maxWallClockAge counts from the query, so it also bounds the delay of a reply.
	maxWallClockAge = 8 * time.Second
	// maxMedianUncertainty allows for maxWallClockAge, and for errors of 15 s and more in both directions.
	maxMedianUncertainty = 50 * time.Second
)

// wallClocks is a leader's sample of the voters' wall clocks. They only select token
// ranges, and no deadline depends on them.
type wallClocks struct {
	startedAt, nextQueryAt clock.Instant
	replies                map[string]*peerpb.WallClockReply
}

// wallClockBaseline is a voter's first plausible reading, or a later one from the log. Advanced
// by the monotonic clock, it bounds the readings that lengthen token ranges. A range never
// shrinks, so one that followed a forward step would stay ahead after the step is corrected.
type wallClockBaseline struct {
	reading int64
	readAt  clock.Instant
}

func (b wallClockBaseline) getBound(now clock.Instant) int64 {
	return b.reading + int64(now.Sub(b.readAt))
}

// raiseWallClockBaseline accepts a logged reading, since the tokens already depend on it.
func (v *Voter) raiseWallClockBaseline(reading int64, now clock.Instant) {
	if v.wallClockBaseline.reading != 0 && reading > v.wallClockBaseline.getBound(now) {
		v.wallClockBaseline = wallClockBaseline{reading, now}
	}
}

// recordMedian discards a highestMedian that is far ahead of median. It was probably wrong, and would end every wait for tokens.
func (v *Voter) recordMedian(median int64) {
	if median > v.highestMedian || median != 0 && time.Duration(v.highestMedian-median) > delegation.MaxTokenWait {
		v.highestMedian = median
	}
}

func (l *leader) queryWallClocks(now clock.Instant) {
	if now < l.wallClocks.nextQueryAt {
		return
	}
	l.wallClocks.nextQueryAt = now.Add(wallClockQueryInterval)
	body := &peerpb.Envelope_WallClockQuery{WallClockQuery: &peerpb.WallClockQuery{Challenge: &peerpb.Challenge{BootId: l.branchID, SentAt: int64(now)}}}
	for _, node := range l.member.ListOtherNodes() {
		l.environment.Send(&peerpb.Envelope{To: node, ToRole: meridianv1.Role_ROLE_VOTER, Body: body})
	}
}

func (v *Voter) answerWallClockQuery(from string, query *peerpb.WallClockQuery) {
	reply := v.sampleWallClock()
	reply.Challenge, reply.IsFirstStart = query.Challenge, v.isFirstStart
	v.environment.Send(&peerpb.Envelope{To: from, ToRole: meridianv1.Role_ROLE_VOTER, Body: &peerpb.Envelope_WallClockReply{WallClockReply: reply}})
}

// readWallClock saturates, where UnixNano would wrap around.
func (v *Voter) readWallClock() int64 { return int64(v.environment.WallTime().Sub(time.Unix(0, 0))) }

func (v *Voter) sampleWallClock() *peerpb.WallClockReply {
	reading, now := v.readWallClock(), v.environment.Now()
	if !delegation.IsPlausibleWallClock(reading) {
		return &peerpb.WallClockReply{UnixNanoseconds: reading}
	}
	if v.wallClockBaseline.reading == 0 {
		v.wallClockBaseline = wallClockBaseline{reading, now}
	}
	return &peerpb.WallClockReply{UnixNanoseconds: reading, ForwardStepNanoseconds: max(reading-v.wallClockBaseline.getBound(now), 0)}
}

func (l *leader) recordWallClock(from string, reply *peerpb.WallClockReply) {
	if challenge := reply.GetChallenge(); challenge.GetBootId() == l.branchID && challenge.SentAt > l.wallClocks.replies[from].GetChallenge().GetSentAt() {
		l.wallClocks.replies[from] = reply
	}
}

// getWallClock returns the median of the recent, plausible readings, or 0 unless a
// majority of the voters has one. A missing reading counts as an early one, so a minority
// of fast clocks cannot put a range ahead of the tokens of a later restore. The readings omit forward steps.
func (l *leader) getWallClock() int64 {
	return l.getMedianWallClock(func(reply *peerpb.WallClockReply) int64 { return reply.UnixNanoseconds - reply.ForwardStepNanoseconds })
}

// getDisplaySeconds estimates the median that the voters' wall clocks show now, or returns 0.
func (l *leader) getDisplaySeconds() int64 {
	return l.getMedianWallClock(func(reply *peerpb.WallClockReply) int64 {
		if reply.Challenge == nil { // The leader's own reading.
			return reply.UnixNanoseconds
		}
		return reply.UnixNanoseconds + int64(l.environment.Now().Sub(clock.Instant(reply.Challenge.SentAt)))
	}) / int64(time.Second)
}

func (l *leader) getMedianWallClock(getReading func(*peerpb.WallClockReply) int64) int64 {
	readings := l.listWallClocks(getReading)
	if readings == nil {
		return 0
	}
	missingCount := len(l.member.ListOtherNodes()) + 1 - len(readings)
	return readings[(len(readings)+missingCount-1)/2-missingCount]
}

// getWallClockForFloor is getWallClock, except that it includes forward steps, and a missing reading counts as a late one.
// It is 0 while the missing readings could move the median by more than maxMedianUncertainty.
func (l *leader) getWallClockForFloor() int64 {
	readings := l.listWallClocks((*peerpb.WallClockReply).GetUnixNanoseconds)
	if readings == nil {
		return 0
	}
	minorityCount := len(l.member.ListOtherNodes()) / 2
	earliest, latest := readings[len(readings)-1-minorityCount], readings[minorityCount]
	if time.Duration(latest-earliest) > maxMedianUncertainty {
		return 0
	}
	return latest
}

func (l *leader) listWallClocks(getReading func(*peerpb.WallClockReply) int64) []int64 {
	now, others := l.environment.Now(), l.member.ListOtherNodes()
	readings := []int64{getReading(l.sampleWallClock())}
	for _, node := range others {
		if reply := l.wallClocks.replies[node]; reply != nil && now.Sub(clock.Instant(reply.Challenge.SentAt)) <= maxWallClockAge {
			readings = append(readings, getReading(reply))
		}
	}
	readings = slices.DeleteFunc(readings, func(reading int64) bool { return !delegation.IsPlausibleWallClock(reading) })
	if 2*len(readings) <= len(others)+1 {
		return nil
	}
	slices.Sort(readings)
	return readings
}
