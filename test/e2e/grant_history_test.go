package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
)

const auditedNamespace = "audited"

var wholeHistory = client.HistoryQuery{Path: auditedNamespace + "/", IsPrefix: true}

type seenGrant struct {
	name, label             string
	token                   int64
	requestedAt, receivedAt time.Time
}

// auditedLoad records every grant that its workers get.
type auditedLoad struct {
	*testCluster
	reader *client.Client
	mutex  sync.Mutex
	grants []seenGrant
}

func (c *testCluster) startAuditedLoad(region string) *auditedLoad {
	load := &auditedLoad{testCluster: c, reader: c.newClient(region)}
	for index := range 4 {
		label := fmt.Sprint("worker-", index)
		session := c.newSession(region, client.WithLabel(label))
		var worker sync.WaitGroup
		c.t.Cleanup(worker.Wait)
		worker.Go(func() {
			for ; c.ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				seen := seenGrant{name: fmt.Sprint("lock-", rand.IntN(8)), label: label, requestedAt: time.Now()}
				if grant, err := session.Acquire(c.ctx, auditedNamespace+"/"+seen.name); err == nil {
					seen.token, seen.receivedAt = grant.Token(), time.Now()
					load.mutex.Lock()
					load.grants = append(load.grants, seen)
					load.mutex.Unlock()
					_ = grant.Release(c.ctx) // A takeover ends it too.
				}
			}
		})
	}
	return load
}

func (l *auditedLoad) listSeenGrants() []seenGrant {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.grants)
}

func (l *auditedLoad) waitForGrants() {
	count := len(l.listSeenGrants())
	waitUntil(l.t, func(t *assert.CollectT) { require.Greater(t, len(l.listSeenGrants()), count+20) })
}

// checkHistory requires that each seen grant is listed or lies in a gap, and that no two listed grants conflict.
func (l *auditedLoad) checkHistory() (gaps []*client.HistoryRecord) {
	t, seenGrants := l.t, l.listSeenGrants()
	byToken, lastByName := map[int64]*client.HistoryRecord{}, map[string]*client.HistoryRecord{}
	for record, err := range l.reader.ListHistory(l.ctx, wholeHistory, client.WithWaitForAvailability()) {
		require.NoError(t, err)
		if record.Token == 0 {
			gaps = append(gaps, record)
			continue
		}
		if last := lastByName[record.Name]; last != nil {
			require.Greater(t, record.Token, last.Token)
			if last.EndCause != meridianv1.EndCause_END_CAUSE_UNKNOWN && !record.IsStartEstimated {
				require.True(t, last.EndedAtUs != 0 && last.EndedAtUs <= record.GrantedAtUs, "%v overlaps %v", last, record)
			}
		}
		byToken[record.Token], lastByName[record.Name] = record, record
	}
	for _, seen := range seenGrants {
		startedAt, endedAt := seen.requestedAt.UnixMicro(), seen.receivedAt.UnixMicro()
		if record := byToken[seen.token]; record != nil {
			require.Equal(t, []string{seen.name, seen.label}, []string{record.Name, record.Label})
			require.True(t, record.IsStartEstimated || startedAt <= record.GrantedAtUs && record.GrantedAtUs <= endedAt, "%v is not %+v", record, seen)
		} else {
			require.True(t, slices.ContainsFunc(gaps, func(gap *client.HistoryRecord) bool { return gap.GrantedAtUs <= endedAt && startedAt <= gap.EndedAtUs }),
				"%+v is neither listed nor in one of the gaps %v", seen, gaps)
		}
	}
	return gaps
}

// waitForHistory checks each answer, until a replica has fetched all but gapCount ranges.
func (l *auditedLoad) waitForHistory(gapCount int) {
	l.waitForGrants()
	deadline := time.Now().Add(stepTimeout)
	for gaps := l.checkHistory(); len(gaps) > gapCount; gaps = l.checkHistory() {
		require.True(l.t, time.Now().Before(deadline), "expected at most %d gaps: %v", gapCount, gaps)
		time.Sleep(200 * time.Millisecond)
	}
}

func TestHistorySurvivesRandomFaults(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: threeRegions, Timing: shortTiming})
	cli, owner := c.newCLI(euCentral), usEast
	cli.runCommand("namespace", "create", auditedNamespace, "--region", owner, "--history", "1h")
	load := c.startAuditedLoad(euCentral)
	load.waitForHistory(0)

	faults := []func(){
		func() {
			owner = map[string]string{usEast: saEast, saEast: usEast}[owner]
			cli.runCommand("namespace", "move", auditedNamespace, "--to", owner)
		},
		func() {
			leader := c.findLeader(owner)
			require.NoError(t, c.Kill(leader))
			load.waitForHistory(0)
			c.recoverNodes(leader)
		},
		func() { // The replica that has lost its archive then leads.
			leader := c.findLeader(owner)
			require.NoError(t, c.Kill(leader))
			require.NoError(t, c.WipeDisk(leader))
			c.recoverNodes(leader)
			c.changeMember("transfer-leadership", c.getNode(leader).NodeSpec)
		},
	}
	for _, index := range rand.Perm(len(faults)) {
		t.Log("fault", index)
		faults[index]()
		load.waitForHistory(0)
	}

	require.NoError(t, c.Partition(owner))
	waitUntil(t, func(t *assert.CollectT) {
		response, err := load.reader.Get(c.ctx, auditedNamespace+"/lock-0")
		require.NoError(t, err)
		require.NotEqual(t, owner, response.Region)
	})
	load.waitForHistory(1)
	require.Equal(t, meridianv1.GapCause_GAP_CAUSE_TAKEOVER, load.checkHistory()[0].GapCause)
	c.Heal()
	cli.waitForOwner(auditedNamespace, owner)
	load.waitForHistory(1)
	require.NotZero(t, load.checkHistory()[0].GrantedAtUs, "the grants before the takeover are listed again")
}

