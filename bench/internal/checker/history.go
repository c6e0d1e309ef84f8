package checker

import (
	"encoding/binary"
	"errors"
	"time"
)

// History holds the intervals of the locks that several processes use, by path.
type History map[string]Intervals

// Intervals are the intervals of one lock. They encode as deltas, with times
// truncated to microseconds.
type Intervals []Interval

// MarshalBinary implements encoding.BinaryMarshaler.
func (intervals Intervals) MarshalBinary() ([]byte, error) {
	var data []byte
	var previous Interval
	for _, interval := range intervals {
		data = binary.AppendVarint(data, interval.Token-previous.Token)
		data = binary.AppendVarint(data, interval.Start.Microseconds()-previous.End.Microseconds())
		data = binary.AppendVarint(data, interval.End.Microseconds()-interval.Start.Microseconds())
		previous = interval
	}
	return data, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (intervals *Intervals) UnmarshalBinary(data []byte) error {
	*intervals = nil
	var interval Interval
	for len(data) > 0 {
		var deltas [3]int64
		for index := range deltas {
			delta, size := binary.Varint(data)
			if size <= 0 {
				return errors.New("invalid varint in holder intervals")
			}
			deltas[index], data = delta, data[size:]
		}
		interval.Token += deltas[0]
		interval.Start = interval.End + time.Duration(deltas[1])*time.Microsecond
		interval.End = interval.Start + time.Duration(deltas[2])*time.Microsecond
		*intervals = append(*intervals, interval)
	}
	return nil
}
