package regional

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/actor/actortest"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestRemoteGatewaysCannotDisplaceLocalBatches(t *testing.T) {
	const batchSize = flowcontrol.MaxBatchCost
	segments := make([]byte, batchSize)
	for kind := range peerpb.BatchKind_BATCH_KIND_RENEW + 1 {
		cfg := &config.Config{Nodes: []config.Node{{Name: "local", Region: "east"}, {Name: "remote", Region: "west"}}}
		environment := actortest.NewEnvironment("local", cfg, new(clock.Instant), nil)
		replica := &Replica{environment: environment, leadership: &leadership{}}
		fillQueue := func(gateway string) (acceptedSize int) {
			for environment.Sent = nil; len(environment.Sent) == 0; acceptedSize += batchSize { // The only message is a rejection.
				require.LessOrEqual(t, acceptedSize, flowcontrol.LocalQueueLimit)
				replica.Receive(&peerpb.Envelope{Body: &peerpb.Envelope_Batch{Batch: &peerpb.Batch{Kind: kind, Gateway: gateway, Segments: segments}}})
			}
			return acceptedSize - batchSize
		}
		require.Equal(t, flowcontrol.RemoteQueueLimit, fillQueue("remote"), kind)
		require.Equal(t, flowcontrol.LocalQueueLimit-flowcontrol.RemoteQueueLimit, fillQueue("local"), kind)
	}
}
