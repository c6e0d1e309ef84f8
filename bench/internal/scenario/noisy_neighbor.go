package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/bench/internal/cohort"
	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/testutil/floodtest"
)

const (
	floodIdentity = "flooder"
	floodDuration = 4 * time.Second
	// Each flood follows a quiet interval, whose last quietDuration gives the normal p99.
	floodPeriod   = floodDuration + 3*time.Second
	quietDuration = 2 * time.Second
)

func addFloodIdentity(cfg *config.Config) {
	cfg.Access = append(cfg.Access, config.AccessRule{Identity: floodIdentity, Namespaces: []string{config.Wildcard}, Rights: []string{"lock"}})
}

// openFloodSession connects floodIdentity to the gateways of region, with the hot namespace as its target.
func (t *trial) openFloodSession(ctx context.Context, region string) (floodtest.Target, *client.Session, error) {
	directory := t.cluster.CertificateDirectory()
	settings, settingsErr := t.cluster.GetClientSettings(region)
	issueErr := pki.IssueClientCertificate(directory, floodIdentity, time.Hour)
	tlsConfig, err := client.LoadTLS(settings.CAFile, pki.GetCertificatePath(directory, floodIdentity), pki.GetKeyPath(directory, floodIdentity))
	target := floodtest.Target{Config: client.Config{Endpoints: settings.Endpoints, TLS: tlsConfig}, Namespace: hotRegion, LockCount: t.scaleCount(60_000)}
	if err := errors.Join(settingsErr, issueErr, err); err != nil {
		return target, nil, err
	}
	pool, err := cohort.OpenPool(ctx, target.Config, 1, 1)
	if err != nil {
		return target, nil, err
	}
	t.pools = append(t.pools, pool)
	return target, pool.Sessions[0], nil
}

// noisyNeighbor runs each flood in turn from floodRegion, beside another identity's
// peak population, which sends a tenth of its usual traffic.
type noisyNeighbor struct{ floodRegion string }

func (n noisyNeighbor) run(ctx context.Context, t *trial) error {
	floods, err := floodtest.SelectFloods(t.FloodNames)
	if err != nil {
		return err
	}
	target, session, err := t.openFloodSession(ctx, n.floodRegion)
	if err != nil {
		return err
	}
	grants, err := target.HoldLocks(ctx, session)
	if err != nil {
		return err
	}

	getFloodEnd := func(index int) time.Duration { return time.Duration(index+1) * floodPeriod }
	measured, usage, err := t.runMeasuredLoad(ctx, getFloodEnd(len(floods)-1), []string{"--rate=30000"}, func() (err error) {
		for index, flood := range floods {
			t.sleepUntil(ctx, getFloodEnd(index)-floodDuration)
			floodContext, cancel := context.WithDeadline(ctx, t.startTime.Add(getFloodEnd(index)))
			if err := flood.Run(floodContext, target); err != nil {
				t.outcome.Failures = append(t.outcome.Failures, err.Error())
			}
			cancel()
		}
		return nil
	})
	if err != nil {
		return err
	}
	for index, flood := range floods {
		start := getFloodEnd(index) - floodDuration
		normalP99 := getLocalP99(measured, start-quietDuration, start, hotRegion)
		t.outcome.ExpectAtMost("local acquire p99 beside "+flood.Name+", ms", getLocalP99(measured, start, getFloodEnd(index), hotRegion), 2*normalP99)
	}
	var lostCount int64
	for _, grant := range grants {
		if !grant.Valid() {
			lostCount++
		}
	}
	t.outcome.ExpectZero("grants that the flooding identity lost", lostCount)
	t.recordHealthyUsage(usage)
	return nil
}

// runFullGroup lets one identity add state through many namespaces until it is rejected,
// beside another identity's traffic. Each replica needs about 2 GiB of memory.
func runFullGroup(ctx context.Context, t *trial) error {
	const namespaceCount, maxLockCount, concurrency, fillDuration = 36, 1 << 20, 256, time.Minute
	_, session, err := t.openFloodSession(ctx, hotRegion)
	if err != nil {
		return err
	}
	neighbor, err := t.openPool(ctx, 1, 1, "neighbor")
	if err != nil {
		return err
	}
	operator := neighbor.Clients[0]
	getNamespace := func(index int) string { return fmt.Sprint("filled-", index%namespaceCount) }
	if err := load.RunConcurrently(ctx, namespaceCount, namespaceCount, func(ctx context.Context, index int) error {
		creation := &meridianv1.CreateNamespace{Name: getNamespace(index), Group: hotRegion}
		_, err := operator.Admin(ctx, &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_CreateNamespace{CreateNamespace: creation}})
		return err
	}); err != nil {
		return err
	}

	var fillEnd time.Duration
	value := client.WithValue(make([]byte, protocol.MaxValueSize))
	measured, usage, err := t.runMeasuredLoad(ctx, baseline+fillDuration, []string{"--rate=30000"}, func() error {
		t.sleepUntil(ctx, baseline)
		rejection := load.RunConcurrently(ctx, maxLockCount, concurrency, func(ctx context.Context, index int) error {
			_, err := session.TryAcquire(ctx, fmt.Sprint(getNamespace(index), "/", index), value)
			return err
		})
		if !errors.Is(rejection, client.ErrResourceExhausted) {
			return fmt.Errorf("expected the filling identity to reach its share: %w", rejection)
		}
		t.logProgress("the filling identity got: %v", rejection)
		fillEnd = min(time.Since(t.startTime), baseline+fillDuration)
		_, err := neighbor.AcquireLocks(ctx, cohort.NewLocks(hotRegion+"/neighbor-", 10_000, 0))
		return err
	})
	if err != nil {
		return err
	}
	t.outcome.ExpectAtMost("local acquire p99 while the group fills, ms", getLocalP99(measured, baseline, fillEnd, hotRegion), 2*getLocalP99(measured, 0, baseline, hotRegion))
	t.recordHealthyUsage(usage)
	report, err := clusterstatus.BuildReport(ctx, operator)
	if err == nil && !slices.ContainsFunc(report.Warnings, func(warning clusterstatus.Warning) bool { return warning.Code == "state_nearly_full" }) {
		err = fmt.Errorf("expected the warning state_nearly_full, got %v", report.Warnings)
	}
	return err
}
