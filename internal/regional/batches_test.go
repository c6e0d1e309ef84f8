package regional

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// rejectionRecorder is the environment of a leader that proposes nothing.
type rejectionRecorder struct {
	actor.Environment
	config         config.Config
	rejectionCount int
}

func (e *rejectionRecorder) Node() *config.Node     { return &e.config.Nodes[0] }
func (e *rejectionRecorder) Config() *config.Config { return &e.config }
func (e *rejectionRecorder) Now() clock.Instant     { return 0 }
func (e *rejectionRecorder) Send(*peerpb.Envelope)  { e.rejectionCount++ }

func TestRemoteGatewaysCannotDisplaceLocalBatches(t *testing.T) {
	const batchSize = flowcontrol.MaxBatchCost
	segments := make([]byte, batchSize)
	for kind := range peerpb.BatchKind_BATCH_KIND_RENEW + 1 {
		environment := &rejectionRecorder{config: config.Config{Nodes: []config.Node{{Name: "local", Region: "east"}, {Name: "remote", Region: "west"}}}}
		replica := &Replica{environment: environment, leadership: &leadership{}}
		fillQueue := func(gateway string) (acceptedSize int) {
			for environment.rejectionCount = 0; environment.rejectionCount == 0; acceptedSize += batchSize {
				require.LessOrEqual(t, acceptedSize, flowcontrol.LocalQueueLimit)
				replica.Receive(&peerpb.Envelope{Body: &peerpb.Envelope_Batch{Batch: &peerpb.Batch{Kind: kind, Gateway: gateway, Segments: segments}}})
			}
			return acceptedSize - batchSize
		}
		require.Equal(t, flowcontrol.RemoteQueueLimit, fillQueue("remote"), kind)
		require.Equal(t, flowcontrol.LocalQueueLimit-flowcontrol.RemoteQueueLimit, fillQueue("local"), kind)
	}
}
