package directory

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// A group of an earlier format rejects every table of a later one, so only its upgrade lets the move succeed.
func TestAbortByAnOutdatedDestinationAdvisesItsUpgrade(t *testing.T) {
	cause, remedy := DescribeAbort(&meridianv1.Namespace{Group: "us-east", LastAbort: &meridianv1.MoveAbort{
		Cause: meridianv1.AbortCause_ABORT_CAUSE_DESTINATION_OUTDATED, DestinationGroup: "sa-east",
	}})
	require.Equal(t, "group sa-east has an earlier format than group us-east", cause)
	require.Contains(t, remedy, "upgrade every replica of group sa-east")
}
