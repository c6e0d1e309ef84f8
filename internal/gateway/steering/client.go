package steering

import (
	"hash/fnv"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

// loadWindowCount is about the number of windows over which a client's load is averaged.
const loadWindowCount = 2

// Client is the balancer's state for one connection. The zero value is never redirected.
type Client struct {
	// sendRedirect is nil until DescribeHost.
	sendRedirect func(address string)
	hostHash     uint64
	// isDirect is false behind a proxy, where the gateways' own addresses may be unreachable.
	isDirect          bool
	isAdded, isClosed bool
	addedAt           clock.Instant

	runCount    int
	windowCount int
	// load is in runs per second.
	load float64

	// Until leavingUntil the client counts as gone. If it has stayed, it is not redirected before retryAt.
	leavingUntil, retryAt clock.Instant
	redirectCount         int
	// repetitionDelay follows the last redirect of a cut-off gateway. It is 0 at the start of an evacuation.
	repetitionDelay time.Duration
}

// DescribeHost allows redirects. sendRedirect takes "" for any other gateway.
func (c *Client) DescribeHost(hostID string, isDirect bool, sendRedirect func(address string)) {
	hash := fnv.New64a()
	hash.Write([]byte(hostID))
	c.hostHash, c.isDirect, c.sendRedirect = hash.Sum64(), isDirect, sendRedirect
}

// IsLeaving reports whether the client is about to be redirected, or has just been.
func (c *Client) IsLeaving(now clock.Instant) bool { return now < c.leavingUntil }

// Close ends the redirects.
func (c *Client) Close() { c.isClosed = true }

// clientSet holds a gateway's clients, oldest first.
type clientSet struct {
	all       []*Client
	updatedAt clock.Instant
	// load excludes the clients that are leaving.
	load float64
}

func (s *clientSet) addClient(client *Client, now clock.Instant) {
	client.isAdded, client.addedAt, s.all = true, now, append(s.all, client)
}

func (s *clientSet) updateLoads(now clock.Instant) {
	seconds := max(now.Sub(s.updatedAt), time.Millisecond).Seconds()
	s.all, s.updatedAt, s.load = slices.DeleteFunc(s.all, func(c *Client) bool { return c.isClosed }), now, 0
	for _, c := range s.all {
		// The first window is incomplete, so the second replaces it.
		c.load += (float64(c.runCount)/seconds - c.load) / float64(min(max(c.windowCount, 1), loadWindowCount))
		if c.runCount, c.windowCount = 0, c.windowCount+1; !c.IsLeaving(now) {
			s.load += c.load
		}
	}
}

// resetBackoffs starts an evacuation, which earlier redirects must not delay. A client that has
// stayed after one first searches among its own endpoints.
func (s *clientSet) resetBackoffs() {
	for _, c := range s.all {
		c.leavingUntil, c.redirectCount, c.repetitionDelay = 0, min(c.redirectCount, 1), 0
	}
}

// host is the part of one machine's connections that moves together.
type host struct {
	// clients is oldest first, and not empty.
	clients []*Client
	load    float64
}

// groupByHost returns the selected clients that are not leaving and that follow redirects.
func (s *clientSet) groupByHost(now clock.Instant, isSelected func(*Client) bool) (hosts []*host) {
	byHash := map[uint64]*host{}
	for _, c := range s.all {
		if c.sendRedirect == nil || c.isClosed || c.IsLeaving(now) || !isSelected(c) {
			continue
		}
		h := byHash[c.hostHash]
		if h == nil {
			h = &host{}
			byHash[c.hostHash], hosts = h, append(hosts, h)
		}
		h.clients, h.load = append(h.clients, c), h.load+c.load
	}
	return hosts
}

// splitLargeHosts divides each host above maxLoad or maxHostConnections into its single connections.
func splitLargeHosts(hosts []*host, maxLoad float64) (whole, parts []*host) {
	for _, h := range hosts {
		if h.load <= maxLoad && len(h.clients) <= maxHostConnections {
			whole = append(whole, h)
			continue
		}
		for index, c := range h.clients {
			parts = append(parts, &host{h.clients[index : index+1], c.load})
		}
	}
	return whole, parts
}

// isMovable reports whether the host has been here for minAge, and has not just failed to move.
func (h *host) isMovable(now clock.Instant, minAge time.Duration) bool {
	return now.Sub(h.clients[0].addedAt) >= minAge && now >= h.clients[0].retryAt
}
