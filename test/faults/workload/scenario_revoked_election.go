package workload

import (
	"cmp"
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/platform/retry"
	"github.com/cinderholt/meridian/test/exclusion"
)

// RevokedElectionScenario is the name under which each revocation is recorded.
const RevokedElectionScenario = "revoked-election"

// revokeElection revokes a term whose work hangs, while a resource validates its
// token. The handover rule compares the next term with both kinds of deadline.
func (s *scenario) revokeElection(ctx context.Context) error {
	// An elector's value identifies no acquisition, so the set is outside the prefix of every listing.
	set := s.namespace + "/set-" + s.trimNamespace(s.path)
	s.path = set + "/" + electionName
	return s.runDuringTerm(ctx, set, func(token int64) error {
		tasks, ctx := errgroup.WithContext(ctx)
		tasks.Go(func() error { return s.runDuringTerm(ctx, set, func(int64) error { return nil }) })
		tasks.Go(func() error {
			return cmp.Or(s.config.Operator, s.connection).MoveElection(ctx, set, token, &client.ElectionMove{Election: electionName, Revoke: true})
		})
		for ctx.Err() == nil && !errors.Is(s.validateToken(ctx, s.path, token), client.ErrNotHeld) {
			retry.Sleep(ctx, retryInterval)
		}
		return tasks.Wait()
	})
}

// runDuringTerm starts an elector of a random client library, and calls run once it leads.
func (s *scenario) runDuringTerm(ctx context.Context, set string, run func(token int64) error) (err error) {
	r, ttl := s.newReader(s.connection, "elector", s.namespace), min(s.config.MaxTTL, maxScenarioTTL)
	var member elector
	if s.random.IntN(len(s.config.Drivers)+1) == 0 {
		member = r.startGoElector(set, ttl)
	} else {
		driver := DrawElement(s.random, s.listDrivers())
		r.callerKind = driver.worker.callerKind
		if member, err = driver.startElector(ctx, set, r.label, ttl); err != nil {
			return err
		}
	}
	defer member.close()
	held, err := r.recordAcquisition([]string{s.path}, true, exclusion.Mode{}, ttl, func() bool { return true }, func(string) (grant, error) { return member.readTerm(ctx) })
	if err != nil {
		return err
	}
	defer held.finishTerm(ctx)
	return run(held.grant.Token())
}
