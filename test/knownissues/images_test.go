package knownissues

import (
	"testing"

	"github.com/cinderholt/meridian/test/simulation"
)

func TestOutdatedImageBesideInitImagesGivesOneHolder(t *testing.T) {
	expectSimulatedFailure(t, simulation.OutdatedImageBesideInitImages, "overlaps the grant")
}
