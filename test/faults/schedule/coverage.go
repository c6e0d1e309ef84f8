package schedule

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/test/faults/workload"
)

// coverageTimeout outlasts a recovery of the global log.
const coverageTimeout = 2 * time.Minute

// RunWithTransfer is Run, but fails unless a move, a change of policy or a takeover has completed meanwhile,
// and the namespaces grant afterwards.
// The directory must show that, because a planned move keeps its range of tokens, and so leaves no trace in a history.
func RunWithTransfer(ctx context.Context, config Config) error {
	previous, err := config.listNamespaces(ctx)
	if err != nil {
		return err
	}
	if err := Run(ctx, config); err != nil {
		return err
	}
	current, err := config.listNamespaces(ctx)
	if err != nil {
		return err
	}
	for _, before := range previous {
		if slices.ContainsFunc(current, func(after *meridianv1.Namespace) bool {
			return after.Name == before.Name && (after.TableId != before.TableId || after.Policy != before.Policy)
		}) {
			config.Workload.RequireGrantsBefore(ctx, time.Now().Add(coverageTimeout))
			return nil
		}
	}
	return errors.New("coverage: no namespace has changed its table or its policy during the faults")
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
