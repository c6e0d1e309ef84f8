package e2e

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/pgfence"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/testutil/postgrestest"
)

const contenderRoundCount = 3

func TestFiveRegionsWithDefaultTiming(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	c.runStep("lock contenders", testLockContenders)
	c.runStep("election contenders", testElectionContenders)
	c.runStep("killed regional leader", testKilledRegionalLeader)
	c.runStep("all processes killed", testAllProcessesKilled)
}

func testLockContenders(t *testing.T, c *testCluster) {
	// mkdir fails if another contender is in the critical section.
	const script = `cd "$0" && mkdir section && echo "$MERIDIAN_TOKEN" >> tokens && sleep 0.1 && rmdir section`
	outputDirectory := t.TempDir()
	var contenders []*process
	for _, region := range slices.Repeat(c.ListRegions(), contenderRoundCount) {
		contenders = append(contenders, c.newCLI(region).startCommand("lock", "us-east/contended", "--", "sh", "-c", script, outputDirectory))
	}
	for _, contender := range contenders {
		contender.requireExit(0)
	}
	var tokens []int64
	for line := range strings.Lines(string(readFile(t, filepath.Join(outputDirectory, "tokens")))) {
		tokens = append(tokens, parseInteger(t, line))
	}
	require.Len(t, tokens, len(contenders))
	require.IsIncreasing(t, tokens)
}

func testElectionContenders(t *testing.T, c *testCluster) {
	const path = "eu-central/matcher"
	var checker grantChecker
	var candidates errgroup.Group
	observer := c.newClient(euCentral)
	for _, region := range slices.Repeat(c.ListRegions(), contenderRoundCount) {
		session := c.newSession(region)
		candidates.Go(func() error {
			leadership, err := session.Campaign(c.ctx, path, []byte(region))
			if err != nil {
				return err
			}
			checker.recordGrant(t, leadership.Grant)
			if state, err := observer.Get(c.ctx, path); assert.NoError(t, err) {
				assert.Equal(t, leadership.Token(), state.Token)
				assert.Equal(t, region, string(state.Value))
			}
			return leadership.Resign(c.ctx)
		})
	}
	require.NoError(t, candidates.Wait())
	require.False(t, c.newCLI(saEast).getLock(path).Held)
}

func testKilledRegionalLeader(t *testing.T, c *testCluster) {
	load := c.startLoad(usEast, usEast, euCentral)
	leader := c.findLeader(usEast)
	require.NoError(t, c.Kill(leader))
	c.requireLeasesRenewed(load)
	c.recoverNodes(leader)
	load.requireNoLockLost()
}

func testAllProcessesKilled(t *testing.T, c *testCluster) {
	load := c.startLoad(saEast, saEast, usEast)
	tokens := map[string]int64{}
	for _, region := range c.ListRegions() {
		tokens[region] = c.newCLI(region).acquireAndRelease(region + "/restart")
	}
	require.NoError(t, c.Kill(c.ListSites()...))
	c.recoverNodes(c.ListSites()...)
	for region, token := range tokens {
		require.Greater(t, c.newCLI(region).acquireAndRelease(region+"/restart"), token)
	}
	load.waitForProgress()
}

func TestIsolatedOwnerIsFencedAndFailsBack(t *testing.T) {
	const path = "us-east/settlement"
	c := startCluster(t, devcluster.Options{Timing: shortTiming})
	database, err := pgx.Connect(c.ctx, postgrestest.StartForTest(t).URL)
	require.NoError(t, err)
	defer database.Close(c.ctx)
	require.NoError(t, pgfence.CreateTable(c.ctx, database))
	_, err = database.Exec(c.ctx, "CREATE TABLE ledger (id serial, token bigint)")
	require.NoError(t, err)

	load := c.startLoad(usEast, usEast, euCentral)
	healthyLoad := c.startLoad(euCentral, euCentral)
	holder := c.newCLI(usEast).startCommand("lock", "--ttl", shortTTL.String(), path, "--",
		"sh", "-c", `trap '' TERM; echo "$$ $MERIDIAN_TOKEN"; exec sleep 600`)
	fields := holder.waitForLine(`(\d+) (\d+)`)
	childPID, oldToken := int(parseInteger(t, fields[0])), parseInteger(t, fields[1])
	require.NoError(t, writeLedger(c.ctx, database, path, oldToken))
	waiter := c.startAcquire(c.newSession(euCentral), path)
	c.waitForWaiterCount(path, 1)

	require.NoError(t, c.Partition(usEast))
	grant := receiveValue(t, waiter).requireGrant(t)
	requireProcessGone(t, childPID)
	require.ErrorIs(t, context.Cause(load.heldGrant.Context()), client.ErrLockLost)
	holder.requireExit(exitLockLost)
	require.Greater(t, grant.Token(), oldToken)

	require.NoError(t, writeLedger(c.ctx, database, path, grant.Token()))
	require.ErrorIs(t, writeLedger(c.ctx, database, path, oldToken), fence.ErrStaleToken)
	var tokens []int64
	require.NoError(t, database.QueryRow(c.ctx, "SELECT array_agg(token ORDER BY id) FROM ledger").Scan(&tokens))
	require.Equal(t, []int64{oldToken, grant.Token()}, tokens)

	cli := c.newCLI(euCentral)
	require.NotEqual(t, usEast, cli.getLock(path).Region)
	c.newCLI(usEast).runFailingCommand(exitUnavailable, "get", path)
	cli.waitForWarning("region_unreachable")

	c.Heal()
	cli.waitForOwner(usEast, usEast)
	require.Equal(t, lockReport{Held: true, Token: grant.Token(), Region: usEast}, cli.getLock(path))
	require.True(t, grant.Valid(), "failback must keep the holder")
	load.waitForProgress()
	healthyLoad.requireNoLockLost()
}

func writeLedger(ctx context.Context, database *pgx.Conn, path string, token int64) error {
	return pgx.BeginFunc(ctx, database, func(tx pgx.Tx) error {
		if err := pgfence.Check(ctx, tx, path, token); err != nil {
			return err
		}
		_, err := tx.Exec(ctx, "INSERT INTO ledger (token) VALUES ($1)", token)
		return err
	})
}

func TestBothSidesOfSplitServeTheirOwnNamespaces(t *testing.T) {
	c := startCluster(t, devcluster.Options{Timing: shortTiming})
	loads := []*checkedLoad{
		c.startLoad(usEast, usEast, euCentral), c.startLoad(euCentral, euCentral),
		c.startLoad(apNortheast, apNortheast, apSoutheast), c.startLoad(apSoutheast, apSoutheast), c.startLoad(saEast, saEast),
	}
	smallSide := []string{usEast, euCentral}
	require.NoError(t, c.Partition(smallSide...))
	require.NoError(t, c.Restart(c.ctx, "eu-central-voter"))

	// The commands have no --timeout, so only a rejection ends them.
	var rejected []*process
	for _, region := range c.ListRegions() {
		for _, namespace := range c.ListRegions() {
			if slices.Contains(smallSide, region) != slices.Contains(smallSide, namespace) {
				rejected = append(rejected, c.newCLI(region).startCommand("lock", "--ttl", shortTTL.String(), namespace+"/remote", "--", "true"))
			}
		}
	}
	c.requireLeasesRenewed(loads...)
	for _, command := range rejected {
		command.requireExit(exitUnavailable)
	}

	c.Heal()
	c.newCLI(saEast).acquireAndRelease("us-east/remote")
	c.newCLI(usEast).waitUntilHealthy()
	for _, load := range loads {
		load.requireNoLockLost()
	}
}
