package schedule

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
	"github.com/cinderholt/meridian/internal/platform/retry"
	"github.com/cinderholt/meridian/test/faults/workload"
)

// maxRecoveryTime is the promised time from the attestation after a power failure to a grant in every region.
const maxRecoveryTime = 30 * time.Second

// RunPowerFailures reboots the whole cluster repeatedly, and keeps one replica of each
// region down until every namespace grants again. It ignores the Has fields.
func RunPowerFailures(ctx context.Context, config Config) error {
	random := rand.New(rand.NewPCG(config.Seed, 0))
	for deadline := time.Now().Add(config.Duration); time.Now().Before(deadline); {
		retry.Sleep(ctx, config.getDelegationDuration())
		if err := config.injectFault(ctx, (*injection).failPower, random); err != nil {
			return err
		}
	}
	return nil
}

func (i *injection) failPower(ctx context.Context) error {
	var missing, restarted []string
	for _, region := range i.Cluster.ListRegions() {
		missing = append(missing, workload.DrawElement(i.random, i.Cluster.Config().ListReplicas(region)))
	}
	for _, node := range i.Cluster.ListNodes() {
		if !slices.Contains(missing, node.Name) {
			restarted = append(restarted, node.Name)
		}
	}
	i.logFault("reboot every node, and keep %v down", missing)
	sites := i.Cluster.ListSites()
	if err := errors.Join(i.Cluster.CheckProcesses(), i.Cluster.Kill(sites...), i.Cluster.EmulateReboot(sites...)); err != nil {
		return err
	}
	if err := i.Cluster.StartNodes(ctx, restarted...); err != nil {
		return err
	}
	if err := i.attestStopped(ctx, restarted[0], missing); err != nil {
		return err
	}
	attestedAt := time.Now()
	i.Workload.RequireGrantsBefore(ctx, attestedAt.Add(maxRecoveryTime))
	i.logFault("%s: the wait for grants ended after %s", i.name, time.Since(attestedAt).Round(time.Millisecond))
	retry.Sleep(ctx, workload.DrawDuration(i.random, 0, i.getDelegationDuration()))
	return errors.Join(i.Cluster.StartNodes(ctx, missing...), i.Cluster.WaitUntilReady(ctx))
}

// attestStopped is `meridian attest stopped`, through the gateways of target.
func (i *injection) attestStopped(ctx context.Context, target string, nodes []string) error {
	operator, err := i.Cluster.Connect(ctx, target)
	if err != nil {
		return err
	}
	return errors.Join(clusterstatus.AttestStopped(ctx, operator, nodes), operator.Close())
}
