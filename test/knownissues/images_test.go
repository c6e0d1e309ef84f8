package knownissues

import (
	"testing"

	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
	"github.com/cinderholt/meridian/test/simulation"
)

func TestOutdatedImageFollowsANewLog(t *testing.T) {
	const seedCount = 200 // The terms of the two logs collide in few seeds.
	knownissuetest.ExpectFailure(t, findViolation(simulation.FounderBesideOutdatedImage, seedCount), `apply index \d+: log entry is for a state with format version`)
}

func TestOutdatedImageBesideInitImagesGivesOneHolder(t *testing.T) {
	knownissuetest.ExpectFailure(t, findViolation(simulation.OutdatedImageAfterFirstElection, 100), "P1 one holder .* overlaps the grant")
}
