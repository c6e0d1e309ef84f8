package lockstate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

// discardedOutput is an Output that keeps no response.
type discardedOutput struct{ *copyFixture }

func (discardedOutput) SendResponse(Route, *meridianv1.Response) {}
func (discardedOutput) CompleteBatch(GatewayID, uint64)          {}

// BenchmarkLeaderWithSecondary acquires and releases locks in batches of 256, each followed by a round trip to the secondary.
// A remote request precedes each batch, so that the table always has an unacknowledged change.
func BenchmarkLeaderWithSecondary(b *testing.B) {
	for _, traffic := range []string{"no-secondary", "local", "remote"} {
		b.Run(traffic, func(b *testing.B) {
			f := newCopyFixture(b)
			incarnation := f.complete(traffic == "remote", buildAcquire(1, false, "initial")).Incarnation
			f.complete(fromRemote, buildAcquire(2, false, "remote"))
			if traffic == "no-secondary" {
				f.namespace.Secondary = nil
				f.apply(f.buildView("owner", f.namespace))
			}
			var entries [][]byte
			revision := int64(f.getTable().Revision)
			for count := 0; count < b.N; {
				batch := f.buildBatch(buildAcquire(2, false, "remote"))
				for end := min(count+256, b.N); count < end; count, revision = count+2, revision+2 {
					name := fmt.Sprint("lock/", count)
					for _, request := range []*meridianv1.Request{buildAcquire(1, false, name), buildRelease(1, revision+1, name)} {
						request.Incarnation = incarnation
						batch.Segments = append(batch.Segments, f.buildBatch(request).Segments...)
					}
				}
				entries = append(entries, EncodeEntry(nil, LatestVersion, []*statepb.Command{{Kind: &statepb.Command_Batch{Batch: batch}}}))
			}

			f.context.Output = discardedOutput{f}
			b.ResetTimer()
			for _, entry := range entries {
				f.context.Index++
				require.NoError(b, f.state.Apply(f.context, entry))
				f.advanceCopies()
				for _, chunk := range takeAll(&f.chunks) {
					f.state.ReceiveCopyReply(f.context, f, &peerpb.CopyReply{Namespace: testNamespace, SecondaryId: chunk.SecondaryId, Index: chunk.Index})
				}
			}
			require.EqualValues(b, revision, f.getTable().Revision)
			require.Zero(b, f.state.delayedSize)
		})
	}
}

// A gateway sends a delayed batch again each second. Those responses have earlier dependencies than most that wait.
func BenchmarkRepeatedRequestsDuringAStall(b *testing.B) {
	for _, sessionCount := range []uint64{1000, 50_000} {
		b.Run(fmt.Sprint(sessionCount), func(b *testing.B) {
			f := newCopyFixture(b)
			requests := make([]*meridianv1.Request, sessionCount)
			for id := range sessionCount {
				requests[id] = buildAcquire(id+1, false, fmt.Sprint(id))
				f.send(fromRemote, requests[id])
			}
			f.context.Output = discardedOutput{f}
			for count := uint64(0); b.Loop(); count++ {
				f.send(fromRemote, requests[count%sessionCount])
			}
		})
	}
}
