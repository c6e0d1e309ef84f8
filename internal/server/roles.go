package server

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/consensus/replication"
	"github.com/cinderholt/meridian/internal/gateway"
	"github.com/cinderholt/meridian/internal/global"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional"
	"github.com/cinderholt/meridian/internal/regional/grantarchive"
	"github.com/cinderholt/meridian/internal/transport"
)

// role is one actor of the node.
type role struct {
	kind meridianv1.Role
	// group is empty unless the role is a replica.
	group string
	loop  *actor.Loop
	actor actor.Actor
	// member is nil for the gateway.
	member     *replication.Member
	outbox     *transport.Outbox
	heartbeats heartbeatRepeater
	// stop returns once the actor no longer runs. close then releases its resources.
	stop  func()
	close func() error
}

func (s *Server) listRoles() []*role { return *s.roles.Load() }

// newRole returns a role that queues its input until it is opened and started.
func (s *Server) newRole(kind meridianv1.Role, group string) *role {
	r := &role{kind: kind, group: group, stop: func() {}, close: func() error { return nil }}
	logger := s.logger.With("role", strings.ToLower(strings.TrimPrefix(kind.String(), "ROLE_")))
	if group != "" {
		logger = logger.With("replica_group", group)
	}
	r.loop = actor.NewLoop(actor.LoopOptions{
		Role: kind, Group: group, Node: s.node.Name, Config: s.drift.getEffectiveConfig, Logger: logger, Ticker: s.ticker,
		Fail:        func(err error) { s.handleFailure(r, err) },
		Send:        func(envelope *peerpb.Envelope) { s.sendEnvelope(r, envelope) },
		FlushOutput: r.flushOutbox,
		OnLongPass:  func() { r.heartbeats.repeatHeartbeats(clock.Now(), s.transport.Send) },
	})
	return r
}

func (r *role) flushOutbox() {
	if r.kind == meridianv1.Role_ROLE_REPLICA && r.loop.IsSaturated() {
		r.outbox.FlushInBackground()
	} else {
		r.outbox.Flush()
	}
}

// reportExit tells this node's Raft members that the process of node has probably ended.
func (s *Server) reportExit(node string) {
	for _, recipient := range s.listRoles() {
		if recipient.kind != meridianv1.Role_ROLE_GATEWAY {
			recipient.loop.Post(func() { recipient.member.ReportExit(node) })
		}
	}
}

func (s *Server) reportUnlistedNode(node string) {
	for _, recipient := range s.listRoles() {
		if recipient.kind == meridianv1.Role_ROLE_VOTER {
			recipient.loop.Post(func() { recipient.actor.(*global.Voter).ObserveUnlistedNode(node) })
		}
	}
}

// handleFailure runs on the thread of failed.
func (s *Server) handleFailure(failed *role, err error) {
	if failed.group != "" && failed.group != s.node.Group && (errors.Is(err, vfs.ErrDeleted) || errors.Is(err, fs.ErrNotExist)) {
		failed.loop.Logger().Error("the store of an additional group is gone; reload to start its replica again", "error", err)
		go s.stopFailedReplica(failed)
		return
	}
	founding, isFounding := errors.AsType[*regional.FoundingError](err)
	if !isFounding {
		s.cancel(err)
		return
	}
	go func() {
		if err := s.foundGroup(failed, founding); err != nil {
			s.logger.Error("cannot create the store of an added group; reload to try again", "replica_group", failed.group, "error", err)
		}
	}()
}

// stopFailedReplica spares the node's other groups, because the last step of a group's removal deletes its store on every server.
func (s *Server) stopFailedReplica(failed *role) {
	s.rolesMutex.Lock()
	defer s.rolesMutex.Unlock()
	if s.lifetime.Err() == nil && slices.Contains(s.listRoles(), failed) {
		_ = s.removeReplica(failed) // The store has failed already.
	}
}

