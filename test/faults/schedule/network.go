package schedule

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
	"github.com/cinderholt/meridian/internal/platform/retry"
	"github.com/cinderholt/meridian/test/faults/workload"
)

var networkFaults = []fault{
	(*injection).isolateRegion,
	(*injection).isolateRegion,
	(*injection).splitSites,
	(*injection).cutLink,
	(*injection).cutLinkOneWay,
	(*injection).cutRegionOneWay,
	(*injection).slowLinks,
}

var slowConditions = wanproxy.Conditions{Jitter: 100 * time.Millisecond, SpikeDuration: 2 * time.Second, SpikeInterval: 4 * time.Second, LossRate: 0.03}

// healAfterOutage ends the network fault whose injection returned err.
func (i *injection) healAfterOutage(ctx context.Context, err error, format string, values ...any) error {
	defer i.Cluster.Heal()
	if err == nil {
		outage := i.drawOutage()
		i.logFault("%s for %s", fmt.Sprintf(format, values...), outage)
		retry.Sleep(ctx, outage)
	}
	return err
}

func (i *injection) isolateRegion(ctx context.Context) error {
	region := i.drawRegion()
	return i.healAfterOutage(ctx, i.Cluster.Partition(region), "isolate %s", region)
}

func (i *injection) splitSites(ctx context.Context) error {
	sites := i.drawSubset(i.Cluster.ListSites(), 2+i.random.IntN(2))
	return i.healAfterOutage(ctx, i.Cluster.Partition(sites...), "partition %v from the other sites", sites)
}

func (i *injection) cutLink(ctx context.Context) error {
	sites := i.drawSubset(i.Cluster.ListSites(), 2)
	return i.healAfterOutage(ctx, i.Cluster.Cut(sites[0], sites[1]), "cut the link %v", sites)
}

func (i *injection) cutLinkOneWay(ctx context.Context) error {
	sites := i.drawSubset(i.Cluster.ListSites(), 2)
	return i.healAfterOutage(ctx, i.Cluster.CutOneWay(sites[0], sites[1]), "cut the traffic from %s to %s", sites[0], sites[1])
}

func (i *injection) cutRegionOneWay(ctx context.Context) (err error) {
	region, direction := i.drawRegion(), workload.DrawElement(i.random, []string{"from", "to"})
	for _, site := range i.Cluster.ListSites() {
		switch {
		case site == region:
		case direction == "from":
			err = errors.Join(err, i.Cluster.CutOneWay(region, site))
		default:
			err = errors.Join(err, i.Cluster.CutOneWay(site, region))
		}
	}
	return i.healAfterOutage(ctx, err, "cut all traffic %s %s", direction, region)
}

func (i *injection) slowLinks(ctx context.Context) error {
	region := i.drawRegion()
	return i.healAfterOutage(ctx, i.Cluster.Slow(region, "", slowConditions), "slow the links of %s", region)
}

// cutLocalLinks is one of processFaults, because pauseLeader uses the same links.
func (i *injection) cutLocalLinks(ctx context.Context, replicas []string) error {
	return i.cutLocalLinksFor(ctx, replicas, i.drawOutage())
}

func (i *injection) cutLocalLinksFor(ctx context.Context, replicas []string, outage time.Duration) error {
	i.logFault("cut the traffic to %v from their region for %s", replicas, outage)
	for _, replica := range replicas {
		link := i.LocalNetwork.getInboundLink(replica)
		link.Cut()
		defer link.Restore()
	}
	retry.Sleep(ctx, outage)
	return nil
}
