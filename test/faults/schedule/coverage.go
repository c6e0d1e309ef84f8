package schedule

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/retry"
	"github.com/cinderholt/meridian/test/faults/workload"
)

const (
	// coverageTimeout outlasts a recovery of the global log.
	coverageTimeout      = 2 * time.Minute
	transferPollInterval = time.Second
)

// RunWithTransfer is Run, but fails unless a move, a change of policy or a takeover has completed meanwhile,
// and the namespaces grant afterwards. The faults can abort every move, so they are extended until one has completed.
// The directory must show that, because a planned move keeps its range of tokens, and so leaves no trace in a history.
func RunWithTransfer(ctx context.Context, config Config) error {
	previous, err := config.listNamespaces(ctx)
	if err != nil {
		return err
	}
	var hasTransferred atomic.Bool
	observeNamespaces := func(ctx context.Context) error {
		current, err := config.listNamespaces(ctx)
		if hasTransfer(previous, current) {
			hasTransferred.Store(true)
		}
		return err
	}
	pollCtx, stopPolling := context.WithCancel(ctx)
	var poller sync.WaitGroup
	poller.Go(func() {
		for !hasTransferred.Load() && pollCtx.Err() == nil {
			_ = observeNamespaces(pollCtx) // The faults can outlast coverageTimeout.
			retry.Sleep(pollCtx, transferPollInterval)
		}
	})
	needsExtension := config.NeedsExtension
	config.NeedsExtension = func() bool { return !hasTransferred.Load() || needsExtension() }
	err = Run(ctx, config)
	stopPolling()
	poller.Wait()
	if err != nil {
		return err
	}
	if err := observeNamespaces(ctx); err != nil {
		return err
	}
	if !hasTransferred.Load() {
		return errors.New("coverage: no namespace has changed its table or its policy during the faults")
	}
	config.Workload.RequireGrantsBefore(ctx, time.Now().Add(coverageTimeout))
	return nil
}

func hasTransfer(previous, current []*meridianv1.Namespace) bool {
	return slices.ContainsFunc(previous, func(before *meridianv1.Namespace) bool {
		return slices.ContainsFunc(current, func(after *meridianv1.Namespace) bool {
			return after.Name == before.Name && (after.TableId != before.TableId || after.Policy != before.Policy)
		})
	})
}

func (c Config) listNamespaces(ctx context.Context) (namespaces []*meridianv1.Namespace, _ error) {
	ctx, cancel := context.WithTimeout(ctx, coverageTimeout)
	defer cancel()
	err := workload.RetryUntilSuccess(ctx, func() error {
		directory, err := getDirectory(ctx, c.Cluster, c.Cluster.Config().Nodes[0].Region, &meridianv1.GetDirectory{})
		namespaces = directory.GetNamespaces()
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("list the namespaces: %w", err)
	}
	return namespaces, nil
}
