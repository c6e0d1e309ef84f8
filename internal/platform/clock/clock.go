// Package clock provides the clock that leases are measured on, and the
// arithmetic for clocks whose rates differ.
//
// Go's monotonic clock stops while the machine is suspended, so a holder that
// used it would trust its lease after a resume. Use this package for every
// deadline that safety depends on, and the time package for everything else.
package clock

import (
	"math"
	"time"
)

// Instant is a reading of one machine's clock, in nanoseconds. Instants from
// different machines are not comparable. The zero value precedes every reading.
type Instant int64

// Never follows every reading.
const Never Instant = math.MaxInt64

// Add returns the instant that is duration after i.
func (i Instant) Add(duration time.Duration) Instant { return i + Instant(duration) }

// Sub returns the time from earlier to i.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }

// Drift bounds the rate error of every clock: 0.1 allows 10% fast or slow.
type Drift float64

// AddMargin returns how long a grantor must wait on its own clock to be sure that
// duration has elapsed on the holder's clock.
func (d Drift) AddMargin(duration time.Duration) time.Duration {
	return time.Duration(math.Ceil(float64(duration) * float64((1+d)/(1-d))))
}

// SubtractMargin returns how long a holder may count on its own clock without
// outlasting duration on the grantor's clock. It is the inverse of AddMargin.
func (d Drift) SubtractMargin(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) * float64((1-d)/(1+d)))
}

// FromMilliseconds converts a duration field of a message.
func FromMilliseconds(milliseconds uint32) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

// ToMilliseconds rounds duration down and clamps it to the range of uint32.
func ToMilliseconds(duration time.Duration) uint32 {
	return uint32(min(max(duration.Milliseconds(), 0), math.MaxUint32))
}
