package acceptor

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/lease/quorum"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// newVoterFixture returns a voter that has just started, and has not caught up.
func newVoterFixture() *fixture {
	f := newFixture()
	f.changeDirectory(func() {
		f.getLease().Terms.Voters, f.directory.Voters = []string{"owner"}, []*meridianv1.Voter{{Node: "owner"}}
	})
	f.acceptor = New(f, f, NewPromises(quorum.AcceptorID{Node: "owner"}, func() clock.Drift { return testDrift }, f.now))
	f.acceptor.SetDirectory(f.directory, f.now)
	return f
}

func TestExtensionKeepsNoRevokedLeaseAlive(t *testing.T) {
	f := newVoterFixture()
	require.False(t, f.renewLease())
	require.Len(t, f.GetLastSent().GetLeaseReply().ExtendedLeases, 1)
	f.revokeLease()
	f.catchUp(true)
	require.False(t, f.renewLease(), "the previous process may have confirmed the revocation")
}

func TestForeignStoreExtendsNothing(t *testing.T) {
	f := newVoterFixture()
	f.isStoreForeign = true
	require.False(t, f.renewLease())
	require.Empty(t, f.GetLastSent().GetLeaseReply().ExtendedLeases)
}

func TestPredecessorIsEffectiveUntilTwoEpochsAreRetired(t *testing.T) {
	f := newVoterFixture()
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
