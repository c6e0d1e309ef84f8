package knownissues

import (
	"errors"
	"testing"

	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
	"github.com/cinderholt/meridian/test/simulation"
)

func TestOutdatedImageFollowsANewLog(t *testing.T) {
	const seedCount uint64 = 200 // The terms of the two logs collide in few seeds.
	var failure error
	for seed := uint64(0); seed < seedCount && failure == nil; seed++ {
		if violation := simulation.FounderBesideOutdatedImage.Run(seed, simulation.Options{}).Violation; violation != nil {
			failure = errors.New(violation.String())
		}
	}
	knownissuetest.ExpectFailure(t, failure, `apply index \d+: log entry is for a state with format version`)
}
