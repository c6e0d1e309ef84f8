package conformance_test

import (
	"bufio"
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
	"github.com/cinderholt/meridian/test/conformance/drivertest"
)

var massLossTermCount = flag.Int("mass-loss-terms", 0, "replaces the term count of each holder, for measurements")

const (
	// A holder takes the arguments FORM SET_PREFIX TERM_COUNT, and leads the elections 0 to TERM_COUNT-1, with
	// holderSetSize in each set. It prints "leading", and later the Unix milliseconds of its last stop notice.
	holderDirectory = "testdata/massloss/"
	holderSetSize   = 10_000
	holderTimeout   = 3 * time.Minute
	// cutInterval keeps two holders from needing the CPUs at the same time.
	cutInterval = 2500 * time.Millisecond
	// successorStride spreads the successor's waits over the elections. One expiry frees all of a set.
	successorStride = 100
)

// massLossHolders has each way to learn of a loss. The counts leave a margin for a busy machine.
var massLossHolders = []struct {
	language, form string
	termCount      int
}{
	{"java", "grants", 12_000},
	{"java", "listener", 12_000},
	{"java", "threads", 1000},
	{"java", "interruptions", 1000},
	{"python", "listener", 6000},
	{"python", "threads", 1000},
	{"python", "asyncio", 6000},
	{"typescript", "signals", 12_000},
	{"go", "contexts", 12_000},
}

func buildHolder(t *testing.T, language string) []string {
	if language == "go" {
		path := filepath.Join(t.TempDir(), "holder")
		output, err := exec.CommandContext(t.Context(), "go", "build", "-o", path, "./"+holderDirectory).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return []string{path}
	}
	drivertest.BuildDriver(t, language)
	const javaTarget = "../../clients/java/target/"
	return map[string][]string{
		"java":       {"java", "-cp", javaTarget + "*:" + javaTarget + "dependency/*", holderDirectory + "Holder.java"},
		"python":     {"../../clients/python/.venv/bin/python", holderDirectory + "holder.py"},
		"typescript": {"node", holderDirectory + "holder.mjs"},
	}[language]
}

func TestMassLossIsReportedBeforeTheSuccessorsGrant(t *testing.T) {
	binary, err := devcluster.BuildBinary(t.Context(), t.TempDir())
	require.NoError(t, err)
	programs := map[string][]string{}
	for _, language := range append(drivertest.ListLanguages(t), "go") {
		programs[language] = buildHolder(t, language)
	}
	options := devcluster.Options{Binary: binary, DataDirectory: t.TempDir(), Regions: []string{region}}
	cluster, err := devcluster.Start(t.Context(), options)
	require.NoError(t, err)
	defer cluster.Stop()

	// The holders start one after another. Only then are they cut off, so their waits for the TTL overlap.
	var subtests, starts sync.WaitGroup
	var startTurn, cutTurn sync.Mutex
	starts.Add(1)
	for _, holder := range massLossHolders {
		if programs[holder.language] == nil {
			continue
		}
		starts.Add(1)
		finishStart := sync.OnceFunc(starts.Done)
		subtests.Go(func() {
			defer finishStart() // The flag -run can omit the subtest.
			t.Run(holder.language+"-"+holder.form, func(t *testing.T) {
				defer finishStart()
				loss := func() *massLoss {
					startTurn.Lock()
					defer startTurn.Unlock()
					termCount := cmp.Or(*massLossTermCount, holder.termCount)
					return startMassLoss(t, cluster, programs[holder.language], holder.form, termCount)
				}()
				finishStart()
				starts.Wait()
				cutTurn.Lock()
				time.AfterFunc(cutInterval, cutTurn.Unlock)
				loss.checkNotices(t)
			})
		})
	}
	starts.Done()
	subtests.Wait()
}

// massLoss is a holder behind proxies, and a successor that waits for its elections.
type massLoss struct {
	proxies
	output     *bufio.Scanner
	grantTimes chan time.Time
}

func startMassLoss(t *testing.T, cluster *devcluster.Cluster, program []string, form string, termCount int) *massLoss {
	ctx, cancel := context.WithTimeout(t.Context(), holderTimeout)
	t.Cleanup(cancel)
	loss := &massLoss{grantTimes: make(chan time.Time, termCount)}
	settings, err := cluster.GetClientSettings(region)
	require.NoError(t, err)
	for index, endpoint := range settings.Endpoints {
		proxy, err := wanproxy.StartClientProxy(endpoint)
		require.NoError(t, err)
		t.Cleanup(proxy.Close)
		loss.proxies, settings.Endpoints[index] = append(loss.proxies, proxy), proxy.Endpoints[0]
	}
	setPrefix := region + "/" + strings.ReplaceAll(t.Name(), "/", "-")
	holder := exec.CommandContext(ctx, program[0], program[1:]...)
	holder.Args = append(holder.Args, form, setPrefix, strconv.Itoa(termCount))
	holder.Env, holder.Stderr = append(os.Environ(), settings.FormatEnvironment()...), t.Output()
	output, err := holder.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, holder.Start())
	t.Cleanup(func() { _ = holder.Wait() })
	loss.output = bufio.NewScanner(output)
	require.Equal(t, "leading", loss.readLine(t))

	successor, err := cluster.Connect(ctx, region)
	require.NoError(t, err)
	t.Cleanup(func() { successor.Close() })
	session, err := successor.NewSession()
	require.NoError(t, err)
	for index := 0; index < termCount; index += successorStride {
		path := fmt.Sprintf("%s%d/%d", setPrefix, index/holderSetSize, index)
		go func() {
			if _, err := session.Acquire(ctx, path, client.WithWaitForAvailability()); err == nil {
				loss.grantTimes <- time.Now()
			}
		}()
		polltest.WaitUntil(t, stepTimeout, func() bool {
			state, err := successor.Get(ctx, path)
			return err == nil && state.WaiterCount > 0
		})
	}
	return loss
}

func (l *massLoss) readLine(t *testing.T) string {
	require.True(t, l.output.Scan(), "the holder has ended")
	return l.output.Text()
}

func (l *massLoss) checkNotices(t *testing.T) {
	require.Empty(t, l.grantTimes, "the holder has lost a term before the cut")
	l.stallRequests()
	l.stallResponses()
	defer l.restoreLinks()
	milliseconds, err := strconv.ParseInt(l.readLine(t), 10, 64)
	require.NoError(t, err)
	select {
	case firstGrantAt := <-l.grantTimes:
		margin := firstGrantAt.Sub(time.UnixMilli(milliseconds)).Round(time.Millisecond)
		t.Logf("the last notice preceded the successor's first grant by %s", margin)
		require.Positive(t, margin)
	case <-time.After(stepTimeout):
		require.Fail(t, "the successor has no grant")
	}
}
