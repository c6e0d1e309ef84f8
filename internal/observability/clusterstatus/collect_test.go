package clusterstatus

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
)

// overloadedCluster rejects the queries for node b2 before recoversAt.
type overloadedCluster struct {
	*fakeCluster
	recoversAt time.Time
}

func (c overloadedCluster) Admin(ctx context.Context, request *meridianv1.AdminRequest) (*meridianv1.AdminResponse, error) {
	if request.Node == "b2" && time.Now().Before(c.recoversAt) {
		return nil, clientcore.ErrResourceExhausted
	}
	return c.fakeCluster.Admin(ctx, request)
}

func TestRejectedQueryDoesNotCountAsAnUnreachableNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		report, err := BuildReport(t.Context(), overloadedCluster{newFakeCluster(), time.Now().Add(time.Second)})
		require.NoError(t, err)
		require.Empty(t, report.Warnings)

		_, err = BuildReport(t.Context(), overloadedCluster{newFakeCluster(), time.Now().Add(time.Hour)})
		require.ErrorIs(t, err, clientcore.ErrResourceExhausted)
	})
}
