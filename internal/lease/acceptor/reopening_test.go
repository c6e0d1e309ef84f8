package acceptor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/lease/quorum"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

func TestPredecessorIsEffectiveUntilTwoEpochsAreRetired(t *testing.T) {
	f := newFixture()
	f.changeDirectory(func() { f.getLease().Terms.Voters = []string{"owner"} })
	f.acceptor = New(f, f, NewPromises(quorum.AcceptorID{Node: "owner"}, func() clock.Drift { return testDrift }, f.now))
	f.acceptor.SetDirectory(f.directory, f.now)
	f.isStoreForeign = true
	for range 2 {
		for range 2 {
			require.True(t, f.acceptor.IsPredecessorEffective())
			require.True(t, f.sendReport().NeedsNewEpoch)
			f.changeDirectory(func() { f.getLease().Epoch, f.getLease().PreviousTerms = f.getLease().Epoch+1, f.getLease().Terms })
			require.True(t, f.acceptor.IsPredecessorEffective())
			f.changeDirectory(func() { f.getLease().PreviousTerms = nil })
		}
		require.False(t, f.acceptor.IsPredecessorEffective())
		require.False(t, f.sendReport().NeedsNewEpoch)
		f.activationID++ // Another process has run in between.
	}
}
