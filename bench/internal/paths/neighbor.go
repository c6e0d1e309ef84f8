package paths

import (
	"context"
	"errors"

	"github.com/cinderholt/meridian/bench/internal/cohort"
)

// runBesideNeighbor runs action while a second identity holds a lock in the local group. With
// HasBusyNeighbor, that identity also acquires other locks, whose latency is reported under name.
func (s *suite) runBesideNeighbor(ctx context.Context, name string, action func() error) error {
	config, configErr := s.cluster.GetClientConfig(localRegion)
	tlsConfigs, loadErr := s.cluster.Credentials.LoadTLS()
	if err := errors.Join(configErr, loadErr); err != nil {
		return err
	}
	config.TLS = tlsConfigs[0]
	pool, err := cohort.OpenPool(ctx, config, 1, 1)
	if err != nil {
		return err
	}
	defer pool.Close()
	if _, err := pool.Sessions[0].Acquire(ctx, localRegion+"/neighbor"); err != nil {
		return err
	}
	if s.HasBusyNeighbor {
		return s.measureForeground(ctx, "another identity beside "+name, pool.Sessions[0], action)
	}
	return action()
}
