package server

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestRollingRestartRaisesDriftAtFirstNodeAndLowersItAtLast(t *testing.T) {
	nodes, trackers := []config.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}, map[string]*driftTracker{}
	buildConfig := func(setting clock.Drift) *config.Config {
		return &config.Config{Nodes: nodes, Timing: config.Timing{MaxClockDrift: setting}}
	}
	for _, step := range []struct {
		restartedNode     string
		setting, expected clock.Drift
	}{
		{"a", 0.1, 0.1}, {"b", 0.1, 0.1}, {"c", 0.1, 0.1},
		{"a", 0.01, 0.1}, {"b", 0.01, 0.1}, {"c", 0.01, 0.01},
		{"a", 0.3, 0.3},
	} {
		trackers[step.restartedNode] = newDriftTracker(buildConfig(step.setting), slog.New(slog.DiscardHandler))
		for _, recipient := range trackers {
			for name, sender := range trackers {
				envelope := &peerpb.Envelope{From: name}
				sender.writeSetting(envelope)
				recipient.readSetting(envelope)
			}
			require.Equal(t, step.expected, recipient.getEffectiveConfig().Timing.MaxClockDrift, step)
		}
	}
	trackers["c"].setConfig(buildConfig(0.01))
	require.Equal(t, clock.Drift(0.3), trackers["c"].getEffectiveConfig().Timing.MaxClockDrift, "after a reload")
	nodes = nodes[1:]
	trackers["c"].setConfig(buildConfig(0.01))
	require.Equal(t, clock.Drift(0.01), trackers["c"].getEffectiveConfig().Timing.MaxClockDrift, "after the removal of node a")
}

func TestQueryLowersTheDriftOfAPeerThatSendsNothingElse(t *testing.T) {
	cfg := &config.Config{Nodes: []config.Node{{Name: "a", Group: "east"}, {Name: "b", Group: "west"}}, Timing: config.DefaultTiming()}
	sender, recipient := newDriftTracker(cfg, slog.New(slog.DiscardHandler)), newDriftTracker(cfg, slog.New(slog.DiscardHandler))
	recipient.readSetting(&peerpb.Envelope{From: "a", MaxClockDrift: 0.3})
	synctest.Test(t, func(t *testing.T) {
		go recipient.queryDifferingPeers(t.Context(), "b", func(query *peerpb.Envelope) { recipient.readSetting(sender.buildReply(query)) })
		time.Sleep(2 * driftQueryInterval)
		require.Equal(t, cfg.Timing, recipient.getEffectiveConfig().Timing)
	})
}