func (s *Server) foundGroup(empty *role, founding *regional.FoundingError) error {
	s.rolesMutex.Lock()
	defer s.rolesMutex.Unlock()
	if s.lifetime.Err() != nil || !slices.Contains(s.listRoles(), empty) {
		return nil //nolint:nilerr // The replica was stopped meanwhile.
	}
	if err := s.removeReplica(empty); err != nil {
		return err
	}
	if err := founding.CreateStore(vfs.OS, s.config.Load(), s.node); err != nil {
		return err
	}
	return s.addReplica(empty.group)
}

func (s *Server) openRole(r *role) (err error) {
	r.outbox = s.transport.NewOutbox()
	switch r.kind {
	case meridianv1.Role_ROLE_VOTER:
		voter, err := global.Open(r.loop, vfs.OS, replication.Tuning{})
		if err == nil && s.config.Load().Cluster != config.DevelopmentCluster { // Its launcher lists every node.
			voter.AwaitUnlistedConnections()
		}
		return r.setMember(voter, err)
	case meridianv1.Role_ROLE_REPLICA:
		replica, err := regional.Open(r.loop, r.group, vfs.OS, regional.GetDefaultTuning())
		if err == nil && s.isUpgradeManual {
			replica.RequireManualUpgrade()
		}
		if err = r.setMember(replica, err); err == nil {
			archive := grantarchive.New(regional.GetStoreDirectory(s.node, r.group) + "-history")
			replica.SetGrantArchive(archive, r.loop.WallTime)
			r.close = func() error { return errors.Join(replica.Member().Close(), archive.Close()) }
		}
		return err
	default:
		s.gateway, err = gateway.Start(gateway.Options{
			Loop: r.loop, Config: s.config.Load(), Node: s.node.Name, Credentials: s.credentials,
			Logger: r.loop.Logger(), GetCounters: s.transport.GetCounters, FindRelay: s.transport.FindRelay,
		})
		if err == nil {
			r.actor, r.close = s.gateway.Actor(), func() error { s.gateway.Close(); return nil }
		}
		return err
	}
}

// memberActor is a voter or a replica.
type memberActor interface {
	actor.Actor
	Member() *replication.Member
}

func (r *role) setMember(opened memberActor, err error) error {
	if err == nil {
		r.actor, r.member, r.close = opened, opened.Member(), opened.Member().Close
	}
	return err
}

func (r *role) start(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { r.loop.Run(ctx, r.actor) })
	r.stop = func() {
		cancel()
		running.Wait()
	}
}

// setReplicas starts and stops replicas until the node has those of groups. A stopped one keeps its store.
func (s *Server) setReplicas(groups []string) (err error) {
	s.rolesMutex.Lock()
	defer s.rolesMutex.Unlock()
	if s.lifetime.Err() != nil {
		return context.Cause(s.lifetime)
	}
	for _, running := range s.listRoles() {
		if running.group != "" && !slices.Contains(groups, running.group) {
			s.handOverLeadership(running)
			err = errors.Join(err, s.removeReplica(running))
		}
	}
	for _, group := range groups {
		if !slices.ContainsFunc(s.listRoles(), func(running *role) bool { return running.group == group }) {
			err = errors.Join(err, s.addReplica(group))
		}
	}
	return err
}

// addReplica and removeReplica need rolesMutex.
func (s *Server) addReplica(group string) error {
	added := s.newRole(meridianv1.Role_ROLE_REPLICA, group)
	if err := s.openRole(added); err != nil {
		return fmt.Errorf("start the replica of group %s: %w", group, err)
	}
	s.roles.Store(new(append(slices.Clone(s.listRoles()), added)))
	added.start(s.lifetime)
	added.loop.Logger().Info("started the replica")
	return nil
}

func (s *Server) removeReplica(removed *role) error {
	s.roles.Store(new(slices.DeleteFunc(slices.Clone(s.listRoles()), func(r *role) bool { return r == removed })))
	removed.stop()
	removed.loop.Logger().Info("stopped the replica")
	return removed.close()
}
