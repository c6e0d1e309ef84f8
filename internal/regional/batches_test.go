package regional

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/peerpb"
)

// refusalRecorder is the environment of a leader that proposes nothing.
type refusalRecorder struct {
	actor.Environment
	config       config.Config
	refusalCount int
}

func (e *refusalRecorder) Node() *config.Node     { return &e.config.Nodes[0] }
func (e *refusalRecorder) Config() *config.Config { return &e.config }
func (e *refusalRecorder) Send(*peerpb.Envelope)  { e.refusalCount++ }

func TestRemoteGatewaysCannotDisplaceLocalBatches(t *testing.T) {
	const (
		batchSize = 256 << 10
		// localWindowSum is what a region's gateways send at most, releases included.
		localWindowSum = 18 << 20
	)
	segments := make([]byte, batchSize)
	for kind := range peerpb.BatchKind_BATCH_KIND_RENEW + 1 {
		environment := &refusalRecorder{config: config.Config{Nodes: []config.Node{{Name: "local", Region: "east"}, {Name: "remote", Region: "west"}}}}
		replica := &Replica{environment: environment, leadership: &leadership{}}
		fillQueue := func(gateway string) (acceptedSize int) {
			for environment.refusalCount = 0; environment.refusalCount == 0; acceptedSize += batchSize {
				require.LessOrEqual(t, acceptedSize, maxQueuedSize)
				replica.Receive(&peerpb.Envelope{Body: &peerpb.Envelope_Batch{Batch: &peerpb.Batch{Kind: kind, Gateway: gateway, Segments: segments}}})
			}
			return acceptedSize - batchSize
		}
		require.Greater(t, fillQueue("remote"), localWindowSum, kind)
		require.Greater(t, fillQueue("local"), localWindowSum, kind)
	}
}
