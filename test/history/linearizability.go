package history

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// searchTimeout bounds the search for one lock. A timeout fails the check.
const searchTimeout = 30 * time.Second

// lockState is the state of the sequential specification. token is 0 unless the
// lock is held exclusively. holders has the grants of the other modes, oldest first.
type lockState struct {
	token, highestToken int64
	value               string
	holders             []Holder
}

// startGrant takes the next lower token of any grant. Every grant must start, so no order that skips one can succeed.
func (s lockState) startGrant(g *grant, previousToken int64) (next lockState, isLegal bool) {
	mode := g.acquire.Mode
	isLegal = s.token == 0 && s.highestToken == previousToken && !slices.ContainsFunc(s.holders, func(other Holder) bool { return other.ConflictsWith(mode) })
	if mode.IsExclusive() {
		return lockState{token: g.token, highestToken: g.token, value: g.acquire.Value}, isLegal
	}
	return lockState{highestToken: g.token, holders: append(slices.Clip(s.holders), Holder{g.token, mode})}, isLegal
}

func (s lockState) endGrant(token int64) (next lockState, isLegal bool) {
	remaining := slices.DeleteFunc(slices.Clone(s.holders), func(holder Holder) bool { return holder.Token == token })
	return lockState{highestToken: s.highestToken, holders: remaining}, s.token == token || len(remaining) < len(s.holders)
}

func (s lockState) hasHolder(token int64) bool {
	return s.token == token || slices.ContainsFunc(s.holders, func(holder Holder) bool { return holder.Token == token })
}

// matchesRead allows for holders that no record knows, beyond the end of a truncated list.
func (s lockState) matchesRead(shown State) bool {
	if len(shown.Holders) == 0 {
		return s.token == shown.Token && s.value == shown.Value && len(s.holders) == 0
	}
	return len(s.holders) <= shown.HolderCount && slices.Equal(s.holders[:min(len(s.holders), len(shown.Holders))], shown.Holders)
}

// step is one atomic action of the specification, which takes effect between
// start and end.
type step struct {
	start, end Time
	record     *Record
	apply      func(lockState) (next lockState, isLegal bool)
}

var lockModel = porcupine.Model{
	Init: func() any { return lockState{} },
	Step: func(state, input, _ any) (bool, any) {
		next, isLegal := input.(step).apply(state.(lockState))
		return isLegal, next
	},
	Equal: func(first, second any) bool {
		a, b := first.(lockState), second.(lockState)
		return a.token == b.token && a.highestToken == b.highestToken && a.value == b.value && slices.Equal(a.holders, b.holders)
	},
}

func (c *checker) checkLinearizability(lock *lockHistory, rejections []*Record) {
	steps := slices.Concat(buildGrantSteps(lock), buildProclamationSteps(lock), buildReadSteps(lock), buildRejectionSteps(rejections))
	operations := make([]porcupine.Operation, len(steps))
	for index, s := range steps {
		operations[index] = porcupine.Operation{Input: s, Call: int64(s.start), Return: int64(s.end.Add(c.ClockTolerance))}
	}
	result := porcupine.CheckOperationsTimeout(lockModel, operations, searchTimeout)
	if result == porcupine.Ok {
		return
	}
	_, info := porcupine.CheckOperationsVerbose(lockModel, operations, searchTimeout)
	c.addViolation(RuleLinearizability, findConflict(steps, info), "found no linearization of the %d steps on %s (search result: %s)", len(steps), lock.path, result)
}

// findConflict returns the records of the last step of the longest partial
// linearization, and of the step that had to follow it.
func findConflict(steps []step, info porcupine.LinearizationInfo) []*Record {
	longest := slices.MaxFunc(append(info.PartialLinearizations()[0], nil), func(a, b []int) int { return len(a) - len(b) })
	remaining := slices.Clone(steps)
	var last *Record
	for _, index := range longest {
		last, remaining[index].end = steps[index].record, never
	}
	return []*Record{last, slices.MinFunc(remaining, func(a, b step) int { return cmp.Compare(a.end, b.end) }).record}
}

// buildGrantSteps returns a start and an end for each grant. Release, cancel,
// expiry and takeover are all that one end, so the model is deterministic, and
// the end's interval alone says when the lock may become free.
func buildGrantSteps(lock *lockHistory) (steps []step) {
	tokens := append([]int64{0}, slices.Sorted(maps.Keys(lock.grants))...)
	for index, token := range tokens[1:] {
		g := lock.grants[token]
		start := step{g.acquire.Call, g.observedAt, g.acquire, func(state lockState) (lockState, bool) { return state.startGrant(g, tokens[index]) }}
		end := step{g.acquire.Call, never, cmp.Or(g.release, g.hold, g.acquire), func(state lockState) (lockState, bool) { return state.endGrant(g.token) }}
		if g.hold != nil {
			end.start = g.getEarliestEnd(g.hold.Deadline)
		}
		if g.release != nil && g.release.Outcome == OK {
			end.end = g.release.Return
		}
		if !g.acquire.IsExclusive() {
			end.start = delayEnd(lock, g.token, end)
		}
		steps = append(steps, start, end)
	}
	return steps
}

// delayEnd returns the last call within the interval of end whose read shows token, or else the start of that interval. The grant cannot
// end earlier. Without this bound, the search would try every subset of the lost grants that a late read still shows.
func delayEnd(lock *lockHistory, token int64, end step) Time {
	for _, r := range lock.reads {
		if r.record.Call > end.start && r.record.Call <= end.end && slices.ContainsFunc(r.Holders, func(holder Holder) bool { return holder.Token == token }) {
			end.start = r.record.Call
		}
	}
	return end.start
}

// buildProclamationSteps omits a proclamation with an unknown outcome that no
// read returned, because it need not have happened.
func buildProclamationSteps(lock *lockHistory) (steps []step) {
	for _, record := range lock.proclamations {
		end := record.Return
		if record.Outcome != OK {
			if !lock.observedValues[record.Value] {
				continue
			}
			end = never
		}
		_, version := parseValue(record.Value)
		steps = append(steps, step{record.Call, end, record, func(state lockState) (lockState, bool) {
			_, previousVersion := parseValue(state.value)
			state.value = record.Value
			return state, state.token == record.Token && version > previousVersion
		}})
	}
	return steps
}

func buildReadSteps(lock *lockHistory) (steps []step) {
	for _, r := range lock.reads {
		steps = append(steps, step{r.record.Call, r.ReceivedAt, r.record, func(state lockState) (lockState, bool) {
			return state, state.matchesRead(r.State)
		}})
	}
	for _, record := range lock.tokenQueries {
		steps = append(steps, step{record.Call, record.Return, record, func(state lockState) (lockState, bool) {
			return state, state.hasHolder(record.Token) == (record.Outcome == OK)
		}})
	}
	return steps
}

func buildRejectionSteps(rejections []*Record) (steps []step) {
	for _, record := range rejections {
		steps = append(steps, step{record.Call, record.Return, record, func(state lockState) (lockState, bool) { return state, state.token != 0 }})
	}
	return steps
}
