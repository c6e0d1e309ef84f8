package history

import (
	"math"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

// Time is a reading of a Clock, in nanoseconds since the Unix epoch.
type Time int64

// never follows every reading, and leaves room to add a tolerance.
const never Time = math.MaxInt64 / 2

// Add returns the time that is duration after t.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration) }

// Sub returns the time from earlier to t.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t - earlier) }

// Clock is the machine's boot-time clock plus a fixed offset, so a jump of the
// wall clock does not affect it. Processes on one machine that use the same
// Offset agree exactly.
type Clock struct {
	Offset time.Duration
}

// NewClock anchors a clock to the current reading of the wall clock.
func NewClock() Clock {
	return Clock{Offset: time.Duration(time.Now().UnixNano() - int64(clock.Now()))}
}

// Now reads the clock.
func (c Clock) Now() Time { return Time(clock.Now()).Add(c.Offset) }
