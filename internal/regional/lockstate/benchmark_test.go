package lockstate

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

// BenchmarkApply releases random locks of a table and acquires new ones.
func BenchmarkApply(b *testing.B) {
	for _, lockCount := range []int{1000, 400_000} {
		b.Run(fmt.Sprint("locks=", lockCount), func(b *testing.B) {
			f, random := newFixture(b), rand.New(rand.NewPCG(1, 4))
			sessionCount := lockCount / 10
			incarnations, releases := make([]uint64, sessionCount), make([]*meridianv1.Request, lockCount)
			for i := range releases {
				sessionID, name := uint64(1+i%sessionCount), fmt.Sprint("initial/", i)
				response := f.acquire(sessionID, name)
				incarnations[i%sessionCount], releases[i] = response.Incarnation, buildRelease(sessionID, response.Token, name)
			}

			var entries [][]byte
			revision := f.getTable().revision
			for count := 0; count < b.N; {
				batch := &peerpb.Batch{}
				for end := min(count+256, b.N); count < end; count += 2 {
					i := random.IntN(lockCount)
					sessionID, name := releases[i].SessionId, fmt.Sprint("later/", count)
					for _, request := range []*meridianv1.Request{releases[i], buildAcquire(sessionID, false, name)} {
						request.Incarnation = incarnations[i%sessionCount]
						batch.Segments = append(batch.Segments, f.buildBatch(request).Segments...)
					}
					revision += 2
					releases[i] = buildRelease(sessionID, int64(revision), name)
				}
				entries = append(entries, EncodeEntry(nil, LatestVersion, []*statepb.Command{{Kind: &statepb.Command_Batch{Batch: batch}}}))
			}

			f.context.Output = nil
			b.ResetTimer()
			for _, entry := range entries {
				require.NoError(b, f.state.Apply(f.context, entry))
			}
			require.Equal(b, lockCount, f.getTable().LockCount())
			require.Equal(b, revision, f.getTable().revision)
		})
	}
}
