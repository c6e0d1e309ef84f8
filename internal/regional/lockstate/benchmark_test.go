package lockstate

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

// BenchmarkApply releases random locks of a table and acquires new ones.
func BenchmarkApply(b *testing.B) {
	for _, variant := range []struct {
		lockCount int
		suffix    string
	}{{1000, ""}, {1000, ",sampled"}, {400_000, ""}, {400_000, ",sampled"}} {
		lockCount := variant.lockCount
		b.Run(fmt.Sprint("locks=", lockCount, variant.suffix), func(b *testing.B) {
			f, random := newFixture(b), rand.New(rand.NewPCG(1, 4))
			sessionCount := lockCount / 10
			incarnations, releases := make([]uint64, sessionCount), make([]*meridianv1.Request, lockCount)
			for i := range releases {
				sessionID, name := uint64(1+i%sessionCount), fmt.Sprint("initial/", i)
				response := f.acquire(sessionID, name)
				incarnations[i%sessionCount], releases[i] = response.Incarnation, buildRelease(sessionID, response.Token, name)
			}

			var entries [][]byte
			revision := f.getTable().Revision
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

			if variant.suffix != "" {
				require.Equal(b, statusOK, f.queryContention("", "").Status)
			}
			f.context.Output = nil
			b.ResetTimer()
			for _, entry := range entries {
				require.NoError(b, f.state.Apply(f.context, entry))
			}
			require.Equal(b, lockCount, f.getTable().LockCount())
			require.Equal(b, revision, f.getTable().Revision)
		})
	}
}

// BenchmarkApplyOverNamespaces is a follower's share of pipelined traffic: each lock is
// released one round trip after its grant, and consecutive requests differ in their namespace.
func BenchmarkApplyOverNamespaces(b *testing.B) {
	const namespaceCount, sessionCount, loopCount, batchSize, requestCount = 21, 24, 1 << 15, 512, 1 << 19
	current := &meridianv1.Directory{Index: 2, DurationMs: 15_000, Groups: []*meridianv1.Group{{Name: "local"}}}
	for index := range namespaceCount {
		current.Namespaces = append(current.Namespaces, &meridianv1.Namespace{
			Name: fmt.Sprintf("orders-%02d", index), Group: "local", Policy: meridianv1.Policy_POLICY_ANY_PEER,
			Epoch: 1, TableId: 2, TokenFloor: 1 << 60, TokenLimit: 1 << 61,
		})
	}
	newReplica := func() *fixture {
		f := newFixture(b)
		f.apply(&statepb.Command{Kind: &statepb.Command_ApplyView{ApplyView: BuildView(current, "local")}})
		return f
	}
	leader, random := newReplica(), rand.New(rand.NewPCG(1, 4))

	var entries [][]byte
	var incarnations [namespaceCount][sessionCount]uint64
	releases, batch := make([]*meridianv1.Request, loopCount), &peerpb.Batch{}
	for count := range requestCount {
		loop := count % loopCount
		request, namespace, session := releases[loop], random.IntN(namespaceCount), loop/64%sessionCount
		if request == nil {
			request = buildAcquire(uint64(1+session), false, fmt.Sprint("book-", random.Uint32()))
			request.Namespace, request.Incarnation = current.Namespaces[namespace].Name, incarnations[namespace][session]
		}
		leader.identity, leader.entries, releases[loop] = protocol.IdentityID(session%4), nil, nil
		if response := leader.write(request); response.Token != 0 {
			incarnations[namespace][session] = max(request.Incarnation, response.Incarnation)
			releases[loop] = buildRelease(request.SessionId, response.Token, request.Name)
			releases[loop].Namespace, releases[loop].Incarnation = request.Namespace, incarnations[namespace][session]
		}
		if batch.Segments = append(batch.Segments, leader.buildBatch(request).Segments...); (count+1)%batchSize == 0 {
			entries = append(entries, EncodeEntry(nil, LatestVersion, []*statepb.Command{{Kind: &statepb.Command_Batch{Batch: batch}}}))
			batch = &peerpb.Batch{}
		}
	}

	b.Run("follower", func(b *testing.B) {
		for b.Loop() {
			follower := newReplica()
			follower.context.Output = nil
			for _, entry := range entries {
				require.NoError(b, follower.state.Apply(follower.context, entry))
			}
			for index, table := range follower.state.Tables() {
				require.Equal(b, leader.state.Tables()[index].Revision, table.Revision)
			}
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*requestCount), "ns/op")
	})
}

// BenchmarkApplyInModes releases a random one of 10,000 grants, and acquires another in its session. The grants are
// of distinct locks, or all of one.
func BenchmarkApplyInModes(b *testing.B) {
	const grantCount = 10_000
	for _, mode := range []protocol.Mode{protocol.ModeExclusive, protocol.ModeShared, protocol.NewMode(false, grantCount)} {
		for _, holdersPerLock := range []int{1, 2, grantCount} {
			if holdersPerLock <= mode.GetHolderLimit() {
				b.Run(fmt.Sprintf("%s/holders=%d", mode, holdersPerLock), func(b *testing.B) { measureGrants(b, mode, grantCount, holdersPerLock) })
			}
		}
	}
}

func measureGrants(b *testing.B, mode protocol.Mode, grantCount, holdersPerLock int) {
	f, random := newFixture(b), rand.New(rand.NewPCG(1, 4))
	buildRequest := func(i int) *meridianv1.Request {
		request := buildAcquire(uint64(1+i), false, fmt.Sprint("account/", i/holdersPerLock))
		request.Shared, request.Permits = mode.IsShared(), mode.GetPermitCount()
		return request
	}
	incarnations, tokens := make([]uint64, grantCount), make([]int64, grantCount)
	for i := range grantCount {
		response := f.write(buildRequest(i))
		incarnations[i], tokens[i] = response.Incarnation, response.Token
	}

	var entries [][]byte
	revision := f.getTable().Revision
	for count := 0; count < b.N; {
		batch := &peerpb.Batch{}
		for end := min(count+256, b.N); count < end; count += 2 {
			i := random.IntN(grantCount)
			acquire := buildRequest(i)
			for _, request := range []*meridianv1.Request{buildRelease(acquire.SessionId, tokens[i], acquire.Name), acquire} {
				request.Incarnation = incarnations[i]
				batch.Segments = append(batch.Segments, f.buildBatch(request).Segments...)
			}
			revision += 2
			tokens[i] = int64(revision)
		}
		entries = append(entries, EncodeEntry(nil, LatestVersion, []*statepb.Command{{Kind: &statepb.Command_Batch{Batch: batch}}}))
	}

	f.context.Output = nil
	b.ResetTimer()
	for _, entry := range entries {
		require.NoError(b, f.state.Apply(f.context, entry))
	}
	require.Equal(b, revision, f.getTable().Revision)
}
