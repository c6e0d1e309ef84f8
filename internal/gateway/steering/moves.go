package steering

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

const (
	// Each redirect costs a TLS handshake at both ends. These bounds per tick allow 100 per second
	// on a client's machine, and on average 500 per second at each other gateway.
	redirectsPerHost    = 2
	redirectsPerGateway = 10
	// A slow machine misses ticks. It sends the redirects of up to maxBurstTickCount at once.
	maxBurstTickCount = 5
	// leavingDuration is the time in which a client connects elsewhere and closes its old connection.
	leavingDuration = 2 * time.Second
	// repeatedRedirectInterval applies once redirects keep failing. Each can cost a handshake at every gateway.
	repeatedRedirectInterval = 8 * time.Second
	// A cut-off gateway repeats a redirect after minRepetitionDelay, and then after a quarter more each time, for a client
	// whose load balancer may select this gateway again. After redirectAtOnce, it doubles the delay for a direct client, which
	// stays if it was dialing already, or if the other gateways were degraded.
	minRepetitionDelay = 60 * time.Millisecond
	// Behind a load balancer, the first promptSearchCount redirects are promptSearchInterval apart. A fast holder
	// may have only 0.7 s left, and each search can end at this gateway. Most clients leave at the first or second.
	promptSearchCount    = 16
	promptSearchInterval = 40 * time.Millisecond
	// A client that arrived within minStandbyAge has no standby, and its redirect costs a handshake.
	minStandbyAge = 2 * time.Second
	// A client that has stayed is moved for balance again after a delay that doubles maxRetryDoublings times.
	maxRetryDoublings = 7
)

// move sends clients to address, or to any other gateway if that is empty.
type move struct {
	clients []*Client
	address string
}

// moveQueue spreads redirects over time.
type moveQueue struct {
	pending       []move
	redirectCount uint64
	// The ticks until creditedUntil have had their redirects.
	creditedUntil clock.Instant
	// isCutOff is set while the clients that stay lose their locks.
	isCutOff bool
	// Until repeatingUntil, moves are planned in each tick instead of each window.
	repeatingUntil clock.Instant
}

func (q *moveQueue) scheduleRepetition(c *Client, delay time.Duration, now clock.Instant) {
	c.repetitionDelay = min(max(delay, minRepetitionDelay), repeatedRedirectInterval)
	c.leavingUntil = now.Add(c.repetitionDelay)
	q.repeatingUntil = max(q.repeatingUntil, c.leavingUntil.Add(maxBurstTickCount*actor.TickInterval))
}

// redirectAtOnce names no address, so that each client activates its standby, as it would if the gateway had failed.
func (q *moveQueue) redirectAtOnce(clients []*Client, now clock.Instant) {
	for _, c := range clients {
		if c.sendRedirect != nil && now.Sub(c.addedAt) >= minStandbyAge {
			c.redirectCount = 1 // An odd count stands for a search, so the next redirect names an address.
			q.sendRedirect(c, "", now)
			q.scheduleRepetition(c, minRepetitionDelay, now)
		}
	}
}

func (q *moveQueue) addMove(clients []*Client, address string) {
	for _, c := range clients {
		c.leavingUntil = clock.Never
	}
	q.pending = append(q.pending, move{clients, address})
}

func (q *moveQueue) cancelMoves() {
	for _, m := range q.pending {
		for _, c := range m.clients {
			c.leavingUntil = 0
		}
	}
	q.pending = nil
}

// sendRedirects runs once per tick.
func (q *moveQueue) sendRedirects(now clock.Instant, gatewayCount int) {
	tickCount := min(int((now.Sub(q.creditedUntil)+actor.TickInterval/2)/actor.TickInterval), maxBurstTickCount)
	if tickCount > 0 {
		q.creditedUntil = now
	}
	budget := tickCount * redirectsPerGateway * max(gatewayCount, 1)
	for index := 0; index < len(q.pending) && budget > 0; index++ {
		m := &q.pending[index]
		for len(m.clients) > 0 && m.clients[0].isClosed {
			m.clients = m.clients[1:]
		}
		count := min(len(m.clients), tickCount*redirectsPerHost, budget)
		for _, c := range m.clients[:count] {
			q.sendRedirect(c, m.address, now)
		}
		m.clients, budget = m.clients[count:], budget-count
	}
	q.pending = slices.DeleteFunc(q.pending, func(m move) bool { return len(m.clients) == 0 })
}

func (q *moveQueue) sendRedirect(c *Client, address string, now clock.Instant) {
	if c.isClosed {
		return
	}
	q.redirectCount++
	c.redirectCount++
	c.leavingUntil, c.retryAt = now.Add(leavingDuration), now.Add(leavingDuration<<min(c.redirectCount, maxRetryDoublings))
	if c.redirectCount > 2 {
		c.leavingUntil = now.Add(repeatedRedirectInterval)
	}
	switch {
	case !q.isCutOff:
	case !c.isDirect && c.redirectCount < promptSearchCount:
		c.leavingUntil = now.Add(promptSearchInterval)
		q.repeatingUntil = max(q.repeatingUntil, c.leavingUntil.Add(maxBurstTickCount*actor.TickInterval))
	case !c.isDirect:
		q.scheduleRepetition(c, c.repetitionDelay*5/4, now)
	case c.repetitionDelay != 0:
		q.scheduleRepetition(c, c.repetitionDelay*2, now)
	}
	c.sendRedirect(address)
}
