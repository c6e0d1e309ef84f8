package schedule

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/retry"
	"github.com/cinderholt/meridian/test/faults/workload"
	"github.com/cinderholt/meridian/test/history"
)

const (
	rejectedDeletionScenario = "rejected-deletion"
	rejectedDeletionInterval = time.Second
	// directoryTimeout bounds the recovery of the voters after the last fault.
	directoryTimeout = 2 * time.Minute
)

// checkRejectedCallsDuring calls injectFaults. Meanwhile it deletes namespaces that do not exist, and creates
// each after the rejection. It records a violation for each that a delayed copy of the deletion has removed.
func (c Config) checkRejectedCallsDuring(ctx context.Context, injectFaults func() error) error {
	var (
		calls   sync.WaitGroup
		created sync.Map // namespace -> history.Time of its rejected deletion
	)
	callCtx, stopCalls := context.WithCancel(ctx)
	calls.Go(func() {
		regions := c.Cluster.ListRegions()
		for index := 0; callCtx.Err() == nil; index++ {
			calls.Go(func() {
				name, calledAt := fmt.Sprint("rejected-", index), c.Clock.Now()
				if c.createAfterRejectedDeletion(callCtx, regions[index%len(regions)], name) {
					created.Store(name, calledAt)
				}
			})
			retry.Sleep(callCtx, rejectedDeletionInterval)
		}
	})
	err := injectFaults()
	stopCalls()
	calls.Wait()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, directoryTimeout)
	defer cancel()
	return workload.RetryUntilSuccess(ctx, func() error {
		current, err := getDirectory(ctx, c.Cluster, c.Cluster.ListRegions()[0], &meridianv1.GetDirectory{})
		if err != nil {
			return fmt.Errorf("read the directory after the faults: %w", err)
		}
		for name, calledAt := range created.Range {
			record := &history.Record{Kind: history.Scenario, Name: rejectedDeletionScenario, Call: calledAt.(history.Time), Return: c.Clock.Now(), Outcome: history.OK}
			if directory.FindNamespace(current, name.(string)) == nil {
				record.Outcome, record.Error = history.Violated, fmt.Sprintf("namespace %s is missing, although its only deletion was rejected", name)
			}
			c.WriteRecord(record)
		}
		return nil
	})
}

func (c Config) createAfterRejectedDeletion(ctx context.Context, region, name string) (isCreated bool) {
	deletion := &meridianv1.AdminRequest_DeleteNamespace{DeleteNamespace: &meridianv1.DeleteNamespace{Name: name, Force: true}}
	if _, err := sendAdminRequest(ctx, c.Cluster, region, &meridianv1.AdminRequest{Action: deletion}); !errors.Is(err, client.ErrNotFound) {
		return false
	}
	creation := &meridianv1.AdminRequest_CreateNamespace{CreateNamespace: &meridianv1.CreateNamespace{Name: name, Region: region}}
	_, err := sendAdminRequest(ctx, c.Cluster, region, &meridianv1.AdminRequest{Action: creation})
	return err == nil
}
