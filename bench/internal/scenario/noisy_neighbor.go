package scenario

import (
	"context"
	"errors"
	"time"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/floodtest"
	"github.com/cinderholt/meridian/internal/pki"
)

const (
	floodIdentity = "flooder"
	floodDuration = 4 * time.Second
	// Each flood follows a quiet interval, whose last quietDuration gives the normal p99.
	floodPeriod   = floodDuration + 3*time.Second
	quietDuration = 2 * time.Second
)

func addFloodIdentity(cfg *config.Config) {
	cfg.Access = append(cfg.Access, config.AccessRule{Identity: floodIdentity, Namespaces: []string{hotRegion}, Rights: []string{"lock"}})
}

// newFloodTarget returns the hot namespace, as floodIdentity reaches it from region.
func (t *trial) newFloodTarget(region string) (floodtest.Target, error) {
	directory := t.cluster.CertificateDirectory()
	settings, err := t.cluster.GetClientSettings(region)
	if err := errors.Join(err, pki.IssueClientCertificate(directory, floodIdentity, time.Hour)); err != nil {
		return floodtest.Target{}, err
	}
	tlsConfig, err := client.LoadTLS(settings.CAFile, pki.GetCertificatePath(directory, floodIdentity), pki.GetKeyPath(directory, floodIdentity))
	return floodtest.Target{Config: client.Config{Endpoints: settings.Endpoints, TLS: tlsConfig}, Namespace: hotRegion, LockCount: t.scaleCount(60_000)}, err
}

// noisyNeighbor runs each flood in turn from floodRegion, beside another identity's
// peak population, which sends a tenth of its usual traffic.
type noisyNeighbor struct{ floodRegion string }

func (n noisyNeighbor) run(ctx context.Context, t *trial) error {
	target, err := t.newFloodTarget(n.floodRegion)
	if err != nil {
		return err
	}
	holder, err := client.Connect(ctx, target.Config)
	if err != nil {
		return err
	}
	defer holder.Close()
	session, err := holder.NewSession()
	if err != nil {
		return err
	}
	grants, err := target.HoldLocks(ctx, session)
	if err != nil {
		return err
	}

	floods := floodtest.ListFloods()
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
	t.outcome.expectZero("grants that the flooding identity lost", lostCount)
	t.recordHealthyUsage(usage)
	return nil
}
