// Package server assembles one node from its roles: gateway, replica and voter.
package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/consensus/replication"
	"github.com/cinderholt/meridian/internal/gateway"
	"github.com/cinderholt/meridian/internal/global"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional"
	"github.com/cinderholt/meridian/internal/server/httpapi"
	"github.com/cinderholt/meridian/internal/transport"
)

// role is one actor of the node.
type role struct {
	loop  *actor.Loop
	actor actor.Actor
	// member is nil for the gateway.
	member *replication.Member
	outbox *transport.Outbox
}

// flushingActor ends each flush of an actor with the writes of its outbox.
type flushingActor struct {
	actor.Actor
	outbox *transport.Outbox
}

func (a flushingActor) Flush() {
	a.Actor.Flush()
	a.outbox.Flush()
}

// Server is a running node.
type Server struct {
	node        *config.Node
	config      atomic.Pointer[config.Config]
	drift       *driftTracker
	logger      *slog.Logger
	credentials *pki.Credentials
	transport   *transport.Transport
	gateway     *gateway.Gateway
	http        *httpapi.Server
	// roles does not change once the transport has started.
	roles map[meridianv1.Role]*role

	// lifetime ends with the cause of a failure, or at Stop.
	lifetime context.Context
	cancel   context.CancelCauseFunc
	loops    sync.WaitGroup
	// closers run in reverse order after the loops have stopped.
	closers []func() error
}

// Start runs the node called name.
func Start(cfg *config.Config, name string, logger *slog.Logger) (*Server, error) {
	node, err := findNode(cfg, name)
	if err != nil {
		return nil, err
	}
	s := &Server{node: node, logger: logger.With("node", name), roles: map[meridianv1.Role]*role{}}
	s.config.Store(cfg)
	s.drift = newDriftTracker(cfg, s.logger)
	s.lifetime, s.cancel = context.WithCancelCause(context.Background())
	if err := s.openRoles(cfg); err != nil {
		return nil, errors.Join(err, s.close())
	}
	for _, opened := range s.roles {
		s.loops.Go(func() { opened.loop.Run(s.lifetime, flushingActor{opened.actor, opened.outbox}) })
	}
	if err := s.startHTTP(); err != nil {
		return nil, errors.Join(err, s.close())
	}
	if s.credentials != nil {
		go s.monitorCredentials() // Stop does not wait for it, because it can block on the disk.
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
	}
	var openers []func() error
	for _, candidate := range []struct {
		kind      meridianv1.Role
		name      string
		isEnabled bool
		open      func(*role) error
	}{
		{meridianv1.Role_ROLE_VOTER, "voter", s.node.Voter, s.openVoter},
		{meridianv1.Role_ROLE_REPLICA, "replica", s.node.Group != "", s.openReplica},
		{meridianv1.Role_ROLE_GATEWAY, "gateway", s.node.IsGateway(), s.openGateway},
	} {
		if candidate.isEnabled {
			enabled := &role{}
			enabled.loop = actor.NewLoop(actor.LoopOptions{
				Role: candidate.kind, Node: s.node.Name, Config: s.drift.getEffectiveConfig,
				Logger: s.logger.With("role", candidate.name), Fail: s.cancel,
				Send: func(envelope *peerpb.Envelope) { s.sendEnvelope(enabled.outbox, envelope) },
			})
			s.roles[candidate.kind] = enabled
			openers = append(openers, func() error { return candidate.open(enabled) })
		}
	}

	s.transport, err = transport.Start(transport.Options{
		Config: cfg, Node: s.node.Name, Credentials: s.credentials, Logger: s.logger, Deliver: s.deliverEnvelope,
	})
	if err != nil {
		return err
	}
	s.closers = append(s.closers, func() error { s.transport.Close(); return nil })
	for _, enabled := range s.roles {
		enabled.outbox = s.transport.NewOutbox()
	}
	for _, open := range openers {
		if err := open(); err != nil {
			return err
		}
	}
	return nil
}

func (s *Server) openVoter(opened *role) error {
	voter, err := global.Open(opened.loop, vfs.OS, replication.Tuning{})
	if err != nil {
		return err
	}
	opened.actor, opened.member = voter, voter.Member()
	s.closers = append(s.closers, opened.member.Close)
	return nil
}

func (s *Server) openReplica(opened *role) error {
	replica, err := regional.Open(opened.loop, vfs.OS, regional.GetDefaultTuning())
	if err != nil {
		return err
	}
	opened.actor, opened.member = replica, replica.Member()
	s.closers = append(s.closers, opened.member.Close)
	return nil
}

func (s *Server) openGateway(opened *role) (err error) {
	s.gateway, err = gateway.Start(gateway.Options{
		Loop: opened.loop, Config: s.config.Load(), Node: s.node.Name, Credentials: s.credentials,
		Logger: opened.loop.Logger(), GetCounters: s.transport.GetCounters,
	})
	if err != nil {
		return err
	}
	opened.actor = s.gateway.Actor()
	s.closers = append(s.closers, func() error { s.gateway.Close(); return nil })
	return nil
}

func (s *Server) sendEnvelope(outbox *transport.Outbox, envelope *peerpb.Envelope) {
	s.drift.writeSetting(envelope)
	switch {
	case envelope.To == s.node.Name:
		s.deliverEnvelope(envelope)
	case envelope.GetReplication() != nil:
		s.transport.Send(envelope) // The other members work on it while this one applies entries.
	default:
		outbox.Add(envelope)
	}
}

func (s *Server) deliverEnvelope(envelope *peerpb.Envelope) {
	s.drift.readSetting(envelope)
	if recipient := s.roles[envelope.ToRole]; recipient != nil {
		recipient.loop.Deliver(envelope)
	} else if list := envelope.GetRevocationList(); list != nil && s.credentials != nil {
		s.receiveRevocations(envelope.From, list)
	}
}

// Reload applies changes to the other nodes, the access rules and the limits.
func (s *Server) Reload(cfg *config.Config) error {
	current, node := s.config.Load(), cfg.FindNode(s.node.Name)
	if node == nil || *node != *s.node || cfg.Cluster != current.Cluster || cfg.Generation != current.Generation ||
		cfg.Timing != current.Timing || cfg.TLS != current.TLS {
		return fmt.Errorf("a change to cluster, generation, timing, tls or the entry of node %s needs a restart", s.node.Name)
	}
	s.config.Store(cfg)
	s.drift.setConfig(cfg)
	s.transport.SetConfig(cfg)
	if s.gateway != nil {
		s.gateway.SetConfig(cfg)
	}
	return nil
}

// Failed is closed when a role has failed. Stop then returns the cause.
func (s *Server) Failed() <-chan struct{} { return s.lifetime.Done() }

// Stop hands over the node's clients and leaderships, and stops it.
func (s *Server) Stop() error {
	s.stopHTTP()
	if s.gateway != nil {
		s.gateway.Drain(s.lifetime)
	}
	s.handOverLeadership()
	return errors.Join(context.Cause(s.lifetime), s.close())
}

func (s *Server) close() (err error) {
	s.cancel(nil)
	s.loops.Wait()
	for _, closeResource := range slices.Backward(s.closers) {
		err = errors.Join(err, closeResource())
	}
	return err
}
