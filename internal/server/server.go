// Package server assembles one node from its roles: a gateway, a voter, and a replica of each of its groups.
package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/gateway"
	"github.com/cinderholt/meridian/internal/observability/metrics"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional"
	"github.com/cinderholt/meridian/internal/server/httpapi"
	"github.com/cinderholt/meridian/internal/transport"
)

// Server is a running node.
type Server struct {
	isUpgradeManual bool

	node        *config.Node
	config      atomic.Pointer[config.Config]
	drift       *driftTracker
	logger      *slog.Logger
	credentials *pki.Credentials
	revocations *revocationStore
	transport   *transport.Transport
	gateway     *gateway.Gateway
	ticker      *actor.Ticker
	http        *httpapi.Server
	// revocationWait is nil without TLS.
	revocationWait *revocationWait
	// takeSharedSample serves the HTTP and probe addresses.
	takeSharedSample metrics.Sampler
	// roles is replaced, never modified. rolesMutex serializes the changes after Start.
	roles      atomic.Pointer[[]*role]
	rolesMutex sync.Mutex
	// isStarted guards transport in deliverEnvelope, which can run before that field is set.
	isStarted atomic.Bool

	// lifetime ends with the cause of a failure, or at Stop.
	lifetime context.Context
	cancel   context.CancelCauseFunc
}

// Start runs the node called name.
func Start(cfg *config.Config, name string, logger *slog.Logger) (*Server, error) {
	node, err := findNode(cfg, name)
	if err != nil {
		return nil, err
	}
	s := &Server{node: node, logger: logger.With("node", name)}
	if s.isUpgradeManual, err = readUpgradeMode(); err != nil {
		return nil, err
	}
	s.config.Store(cfg)
	s.roles.Store(&[]*role{})
	s.drift = newDriftTracker(cfg, s.logger)
	s.lifetime, s.cancel = context.WithCancelCause(context.Background())
	if err := s.openRoles(cfg); err != nil {
		return nil, errors.Join(err, s.close())
	}
	for _, opened := range s.listRoles() {
		opened.start(s.lifetime)
	}
	if err := s.startHTTP(); err != nil {
		return nil, errors.Join(err, s.close())
	}
	s.isStarted.Store(true)
	go s.drift.queryDifferingPeers(s.lifetime, name, s.transport.Send)
	if s.credentials != nil {
		// Stop does not wait for these, because they can block on the disk.
		go s.monitorCredentials()
		go s.revocations.saveChanges(s.lifetime, s.logger)
	}
	s.logger.Info("started", "region", node.Region, "peer_address", node.PeerListenAddress, "client_address", node.ClientAddress)
	return s, nil
}

func findNode(cfg *config.Config, name string) (*config.Node, error) {
	if node := cfg.FindNode(name); node != nil {
		return node, nil
	}
	names := cfg.SelectNodes(func(*config.Node) bool { return true })
	return nil, fmt.Errorf("the configuration has no node %q; its nodes are %s", name, strings.Join(names, ", "))
}

func (s *Server) openRoles(cfg *config.Config) (err error) {
	if cfg.TLS.Directory != "" {
		if s.credentials, err = pki.LoadNodeCredentials(cfg.TLS.Directory, s.node.Name); err != nil {
			return err
		}
		if err := s.openRevocations(cfg); err != nil {
			return err
		}
	}
	if s.ticker, err = actor.StartTicker(s.lifetime); err != nil {
		return err
	}
	var roles []*role
	if s.node.Voter {
		roles = append(roles, s.newRole(meridianv1.Role_ROLE_VOTER, ""))
	}
	for _, group := range s.node.ListGroups() {
		roles = append(roles, s.newRole(meridianv1.Role_ROLE_REPLICA, group))
	}
	if s.node.IsGateway() {
		roles = append(roles, s.newRole(meridianv1.Role_ROLE_GATEWAY, ""))
	}
	s.roles.Store(&roles)

	s.transport, err = transport.Start(transport.Options{
		Config: cfg, Node: s.node.Name, Credentials: s.credentials, Logger: s.logger, Deliver: s.deliverEnvelope, ReportExit: s.reportExit,
		ReportUnlistedNode: s.reportUnlistedNode, HasEarlierCluster: s.hasEarlierCluster,
		ReportRevocations: s.receiveRevocations, ReportDialFailure: s.reportDialFailure,
	})
	if err != nil {
		return err
	}
	if s.credentials != nil {
		s.announceRevocations() // It dials every peer while the stores load.
	}
	// The stores load concurrently, so that no marker expires behind another store. The gateway listens only afterwards.
	var members errgroup.Group
	for _, added := range roles {
		if added.kind != meridianv1.Role_ROLE_GATEWAY {
			members.Go(func() error { return s.openRole(added) })
		}
	}
	if err := members.Wait(); err != nil || !s.node.IsGateway() {
		return err
	}
	return s.openRole(roles[len(roles)-1])
}

