package server

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// impliedDrift is the meaning of an envelope without max_clock_drift. It is part of
// the peer protocol, and equals the default setting, which therefore costs no bytes.
const impliedDrift clock.Drift = 0.1

const driftQueryInterval = 10 * time.Second

// driftTracker raises this node's max_clock_drift to the highest setting among the
// nodes that it hears from. Otherwise the cluster would be only as safe as its lowest
// setting, as when an operator raises the value and misses a node.
//
// Every envelope carries its sender's own setting, never the raised one, so the value
// falls once the last node has restarted with a lower one. An unresponsive node keeps its
// setting until it leaves the configuration. The methods are safe for concurrent use.
type driftTracker struct {
	logger *slog.Logger
	// mutex serializes the replacement of state, which is immutable.
	mutex sync.Mutex
	state atomic.Pointer[driftState]
}

type driftState struct {
	configured, effective *config.Config
	// differingPeers has the settings that are not that of configured, by node name.
	differingPeers map[string]clock.Drift
}

func newDriftTracker(configured *config.Config, logger *slog.Logger) *driftTracker {
	t := &driftTracker{logger: logger}
	t.storeState(configured, map[string]clock.Drift{})
	return t
}

// getEffectiveConfig returns the configuration with the raised max_clock_drift.
func (t *driftTracker) getEffectiveConfig() *config.Config { return t.state.Load().effective }

func (t *driftTracker) setConfig(configured *config.Config) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.storeState(configured, maps.Clone(t.state.Load().differingPeers))
}

func (t *driftTracker) writeSetting(envelope *peerpb.Envelope) {
	if own := t.state.Load().configured.Timing.MaxClockDrift; own != impliedDrift {
		envelope.MaxClockDrift = float64(own)
	}
}

// queryDifferingPeers asks the peers with another setting for their current one, until ctx ends.
// A peer that has restarted with a lower setting may send node nothing else.
func (t *driftTracker) queryDifferingPeers(ctx context.Context, node string, send func(*peerpb.Envelope)) {
	for ticks := time.Tick(driftQueryInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		for peer := range t.state.Load().differingPeers {
			query := &peerpb.Envelope{From: node, To: peer, Body: &peerpb.Envelope_DriftQuery{DriftQuery: &peerpb.DriftQuery{}}}
			t.writeSetting(query)
			send(query)
		}
	}
}

func (t *driftTracker) buildReply(query *peerpb.Envelope) *peerpb.Envelope {
	reply := &peerpb.Envelope{From: query.To, To: query.From}
	t.writeSetting(reply)
	return reply
}

// readSetting must precede the delivery of envelope, so that its answer uses the result.
func (t *driftTracker) readSetting(envelope *peerpb.Envelope) {
	state, setting := t.state.Load(), cmp.Or(clock.Drift(envelope.MaxClockDrift), impliedDrift)
	own := state.configured.Timing.MaxClockDrift
	if setting == cmp.Or(state.differingPeers[envelope.From], own) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state = t.state.Load()
	sender := state.configured.FindNode(envelope.From)
	if sender == nil {
		return
	}
	peers := maps.Clone(state.differingPeers)
	peers[sender.Name] = setting
	t.storeState(state.configured, peers)
	if setting != own {
		t.logger.Warn("a peer has another max_clock_drift; the highest value applies", "peer", sender.Name, "peer_value", setting, "own_value", own)
	}
}

// storeState takes ownership of peers.
func (t *driftTracker) storeState(configured *config.Config, peers map[string]clock.Drift) {
	effective := *configured
	for name, setting := range peers {
		if setting == configured.Timing.MaxClockDrift || configured.FindNode(name) == nil {
			delete(peers, name)
		} else {
			effective.Timing.MaxClockDrift = max(effective.Timing.MaxClockDrift, setting)
		}
	}
	t.state.Store(&driftState{configured, &effective, peers})
}
