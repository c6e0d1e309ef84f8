package fence_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/internal/testutil/fencetest"
)

func TestHeaderCarriesEveryLockNameAndMode(t *testing.T) {
	for _, lock := range []string{"us-east/ledger", "ns/a, b&token=9;+%41 ", "ns/é\U0001F512"} {
		for _, claim := range []fence.Claim{{Token: math.MaxInt64}, {Token: 1, Shared: true}, {Token: 2, Permits: 4, Slot: 3}} {
			header, other := fence.FormatHeader(lock, claim), fence.FormatHeader("ns/other", fence.Claim{Token: 5})
			require.Regexp(t, `^[!-+\--~]+$`, header, "only printable ASCII, without a comma")
			// A proxy may join repeated headers with commas.
			for _, values := range [][]string{{header}, {other, header}, {header + ", " + other}} {
				parsed, err := fence.Resource{Lock: lock, AllowsShared: true, Permits: 4}.ParseHeader(values...)
				require.NoError(t, err)
				require.Equal(t, claim, parsed)
			}
		}
	}
	require.Equal(t, "lock=ns%2Fa&token=7&permits=4&slot=1", fence.FormatHeader("ns/a", fence.Claim{Token: 7, Permits: 4, Slot: 1}))
}

func TestBadHeaderIsRejectedWithItsCause(t *testing.T) {
	resource := fence.Resource{Lock: "ns/a", Permits: 2}
	for header, expected := range map[string]string{
		"lock=ns/b&token=7":                   `must have a claim of lock "ns/a"`,
		"lock=ns/a&token=7,lock=ns/a&token=8": "several claims",
		"lock=ns/a&token=7&token=8":           "malformed or repeated",
		"lock=ns/a&token=1.8e18":              `field token ("1.8e18")`,
		"lock=ns/a&token=9223372036854775808": "field token",
		"lock=ns/a&token=7&share=true":        `unknown field "share"`,
		"lock=ns/a&token=7&shared=true":       "does not allow a shared grant",
		"lock=ns/a&token=7&permits=3&slot=0":  "does not allow one of 3 permits",
		"lock=ns%zz&token=7":                  "must be a URL query",
		"lock=ns/a":                           "must be positive",
		"":                                    "lock must not be empty",
	} {
		_, err := resource.ParseHeader(header)
		require.ErrorIs(t, err, fence.ErrInvalidArgument, header)
		require.ErrorContains(t, err, expected)
	}
	for _, claim := range fencetest.InvalidClaims {
		_, err := fence.Resource{Lock: "ns/a", AllowsShared: true, Permits: claim.Permits}.ParseHeader(fence.FormatHeader("ns/a", claim))
		require.ErrorIs(t, err, fence.ErrInvalidArgument, claim)
	}
	_, err := resource.ParseHeader()
	require.ErrorIs(t, err, fence.ErrInvalidArgument)
}
