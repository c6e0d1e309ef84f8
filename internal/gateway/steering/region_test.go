package steering

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/actor/actortest"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

var reachable, unresponsive = Reachability{LeaderCount: 1}, Reachability{HasUnresponsiveGroup: true}

// region runs balancers in steps of 1 ms, with clients that follow their redirects.
type region struct {
	now        clock.Instant
	random     *rand.Rand
	config     config.Config
	gateways   []*testGateway
	instances  []*instance
	deliveries map[clock.Instant][]func()
	moveCount  int
}

// testGateway is a balancer and its machine.
type testGateway struct {
	*actortest.Environment
	region   *region
	index    int
	balancer *Balancer
	routes   Routes
	// Each message that the gateway sends is delayed by delay, and by a random part of jitter.
	delay, jitter time.Duration
	isIsolated    bool
	// If dropsInput is set, the gateway receives no report, but its own arrive.
	dropsInput bool
	// If isThrottled is set, the gateway runs only in the first quarter of each throttlePeriod.
	isThrottled bool
	// stallShare is the fraction of the slices of stallDuration in which the gateway's host withholds its CPU.
	stallShare float64
}

const (
	throttlePeriod = 100 * time.Millisecond
	stallDuration  = 25 * time.Millisecond
)

// getRunTime returns the first instant from now at which the gateway runs.
func (g *testGateway) getRunTime(now clock.Instant) clock.Instant {
	if offset := time.Duration(now) % throttlePeriod; g.isThrottled && offset >= throttlePeriod/4 {
		return now.Add(throttlePeriod - offset)
	}
	slice := time.Duration(now) / stallDuration
	if g.stallShare > 0 && rand.New(rand.NewPCG(uint64(slice), uint64(g.index))).Float64() < g.stallShare {
		return g.getRunTime(clock.Instant((slice + 1) * stallDuration))
	}
	return now
}

func (g *testGateway) sendReport(envelope *peerpb.Envelope) {
	r, to := g.region, g.region.findGateway(envelope.To+":2")
	if !g.isIsolated && !to.isIsolated && !to.dropsInput {
		dueAt := to.getRunTime(r.now.Add((g.delay + time.Duration(r.random.Float64()*float64(g.jitter))).Round(time.Millisecond)))
		r.deliveries[dueAt] = append(r.deliveries[dueAt], func() { to.balancer.ReceiveReport(g.Node().Name, envelope.GetGatewayReport()) })
	}
}

// instance sends one run in each tick.
type instance struct {
	hostID             string
	isProxied, isStuck bool
	gateway            *testGateway
	client             *Client
	addresses          []string
}

func newRegion(gatewayCount int) *region {
	r := &region{now: clock.Instant(time.Hour), random: rand.New(rand.NewPCG(1, 2)), deliveries: map[clock.Instant][]func(){}}
	for index := range gatewayCount {
		name := fmt.Sprint("gateway", index)
		r.config.Nodes = append(r.config.Nodes, config.Node{Name: name, PeerAddress: name + ":1", ClientAddress: ":2"})
		g := &testGateway{region: r, index: index, delay: time.Millisecond, routes: Routes{Local: reachable, Remote: reachable}}
		g.Environment = actortest.NewEnvironment(name, &r.config, &r.now, r.random)
		g.OnSend = g.sendReport
		g.balancer, r.gateways = NewBalancer(g), append(r.gateways, g)
	}
	return r
}

func (r *region) findGateway(address string) *testGateway {
	return r.gateways[slices.IndexFunc(r.gateways, func(g *testGateway) bool { return g.Node().Name+":2" == address })]
}

const instancesPerHost = 4

// addHosts adds hostCounts[i] hosts to gateway i.
func (r *region) addHosts(hostCounts ...int) {
	for index, count := range hostCounts {
		for range count * instancesPerHost {
			added := &instance{hostID: fmt.Sprint("host", len(r.instances)/instancesPerHost)}
			r.connectInstance(added, r.gateways[index])
			r.instances = append(r.instances, added)
		}
	}
}

func (r *region) connectInstance(i *instance, g *testGateway) {
	if i.client != nil {
		dueAt := r.now.Add(time.Second)
		r.deliveries[dueAt] = append(r.deliveries[dueAt], i.client.Close)
	}
	client := &Client{}
	i.gateway, i.client = g, client
	client.DescribeHost(i.hostID, !i.isProxied, func(address string) {
		if i.client == client { // A client stops reading a replaced connection.
			r.followRedirect(i, address)
		}
	})
}

func (r *region) followRedirect(i *instance, address string) {
	i.addresses = append(i.addresses, address)
	candidates := r.gateways
	if address != "" {
		candidates = []*testGateway{r.findGateway(address)}
	}
	index := slices.IndexFunc(candidates, func(g *testGateway) bool { return !g.balancer.IsAvoided() })
	if index >= 0 && (address == "" || !i.isStuck) {
		r.moveCount++
		r.connectInstance(i, candidates[index])
	}
}

// runFor returns the number of instances that moved meanwhile.
func (r *region) runFor(duration time.Duration) (moveCount int) {
	r.moveCount = 0
	for range duration / time.Millisecond {
		r.now = r.now.Add(time.Millisecond)
		for _, deliver := range r.deliveries[r.now] {
			deliver()
		}
		delete(r.deliveries, r.now)
		if time.Duration(r.now)%actor.TickInterval != 0 {
			continue
		}
		for _, i := range r.instances {
			i.gateway.balancer.AddRun(i.client)
		}
		for _, g := range r.gateways {
			if g.getRunTime(r.now) == r.now {
				g.balancer.Tick(r.now, g.routes)
			}
		}
	}
	return r.moveCount
}

// countHosts returns the number of hosts that have an instance at each gateway.
func (r *region) countHosts() []int {
	counts, isCounted := make([]int, len(r.gateways)), map[string]bool{}
	for _, i := range r.instances {
		if key := fmt.Sprint(i.hostID, " ", i.gateway.index); !isCounted[key] {
			isCounted[key] = true
			counts[i.gateway.index]++
		}
	}
	return counts
}
