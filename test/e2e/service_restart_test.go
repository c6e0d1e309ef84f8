package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/httpfence"
)

// serviceLoad has holders that send requests during their grants, and go on sending them after the release.
type serviceLoad struct {
	lock                   string
	url                    atomic.Pointer[string]
	validCount, staleCount atomic.Int64
}

func (l *serviceLoad) sendClaim(ctx context.Context, claim fence.Claim) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, *l.url.Load(), nil)
	if err != nil {
		return err
	}
	httpfence.AddClaim(request.Header, l.lock, claim)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.Join(httpfence.CheckResponse(response), fmt.Errorf("status %s", response.Status))
	}
	return nil
}

func (l *serviceLoad) runHolder(ctx context.Context, t *testing.T, session *client.Session, options []client.CallOption) {
	var previous fence.Claim
	for ctx.Err() == nil {
		grant, err := session.Acquire(ctx, l.lock, append(slices.Clip(options), client.WithWaitForAvailability())...)
		if err != nil {
			time.Sleep(pollInterval)
			continue
		}
		claim := fence.NewClaim(grant)
		if err := l.sendClaim(ctx, claim); err == nil {
			l.validCount.Add(1)
		} else if grant.Valid() {
			assert.NotErrorIs(t, err, fence.ErrStaleToken, claim)
		}
		var release sync.WaitGroup
		release.Go(func() { _ = grant.Release(ctx) }) // The session's end releases it otherwise.
		for _, ended := range []fence.Claim{claim, claim, claim, claim, previous} {
			if errors.Is(l.sendClaim(ctx, ended), fence.ErrStaleToken) {
				l.staleCount.Add(1)
			}
		}
		release.Wait()
		previous = claim
	}
}

// Each new process first receives the earliest claim that any process has accepted, and then the load.
func checkServiceFenceAcrossProcesses(t *testing.T, c *testCluster) {
	binary, claimsPath := filepath.Join(t.TempDir(), "service"), filepath.Join(t.TempDir(), "claims")
	output, err := exec.CommandContext(c.ctx, "go", "build", "-o", binary, "./testdata/fencedservice").CombinedOutput()
	require.NoError(t, err, "%s", output)
	load := &serviceLoad{lock: usEast + "/restarted"}
	load.url.Store(new(""))
	var holders sync.WaitGroup
	defer holders.Wait()
	ctx, stopLoad := context.WithCancel(c.ctx)
	defer stopLoad()
	shared, permit := []client.CallOption{client.WithShared()}, []client.CallOption{client.WithPermits(2)}
	for _, options := range [][]client.CallOption{nil, nil, shared, shared, permit, permit, permit} {
		session := c.newSession(usEast)
		holders.Go(func() { load.runHolder(ctx, t, session, options) })
	}

	var accepted []fence.Claim
	for range 4 {
		service := c.newCLI(usEast).startBinary(binary, load.lock, claimsPath)
		newProcess := &serviceLoad{lock: load.lock}
		newProcess.url.Store(&service.waitForLine(`(http://\S+)`)[0])
		replacement := c.newCLI(usEast).startBinary(binary, load.lock, claimsPath)
		replacement.requireExit(1)
		require.Contains(t, replacement.stderr.String(), "another guard serves the state")
		if len(accepted) > 0 {
			_ = newProcess.sendClaim(ctx, accepted[0]) // requireNoLateClaim checks the outcome.
		}
		load.url.Store(newProcess.url.Load())
		validCount, staleCount := load.validCount.Load(), load.staleCount.Load()
		waitUntil(t, func(t *assert.CollectT) {
			assert.Greater(t, load.validCount.Load(), validCount+30)
			assert.Greater(t, load.staleCount.Load(), staleCount)
		})
		service.sendSignal(syscall.SIGKILL)
		service.requireExit(-1)
		load.url.Store(new(""))
		accepted = nil
		for line := range bytes.Lines(readFile(t, claimsPath)) {
			var claim fence.Claim
			require.NoError(t, json.Unmarshal(line, &claim))
			accepted = append(accepted, claim)
		}
	}
	requireNoLateClaim(t, accepted)
}

func requireNoLateClaim(t *testing.T, accepted []fence.Claim) {
	highestByMode := map[fence.Claim]int64{}
	for index, claim := range accepted {
		mode := claim
		mode.Token = 0
		for other, highest := range highestByMode {
			isCompatible := mode.Shared && other.Shared || mode.Permits > 0 && other.Permits > 0 && mode.Slot != other.Slot
			require.True(t, isCompatible || claim.Token >= highest, "request %d (%+v) follows token %d of %+v", index, claim, highest, other)
		}
		highestByMode[mode] = max(highestByMode[mode], claim.Token)
	}
	t.Logf("%d requests in the modes %v", len(accepted), highestByMode)
}