// Every disk of the group returns to a copy, with its archive.
func TestHistoryStatesTheGapOfARecovery(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: oneRegion, Timing: shortTiming})
	c.newCLI(usEast).runCommand("namespace", "create", auditedNamespace, "--history", "1h")
	load, replicas, copyDirectory := c.startAuditedLoad(usEast), c.Config().ListReplicas(usEast), t.TempDir()
	for gapCount, copyDisk := range []func(target, backupDirectory string) error{c.SaveDisk, c.RestoreDisk} {
		load.waitForGrants()
		require.NoError(t, c.Kill(replicas...))
		for _, replica := range replicas {
			require.NoError(t, copyDisk(replica, copyDirectory))
		}
		c.recoverNodes(replicas...)
		load.waitForHistory(gapCount)
	}
	require.Equal(t, meridianv1.GapCause_GAP_CAUSE_TAKEOVER, load.checkHistory()[0].GapCause)
}

func TestHistoryCommand(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	cli, path := c.newCLI(usEast), usEast+"/ledger"
	require.Contains(t, cli.runFailingCommand(exitConflict, "history", path), "has no history")
	require.Contains(t, cli.runFailingCommand(exitUsage, "namespace", "set-history", usEast, "5s"), "from 1m to 3660d")
	require.Contains(t, cli.runFailingCommand(exitUsage, "history", path, "--at", "noon"), "must be a time")
	cli.runCommand("namespace", "set-history", usEast, "30d", "--history-size", "20MiB")
	require.Contains(t, cli.runFailingCommand(exitUsage, "history", path, "--at", "2100-01-01"), "is in the future")
	require.Contains(t, cli.runCommand("namespace", "set-history", usEast, "24h"), "24h0m0s in at most 20 MiB")

	firstToken := cli.acquireAndRelease(path)
	cli.acquireAndRelease(path + "-2")
	held := c.acquireLock(usEast, path, client.WithLabel("host-7"))
	listLines := func(arguments ...string) (lines []map[string]any) {
		for text := range strings.Lines(cli.runCommand(append([]string{"history", path, "--json"}, arguments...)...)) {
			lines = append(lines, map[string]any{})
			require.NoError(t, json.Unmarshal([]byte(text), &lines[len(lines)-1]))
		}
		return lines
	}
	lines := listLines()
	require.Len(t, lines, 3)
	require.Equal(t, "not_enabled", lines[0]["gap"])
	require.NotContains(t, lines[0], "token")
	require.Equal(t, fmt.Sprint(firstToken), lines[1]["token"])
	require.NotEmpty(t, lines[1]["identity"])
	require.NotEmpty(t, lines[1]["end_cause"])
	require.Subset(t, lines[2], map[string]any{"token": fmt.Sprint(held.Token()), "label": "host-7", "mode": "exclusive", "ended_at": nil, "end_cause": nil})
	require.Len(t, listLines("--prefix"), 4)
	require.Equal(t, lines[1:2], listLines("--at", lines[1]["granted_at"].(string)))
	require.Equal(t, lines[2:], listLines("--since", "0s"))

	// A follower continues from its cursor at a restarted region, and gets the end of the held grant.
	readUpdate := func(cursor string) client.HistoryUpdate {
		ctx, cancel := context.WithTimeout(c.ctx, stepTimeout)
		defer cancel()
		for update, err := range c.newClient(usEast).FollowHistory(ctx, client.HistoryQuery{Path: path}, cursor) {
			require.NoError(t, err)
			if len(update.Records) > 0 {
				return update
			}
		}
		return client.HistoryUpdate{}
	}
	first := readUpdate("")
	require.Len(t, first.Records, 4)
	require.NoError(t, held.Release(c.ctx))
	require.NoError(t, c.Kill(usEast))
	c.recoverNodes(usEast)
	next := readUpdate(first.Cursor).Records
	require.Len(t, next, 1)
	require.Equal(t, []any{held.Token(), first.Records[3].GrantedAtUs, meridianv1.EndCause_END_CAUSE_RELEASED}, []any{next[0].Token, next[0].GrantedAtUs, next[0].EndCause})

	cli.runCommand("namespace", "set-history", usEast, "off")
	reader := c.newClient(usEast)
	waitUntil(t, func(t *assert.CollectT) {
		for _, err := range reader.ListHistory(c.ctx, client.HistoryQuery{Path: path}) {
			require.ErrorIs(t, err, client.ErrFailedPrecondition)
		}
	})

	// The cursor has no meaning in a later history of the namespace, nor in that of another.
	cli.runCommand("namespace", "set-history", usEast, "1h")
	cli.runCommand("namespace", "create", auditedNamespace, "--history", "1h")
	for _, namespace := range []string{usEast, auditedNamespace} {
		waitUntil(t, func(t *assert.CollectT) {
			for _, err := range reader.FollowHistory(c.ctx, client.HistoryQuery{Path: namespace + "/ledger"}, first.Cursor) {
				require.ErrorIs(t, err, client.ErrInvalidArgument)
				break
			}
		})
	}
}
