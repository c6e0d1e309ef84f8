package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// maxRateDifference bounds the difference between the rates of a recorder's
// clock and the reference clock. NTP slews each by at most 0.05%. Probes that
// contradict the bound are an error.
const maxRateDifference = 0.001

// offsetBounds says that reference time minus local time is from low to high.
type offsetBounds struct{ low, high time.Duration }

// widen returns the bounds that hold when elapsed has passed, in either direction.
func (b offsetBounds) widen(elapsed time.Duration) offsetBounds {
	drift := time.Duration(float64(elapsed)*maxRateDifference) + 1
	return offsetBounds{b.low - drift, b.high + drift}
}

func (b offsetBounds) intersect(other offsetBounds) offsetBounds {
	return offsetBounds{max(b.low, other.low), min(b.high, other.high)}
}

// MergeFiles returns the records of the history files in paths on one clock, and
// the Options.ClockTolerance that the files' ClockProbe records prove.
//
// Each file is shifted by the midpoint of its offset from the reference clock, so
// its error is at most half the width of the bounds. Two times then differ from
// their true order by at most the sum of the two largest errors.
func MergeFiles(paths ...string) (merged []*Record, clockTolerance time.Duration, err error) {
	if len(paths) == 1 {
		merged, err = readFile(paths[0])
		return merged, 0, err
	}
	var largestError time.Duration
	var referenceID string
	for _, path := range paths {
		records, err := readFile(path)
		if err != nil {
			return nil, 0, err
		}
		offset, clockError, err := EstimateOffset(records, &referenceID)
		if err != nil {
			return nil, 0, fmt.Errorf("history file %s: %w", path, err)
		}
		for _, record := range records {
			record.shiftTimes(offset)
		}
		clockTolerance, largestError = max(clockTolerance, largestError+clockError), max(largestError, clockError)
		merged = append(merged, records...)
	}
	return merged, clockTolerance, nil
}

// EstimateOffset returns the reference time minus the recorder's time, and a bound on its
// error throughout records. Every probe must name *referenceID, unless that is empty.
func EstimateOffset(records []*Record, referenceID *string) (offset, maxError time.Duration, err error) {
	bounds, err := measureOffset(records, referenceID)
	return bounds.low + (bounds.high-bounds.low)/2, (bounds.high - bounds.low + 1) / 2, err
}

// measureOffset returns bounds that hold from the first time in records to the
// last. Every probe must name *referenceID, which the first one sets if it is empty.
func measureOffset(records []*Record, referenceID *string) (offsetBounds, error) {
	var probes []*Record
	start, end := never, -never
	for _, record := range records {
		start, end = min(start, record.Call), max(end, record.Return, record.Deadline)
		if record.Kind != ClockProbe {
			continue
		}
		if *referenceID = cmp.Or(*referenceID, record.Name); record.Name != *referenceID {
			return offsetBounds{}, fmt.Errorf("a probe names reference clock %s, and another names %s: one clock process must serve the whole run", record.Name, *referenceID)
		}
		probes = append(probes, record)
	}
	if len(probes) == 0 {
		return offsetBounds{}, errors.New("it has no clock probe: give every workload of a run the same --clock")
	}
	slices.SortFunc(probes, func(a, b *Record) int { return cmp.Compare(a.Call, b.Call) })

	// The reference clock was read between a probe's Call and Return. A pass in
	// each direction tightens the bounds at each Call by those of all other probes.
	bounds := make([]offsetBounds, len(probes))
	getGap := func(index int) time.Duration { return probes[index].Call.Sub(probes[index-1].Call) }
	for index, probe := range probes {
		bounds[index] = offsetBounds{probe.ReferenceTime.Sub(probe.Return), probe.ReferenceTime.Sub(probe.Call)}.widen(probe.Return.Sub(probe.Call))
		if index > 0 {
			bounds[index] = bounds[index].intersect(bounds[index-1].widen(getGap(index)))
		}
	}
	lastIndex := len(probes) - 1
	overall := bounds[lastIndex].widen(end.Sub(probes[lastIndex].Call))
	for index := lastIndex; index >= 0; index-- {
		if bounds[index].low > bounds[index].high {
			return offsetBounds{}, fmt.Errorf("its clock's rate differs from the reference clock's by more than %g%% near time %d", 100*maxRateDifference, probes[index].Call)
		}
		sincePrevious := bounds[0].widen(probes[0].Call.Sub(start))
		if index > 0 {
			sincePrevious = bounds[index].widen(getGap(index))
			bounds[index-1] = bounds[index-1].intersect(sincePrevious)
		}
		overall = offsetBounds{min(overall.low, sincePrevious.low), max(overall.high, sincePrevious.high)}
	}
	return overall, nil
}

func (r *Record) shiftTimes(offset time.Duration) {
	r.Call, r.Return = r.Call.Add(offset), r.Return.Add(offset)
	if r.Deadline != 0 {
		r.Deadline = r.Deadline.Add(offset)
	}
	for index := range r.States {
		state := &r.States[index]
		state.ReceivedAt = state.ReceivedAt.Add(offset)
		if state.CurrentUntil != 0 {
			state.CurrentUntil = state.CurrentUntil.Add(offset)
		}
	}
}
