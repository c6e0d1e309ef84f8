package gatewaylink

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// initialInactivityTimeout is how long an address may take to accept a connection,
	// and then to send its first byte, before the next address is tried.
	initialInactivityTimeout = 500 * time.Millisecond
	// exclusiveDuration is how long an attempt runs alone. Earlier concurrent attempts would
	// multiply the handshakes of gateways that are slow because of handshakes.
	exclusiveDuration = 2 * time.Second
)

// pass is one search over the addresses. It takes each lookup's result as that arrives.
type pass struct {
	// lastAddresses have just failed. They are still tried, because a load balancer may choose another gateway this time.
	lastAddresses []string
	// excludedAddress is set for a standby. Its pass tries each other address only once.
	excludedAddress string
	// waitsForLookups is for a pass that no other will follow.
	waitsForLookups bool

	// histories is in the order of the first attempts.
	histories   []*addressHistory
	repeatUntil time.Time
	degraded    *connection
}

// addressHistory describes the attempts of a pass at one address.
type addressHistory struct {
	address      gatewayAddress
	attemptCount int
	startedAt    time.Time
	isRunning    bool
	err          error
}

type attemptResult struct {
	history    *addressHistory
	connection *connection
	err        error
}

// run returns the first connection to a gateway that is not degraded, or else to one that
// is, or else the errors of the addresses and lookups.
func (p pass) run(ctx context.Context, d *dialer, resolver *addressResolver) (*connection, []error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p.repeatUntil = time.Now().Add(d.config.DialTimeout)
	results := make(chan attemptResult)
	for resolver.refreshAddresses(ctx); ; {
		addresses, lookupFinished, lookupErr := resolver.listAddresses()
		if ctx.Err() != nil {
			p.degraded.closeSocket()
			return nil, p.listErrors(errors.Join(lookupErr, ctx.Err()))
		}
		needsLookup := lookupFinished != nil && (p.waitsForLookups || len(p.histories) == 0) && time.Now().Before(p.repeatUntil)
		timeout := initialInactivityTimeout
		if next := p.selectAddress(addresses); next != nil {
			timeout, lookupFinished = exclusiveDuration, nil
			next.startAttempt(ctx, d, results)
		} else if p.degraded != nil || !needsLookup && !slices.ContainsFunc(p.histories, func(h *addressHistory) bool { return h.isRunning }) {
			return p.degraded, p.listErrors(lookupErr)
		}
		select {
		case result := <-results:
			if p.recordResult(result) {
				p.degraded.closeSocket()
				return result.connection, nil
			}
		case <-lookupFinished:
		case <-time.After(timeout):
		case <-ctx.Done():
		}
	}
}

// selectAddress returns the first of the addresses that have had the fewest attempts, or nil. Attempts are repeated only
// while an address is slow or unresponsive, in case the network is slow, and then at the other addresses too.
func (p *pass) selectAddress(addresses []gatewayAddress) (selected *addressHistory) {
	slices.SortStableFunc(addresses, func(a, b gatewayAddress) int { return p.getRank(a) - p.getRank(b) })
	canRepeat := p.degraded == nil && p.excludedAddress == "" && time.Now().Before(p.repeatUntil) &&
		slices.ContainsFunc(p.histories, func(h *addressHistory) bool { return h.isRunning || errors.Is(h.err, errUnresponsiveAddress) })
	for _, address := range addresses {
		index := slices.IndexFunc(p.histories, func(h *addressHistory) bool { return h.address.resolved == address.resolved })
		if index < 0 && address.resolved != p.excludedAddress {
			p.histories = append(p.histories, &addressHistory{address: address})
			return p.histories[len(p.histories)-1]
		}
		if index >= 0 && canRepeat {
			h := p.histories[index]
			if !h.isRunning && time.Since(h.startedAt) >= initialInactivityTimeout && (selected == nil || h.attemptCount < selected.attemptCount) {
				selected = h
			}
		}
	}
	return selected
}

func (p *pass) getRank(address gatewayAddress) int {
	if address.isLocal() {
		return -1
	}
	return slices.Index(p.lastAddresses, address.resolved)
}

// startAttempt doubles the inactivity timeout with each repetition.
func (h *addressHistory) startAttempt(ctx context.Context, d *dialer, results chan<- attemptResult) {
	inactivityTimeout := initialInactivityTimeout << h.attemptCount
	h.attemptCount, h.startedAt, h.isRunning = h.attemptCount+1, time.Now(), true
	go func() {
		connection, err := d.dialAddress(ctx, h.address, inactivityTimeout)
		select {
		case results <- attemptResult{h, connection, err}:
		case <-ctx.Done():
			connection.closeSocket()
		}
	}()
}

func (p *pass) recordResult(result attemptResult) (endsPass bool) {
	result.history.isRunning, result.history.err = false, result.err
	switch {
	case result.err != nil:
	case !result.connection.isDegraded:
		return true
	case p.degraded == nil:
		p.degraded = result.connection
	default:
		result.connection.closeSocket()
	}
	return false
}

// listErrors returns the latest error of each address, and then finalErr unless that is nil.
func (p *pass) listErrors(finalErr error) (errs []error) {
	for _, h := range p.histories {
		if h.err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", h.address, h.err))
		}
	}
	if finalErr != nil {
		errs = append(errs, finalErr)
	}
	return errs
}
