// Package managerlock makes a controller-runtime manager elect its leader through a kubelock.Lock.
package managerlock

import (
	"context"

	"k8s.io/client-go/tools/leaderelection"
	"sigs.k8s.io/controller-runtime/pkg/manager"

	"github.com/cinderholt/meridian/clients/kubelock"
)

// Configure enables leader election with lock, and replaces the durations of options with the lock's.
// Call it just before manager.New.
func Configure(lock *kubelock.Lock, options *manager.Options) {
	config := lock.NewConfig(leaderelection.LeaderCallbacks{})
	options.LeaderElection, options.LeaderElectionID, options.LeaderElectionResourceLockInterface = true, config.Name, lock
	options.LeaseDuration, options.RenewDeadline, options.RetryPeriod = &config.LeaseDuration, &config.RenewDeadline, &config.RetryPeriod
	options.LeaderElectionReleaseOnCancel = true

	// A manager that is shutting down ignores a loss, and cancels the leader's runnables only
	// after all others have returned. So a loss must cancel them directly.
	newBaseContext := options.BaseContext
	if newBaseContext == nil {
		newBaseContext = context.Background
	}
	options.BaseContext = func() context.Context { return lock.WithCancelOnLoss(newBaseContext()) }
}
