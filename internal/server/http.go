package server

import (
	"context"
	"fmt"
	"strings"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/gateway/routing"
	"github.com/cinderholt/meridian/internal/observability/metrics"
	"github.com/cinderholt/meridian/internal/server/httpapi"
)

// sampleTimeout is how long the roles may take to describe themselves before the
// node counts as unhealthy.
const sampleTimeout = 3 * time.Second

// statusSource is implemented by the actor of every role.
type statusSource interface {
	GetStatus() *meridianv1.NodeStatus
}

// latencySource is implemented by the gateway's actor.
type latencySource interface {
	ListLatencies() []routing.LatencyHistogram
}

func (s *Server) startHTTP() (err error) {
	if s.node.HTTPAddress != "" {
		s.http, err = httpapi.Start(httpapi.Options{
			GetConfig: s.drift.getEffectiveConfig, Node: s.node, Credentials: s.credentials, Logger: s.logger, Gateway: s.gateway, TakeSample: s.takeSample,
		})
	}
	return err
}

func (s *Server) stopHTTP() {
	if s.http != nil {
		s.http.Close()
	}
}

// takeSample reads each role on its own thread, one role at a time.
func (s *Server) takeSample(ctx context.Context) (*metrics.Sample, error) {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	sample := &metrics.Sample{Counters: s.transport.GetCounters()}
	for _, running := range s.listRoles() {
		done := make(chan struct{})
		running.loop.Post(func() {
			defer close(done)
			sample.Roles = append(sample.Roles, running.actor.(statusSource).GetStatus())
			if router, ok := running.actor.(latencySource); ok {
				sample.Latencies = router.ListLatencies()
			}
		})
		select {
		case <-done:
		case <-ctx.Done():
			return nil, fmt.Errorf("%s did not answer within %s: %w", strings.TrimSpace(running.kind.String()+" "+running.group), sampleTimeout, context.Cause(ctx))
		}
	}
	return sample, nil
}