func (s *Server) sendEnvelope(sender *role, envelope *peerpb.Envelope) {
	s.drift.writeSetting(envelope)
	switch {
	case envelope.To == s.node.Name:
		s.dispatchEnvelope(envelope, sender.loop)
	case envelope.GetReplication() != nil:
		sender.heartbeats.recordMessage(envelope, clock.Now)
		s.transport.Send(envelope) // The other members work on it while this one applies entries.
	default:
		sender.outbox.Add(envelope)
	}
}

func (s *Server) deliverEnvelope(envelope *peerpb.Envelope) { s.dispatchEnvelope(envelope, nil) }

// dispatchEnvelope passes envelope to this node's actors. sender is nil unless it is one of them.
func (s *Server) dispatchEnvelope(envelope *peerpb.Envelope, sender *actor.Loop) {
	s.drift.readSetting(envelope)
	for _, recipient := range s.listRoles() {
		switch {
		case recipient.kind != envelope.ToRole || recipient.group != "" && !actor.IsForGroup(envelope, s.node, recipient.group):
		case sender != nil:
			sender.Forward(recipient.loop, envelope)
		case recipient.group != "" && envelope.SizeVT() >= regional.LongEntrySize:
			recipient.loop.Enqueue(envelope) // The connection also carries the gateway's batches and replies.
		default:
			recipient.loop.Deliver(envelope)
		}
	}
	if envelope.GetDriftQuery() != nil && s.isStarted.Load() {
		s.transport.Send(s.drift.buildReply(envelope))
	}
	if list := envelope.GetRevocationList(); list != nil && s.credentials != nil {
		s.receiveRevocations(envelope.From, list.Serials)
	}
}

// Reload applies changes to the other nodes, this node's additional groups, the access rules and the limits.
// After an error, nothing of cfg applies.
func (s *Server) Reload(cfg *config.Config) error {
	current, node := s.config.Load(), cfg.FindNode(s.node.Name)
	if node == nil || needsRestart(*s.node, *node) || cfg.Cluster != current.Cluster || cfg.Generation != current.Generation ||
		cfg.Timing != current.Timing || cfg.TLS != current.TLS {
		return fmt.Errorf("a change to cluster, generation, timing, tls or the entry of node %s, other than additional_groups, needs a restart", s.node.Name)
	}
	s.config.Store(cfg)
	s.drift.setConfig(cfg)
	s.transport.SetConfig(cfg)
	if s.gateway != nil {
		s.gateway.SetConfig(cfg)
	}
	if err := s.setReplicas(node.ListGroups()); err != nil {
		s.logger.Error("applied the configuration, but a replica did not start or stop; reload to try again", "error", err)
	}
	return nil
}

func needsRestart(previous, next config.Node) bool {
	previous.AdditionalGroups, next.AdditionalGroups = nil, nil
	return !reflect.DeepEqual(previous, next)
}

// Failed is closed when a role has failed. Stop then returns the cause.
func (s *Server) Failed() <-chan struct{} { return s.lifetime.Done() }

// Stop hands over the node's clients and leaderships, and stops it.
func (s *Server) Stop() error {
	s.stopHTTP()
	if s.gateway != nil {
		s.gateway.Drain(s.lifetime)
	}
	s.handOverLeadership(s.listRoles()...)
	return errors.Join(context.Cause(s.lifetime), s.close())
}

func (s *Server) close() (err error) {
	s.cancel(nil)
	s.rolesMutex.Lock()
	defer s.rolesMutex.Unlock()
	for _, running := range s.listRoles() {
		running.stop()
	}
	for _, stopped := range slices.Backward(s.listRoles()) {
		err = errors.Join(err, stopped.close())
	}
	if s.transport != nil {
		s.transport.Close()
	}
	return err
}
