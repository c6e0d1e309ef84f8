package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// searchTimeout bounds the search for one lock. A timeout fails the check.
const searchTimeout = 30 * time.Second

// lockState is the state of the sequential specification. token is 0 while the
// lock is free.
type lockState struct {
	token, highestToken int64
	value               string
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
	for _, g := range lock.grants {
		start := step{g.acquire.Call, g.observedAt, g.acquire, func(state lockState) (lockState, bool) {
			return lockState{g.token, g.token, g.acquire.Value}, state.token == 0 && g.token > state.highestToken
		}}
		end := step{g.acquire.Call, never, cmp.Or(g.release, g.hold, g.acquire), func(state lockState) (lockState, bool) {
			return lockState{highestToken: state.highestToken}, state.token == g.token
		}}
		if g.hold != nil {
			end.start = g.getEarliestEnd(g.hold.Deadline)
		}
		if g.release != nil && g.release.Outcome == OK {
			end.end = g.release.Return
		}
		steps = append(steps, start, end)
	}
	return steps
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
			return state, state.token == r.Token && state.value == r.Value
		}})
	}
	for _, record := range lock.tokenQueries {
		steps = append(steps, step{record.Call, record.Return, record, func(state lockState) (lockState, bool) {
			return state, (state.token == record.Token) == (record.Outcome == OK)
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
