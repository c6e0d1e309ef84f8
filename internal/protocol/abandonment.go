package protocol

import (
	"math"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// BuildAbandonmentReport returns the request that reports the end of the call whose last single-use ACQUIRE was lastRequest.
func BuildAbandonmentReport(lastRequest *meridianv1.Request) *meridianv1.Request {
	report := lastRequest.CloneVT()
	report.Id, report.ExistingOnly, report.Value, report.ValueSequence = 0, true, nil, lastRequest.Id
	report.Attach, report.Incarnation = nil, math.MaxUint64 // A group of an earlier version then rejects it, instead of renewing the session.
	return report
}
