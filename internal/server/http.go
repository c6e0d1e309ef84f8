package server

import (
	"context"
	"fmt"
	"io"
	"slices"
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

// directorySource is implemented by the actors of the voter and the gateway.
type directorySource interface {
	Directory() *meridianv1.Directory
}

func (s *Server) startHTTP() (err error) {
	s.takeSharedSample = metrics.ShareSamples(s.takeSample)
	if s.node.HTTPAddress != "" {
		s.http, err = httpapi.Start(httpapi.Options{
			GetConfig: s.drift.getEffectiveConfig, Node: s.node, Credentials: s.credentials, Logger: s.logger, Gateway: s.gateway, TakeSample: s.takeSharedSample,
		})
	}
	return err
}

// StartProbes serves the node's health checks at address without TLS. The caller closes the result.
func (s *Server) StartProbes(address string) (io.Closer, error) {
	return httpapi.StartProbes(address, s.takeSharedSample, s.logger)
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
	if s.credentials != nil {
		sample.Certificates, sample.AdmissionErr = s.credentials.ListExpiries(), s.credentials.CheckRevocationsKnown()
	}
	roles := s.listRoles()
	for _, running := range roles {
		done := make(chan struct{})
		running.loop.Post(func() {
			defer close(done)
			sample.Roles = append(sample.Roles, running.actor.(statusSource).GetStatus())
			if source, ok := running.actor.(directorySource); ok && (sample.Directory == nil || running.kind == meridianv1.Role_ROLE_VOTER) {
				sample.SetDirectory(source.Directory())
			}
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
	for _, group := range s.config.Load().FindNode(s.node.Name).ListGroups() {
		if !slices.ContainsFunc(roles, func(running *role) bool { return running.group == group }) {
			sample.Roles = append(sample.Roles, &meridianv1.NodeStatus{
				Node: s.node.Name, Role: meridianv1.Role_ROLE_REPLICA, Group: group, Consensus: &meridianv1.ConsensusStatus{State: "stopped"},
			})
		}
	}
	return sample, nil
}
