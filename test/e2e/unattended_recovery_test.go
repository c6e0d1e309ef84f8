package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
)

// These tests have the default timing. They log each time, and bound it loosely for busy machines.
const maxUnattendedRecoveryTime = time.Minute

func declareUniqueIDs(cfg *config.Config) { cfg.RecoverByMachines = new(true) }

// waitForMachines returns once the directory has recorded the machine of every voter of both tiers.
func (c *testCluster) waitForMachines() {
	c.t.Helper()
	c.waitForDirectory(func(t *assert.CollectT, current *meridianv1.Directory) {
		records := []*meridianv1.GroupMembers{current.VoterMembers}
		for _, group := range current.Groups {
			records = append(records, group.Members)
		}
		for _, record := range records {
			require.NotEmpty(t, record.GetNodes())
			require.Len(t, record.Machines, len(record.Nodes))
			require.False(t, slices.ContainsFunc(record.Machines, (*meridianv1.RecordedMachine).GetIsPending))
		}
	})
}

// Region sa-east is cut off during the power failure, and its takeover needs the confirmation of us-east.
func TestRegionServesAndConfirmsTakeoversAfterAPowerFailureWithAMinorityDown(t *testing.T) {
	const pinnedPath, takenPath = "vault/lock", "sa-east/lock"
	c := startCluster(t, devcluster.Options{Regions: []string{usEast, euCentral, saEast}, ReplicaCount: 5, EditConfig: declareUniqueIDs})
	c.newCLI(usEast).runCommand("namespace", "create", "vault", "--policy", "pinned", "--region", usEast)
	c.waitForMachines()
	down, rebooted := []string{"us-east-4", "us-east-5"}, []string{"us-east-1", "us-east-2", "us-east-3", "us-east-voter"}
	// Each holder learns nothing before its deadline.
	pinned := c.acquireLock(down[0], pinnedPath, client.WithTTL(15*time.Second))
	taken := c.acquireLock(saEast, takenPath, client.WithTTL(15*time.Second))

	require.NoError(t, c.Kill(usEast))
	require.NoError(t, c.EmulateReboot(down...))
	require.NoError(t, c.Partition(saEast))
	c.rebootNodes(rebooted...)
	startedAt := time.Now()
	c.requireSuccessor(euCentral, takenPath, taken)
	t.Log("the takeover is complete after", time.Since(startedAt))
	c.requireSuccessor(rebooted[0], pinnedPath, pinned)
	t.Log("the pinned namespace has granted after", time.Since(startedAt))
	require.Less(t, time.Since(startedAt), maxUnattendedRecoveryTime)

	load := c.startLoad("vault", euCentral)
	c.Heal()
	c.recoverNodes(down...)
	load.requireNoLockLost()
}

func TestVotersResumeAfterAPowerFailureWithAMinorityDown(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: []string{usEast, euCentral, saEast}, EditConfig: declareUniqueIDs})
	c.waitForMachines()
	load, voters := c.startLoad(usEast, usEast), c.Config().ListVoters()
	down, rebooted := voters[:len(voters)/2], voters[len(voters)/2:]
	require.NoError(t, c.Kill(down...))
	require.NoError(t, c.EmulateReboot(down...))
	c.rebootNodes(rebooted...)
	startedAt := time.Now()
	c.newCLI(usEast).runCommand("namespace", "create", "orders", "--timeout", maxUnattendedRecoveryTime.String())
	t.Log("the global group commits after", time.Since(startedAt))
	c.recoverNodes(down...)
	load.requireNoLockLost()
}
