package lockstate

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/legacytable"
)

// acquireWithID grants names to session 1, and returns the token.
func (f *fixture) acquireWithID(acquireID uint64, names ...string) int64 {
	request := buildAcquire(1, false, names...)
	request.AcquireId = acquireID
	require.Equal(f.t, statusOK, f.write(request).Status)
	return f.response.Token
}

func TestSingleUseCancelReleasesTheLocksThatItOmits(t *testing.T) {
	for _, version := range []uint32{legacytable.WholeCancellationVersion - 1, legacytable.WholeCancellationVersion} {
		f := newFixture(t)
		f.setVersion(version)
		f.acquireWithID(1, "other")
		for acquireID := range uint64(2) { // The first Cancel builds the index, and the second uses it.
			omitted := "omitted-" + strconv.FormatUint(acquireID, 10)
			f.acquireWithID(acquireID+2, omitted, "a")
			require.Equal(t, statusOK, f.cancelSingleUse(acquireID+2))
			require.Equal(t, version < legacytable.WholeCancellationVersion, f.getLock(omitted).Held)
		}
		require.True(t, f.getLock("other").Held)
	}
}

func TestOmittedLocksAreReleasedInOrderOfName(t *testing.T) {
	f := newFixture(t)
	f.acquireWithID(1, "a", "c", "b")
	f.acquire(2, "c")
	f.acquire(3, "b")
	f.cancelSingleUse(1)
	require.EqualValues(t, 3, f.getLock("b").SessionId)
	require.Less(t, f.getLock("b").Token, f.getLock("c").Token)
}

func TestCancelOfOtherLocksKeepsTheGrantWithItsID(t *testing.T) {
	f := newFixture(t)
	f.acquireWithID(1, "b", "c")
	f.cancelSingleUse(1)
	require.True(t, f.getLock("b").Held)
}

func TestCancelAfterAPartialReleaseKeepsLaterGrants(t *testing.T) {
	f := newFixture(t)
	token := f.acquireWithID(1, "a", "b", "c")
	f.getTable().EnsureSessionGrants(f.getTable().FindSession(1))
	f.write(buildRelease(1, token, "b"))
	require.True(t, f.getLock("c").Held, "a RELEASE ends only the locks that it names")
	f.acquireWithID(2, "b")
	require.Equal(t, []string{"a", "c"}, f.getTable().ListGrantedNames(f.getTable().FindSession(1), 1))
	f.cancelSingleUse(1)
	require.True(t, f.getLock("b").Held)
	require.False(t, f.getLock("c").Held)
}

func TestCancelReleasesAtMostOneAcquisitionOfARepeatedID(t *testing.T) {
	f := newFixture(t)
	for index := range protocol.MaxLocksPerAcquire + 1 {
		f.acquireWithID(1, strconv.Itoa(index))
	}
	f.acquireWithID(1, "a")
	f.cancelSingleUse(1)
	require.False(t, f.getLock("a").Held)
	require.True(t, f.getLock("0").Held)
}
