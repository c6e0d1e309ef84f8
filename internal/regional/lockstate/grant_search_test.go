package lockstate

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// requireSearchesMatchScan compares each search among the grants of a lock with its definition.
func requireSearchesMatchScan(t *testing.T, table *Table, head lockstore.LockSlot) {
	const maxCount = 3
	var live []lockstore.LockSlot
	var endAges []time.Duration
	var firstRetained lockstore.LockSlot
	for index := range table.IterateGrants(head) {
		if endAges = append(endAges, table.GetHold(index).EndAge); table.HasLiveHolder(index) {
			live = append(live, index)
		} else if firstRetained == 0 && table.current.records.IsRetained(index) {
			firstRetained = index
		}
	}
	require.Equal(t, live[:min(len(live), maxCount)], table.ListOldestHolders(head, maxCount))
	require.Equal(t, firstRetained, table.FindRetainedGrant(head, table.current.records.IsRetained))
	if len(live) > 0 {
		require.Equal(t, live[len(live)-1], table.FindNewestHolder(head))
	}
	earliestAge, latestAge := table.GetHoldEnds(head)
	require.Equal(t, [...]time.Duration{slices.Min(endAges), slices.Max(endAges)}, [...]time.Duration{earliestAge, latestAge})
}

func TestSearchesAmongGrantsMatchAScan(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			f, random := newFixture(t), rand.New(rand.NewPCG(seed, 5))
			for step := range uint64(400) {
				table, sessionID := f.getTable(), 1+step/8+random.Uint64N(8)
				switch choice := random.IntN(12); {
				case choice < 5:
					request := buildAcquire(sessionID, false, "a")
					request.Shared, request.AcquireId = true, step+1
					request.MinHoldMs = pickItem(random, uint32(seed%2), 500, 1+random.Uint32N(3000))
					if f.write(request).Status == statusOK {
						require.Zero(t, table.CountHolders(table.FindLock("a")).Ended, "an acquisition ends every orphaned grant")
					}
				case choice < 7 && f.getLock("a").Held:
					holder := pickItem(random, f.getLock("a").Holders...)
					f.write(buildRelease(f.getLock("a").SessionId, holder.Token, "a"))
				case choice == 7 && table.FindSession(sessionID) != 0:
					f.apply(&statepb.Command{Kind: &statepb.Command_Expire{Expire: table.buildSessionList([]lockstore.SessionSlot{table.FindSession(sessionID)})}})
				case choice == 8:
					f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CLOSE_SESSION, SessionId: sessionID})
				case choice == 9:
					f.reclaim(2)
				default:
					f.apply(f.advanceClock(100 * time.Millisecond)...)
				}
				if head := table.FindLock("a"); head != 0 && random.IntN(3) == 0 {
					requireSearchesMatchScan(t, table, head)
				}
			}
		})
	}
}
