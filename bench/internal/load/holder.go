package load

import (
	"time"

	"github.com/cinderholt/meridian/bench/internal/driver"
	"github.com/cinderholt/meridian/bench/internal/result"
	"github.com/cinderholt/meridian/test/exclusion"
)

// holder tracks the interval throughout which a grant was certainly valid. Each
// clock reading precedes the validity check that covers it, so a pause of this
// process can shorten the interval but never extend it.
type holder struct {
	grant           driver.Grant
	start, deadline time.Duration
}

func newHolder(grant driver.Grant, received time.Duration) holder {
	return holder{grant, received, received + grant.Remaining()}
}

// checkHolder ends the interval of holder and checks it. The caller sends the
// release afterwards.
func (r *run) checkHolder(session *session, key key, holder holder) {
	interval := exclusion.Interval{Token: holder.grant.Token(), Start: holder.start, End: r.readClock()}
	if holder.grant.Remaining() <= 0 {
		r.recordLoss(session, holder.grant, result.Counters{LostGrants: 1})
		if holder.deadline <= holder.start {
			return
		}
		interval.End = min(interval.End, holder.deadline)
	}
	if err := key.checker.CheckInterval(interval); err != nil {
		r.recordViolation(key.path, err)
	} else if key.isShared {
		r.recorder.updateResult(func(outcome *result.Result) {
			outcome.History[key.path] = append(outcome.History[key.path], interval)
		})
	}
}

func (r *run) recordViolation(path string, violation error) {
	r.recorder.updateResult(func(outcome *result.Result) { outcome.Violations.Add(path, violation) })
}
