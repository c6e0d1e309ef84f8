package clusterstatus

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
)

// previousReleaseCluster rejects AttestStopped as an unknown action.
type previousReleaseCluster struct{ *fakeCluster }

func (c previousReleaseCluster) Admin(ctx context.Context, request *meridianv1.AdminRequest) (*meridianv1.AdminResponse, error) {
	if request.GetAttestStopped() != nil {
		return nil, clientcore.ErrInvalidArgument
	}
	return c.fakeCluster.Admin(ctx, request)
}

func TestRejectedAttestationAdvisesAnUpgrade(t *testing.T) {
	cluster := previousReleaseCluster{newFakeCluster()}
	for _, status := range cluster.statuses {
		if status.Consensus != nil {
			status.Consensus.UnverifiedNodes = []string{"a1"}
		}
	}
	require.ErrorContains(t, AttestStopped(t.Context(), cluster, []string{"a1"}), "upgrade it first")
}
