package global

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/directory"
)

func TestMinorityOfWallClocksDoesNotSetTokens(t *testing.T) {
	c := startCluster(t)
	for _, year := range []int{1970, 2026, 2150, 9999} {
		for _, node := range []*testNode{c.findLeader(), c.nodes["witness-1"], c.nodes["witness-2"]} {
			node.wallClockYear = year
		}
		c.runFor(2 * wallClockQueryInterval)
		name := fmt.Sprint("year-", year)
		created := directory.FindNamespace(c.requireAdminSuccess(newCreateRequest(name)).Directory, name)
		require.WithinDuration(t, c.nodes["a"].WallTime(), time.Unix(0, created.TokenFloor), maxWallClockAge)
	}
}
