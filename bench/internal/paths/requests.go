package paths

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cinderholt/meridian/bench/internal/cohort"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/protocol"
)

// listRequestPaths gives large inputs fewer callers: a gateway rejects requests beyond 2 MiB in flight.
func (s *suite) listRequestPaths() []requestPath {
	const longName, largeValue, maxLocks = protocol.MaxNameLength, protocol.MaxValueSize, protocol.MaxLocksPerAcquire
	listedCount, watcherCount := s.scaleCount(10_000), s.scaleCount(4000)
	return []requestPath{
		{"lock", prepareLock, 1024, input{count: 1}},
		{"lock, 512 B name", prepareLock, 1024, input{count: 1, nameLength: longName}},
		{"lock, 4 KiB value", prepareLock, 256, input{count: 1, valueSize: largeValue}},
		{"read", prepareRead, 1024, input{}},
		{"read, 512 B name, 4 KiB value", prepareRead, 256, input{nameLength: longName, valueSize: largeValue}},
		// A listing scans the table's capacity, so these precede the paths that enlarge it.
		{"list 10 locks", prepareListing, 64, input{count: 10}},
		{fmt.Sprintf("list %d locks", listedCount), prepareListing, 4, input{count: listedCount}},
		{"32 locks", prepareLock, 256, input{count: maxLocks}},
		{"32 locks, 512 B names", prepareLock, 64, input{count: maxLocks, nameLength: longName}},
		{"connection", s.prepareConnection, 16, input{}},
		{"session", prepareSession, 1024, input{}},
		{"election", prepareElection, 1024, input{valueSize: sequenceSize}},
		{"election, 4 KiB value", prepareElection, 256, input{valueSize: largeValue}},
		{"handoff", prepareHandoff, 1024, input{valueSize: sequenceSize}},
		{"1 watcher", s.prepareWatch, 256, input{count: 1, valueSize: sequenceSize}},
		{fmt.Sprintf("%d watchers", watcherCount), s.prepareWatch, 1, input{count: watcherCount, valueSize: sequenceSize}},
		{fmt.Sprintf("%d watchers, 4 KiB value", watcherCount), s.prepareWatch, 1, input{count: watcherCount, valueSize: largeValue}},
		{"remote lock", prepareLock, 256, input{count: 1, isRemote: true}},
		{"remote read", prepareRead, 256, input{isRemote: true}},
		{"remote session", prepareSession, 256, input{isRemote: true}},
	}
}

func prepareLock(ctx context.Context, c *caller) (cycle, error) {
	paths, value := make([]string, c.count), client.WithValue(c.value)
	for index := range paths {
		paths[index] = c.formatPath(index)
	}
	return func() error {
		startTime := time.Now()
		grant, err := c.session.AcquireAll(ctx, paths, value)
		if err != nil {
			return err
		}
		c.recordStep("acquire", startTime)
		defer c.recordStep("release", time.Now())
		return errors.Join(checkToken(grant, &c.lastToken), grant.Release(ctx))
	}, nil
}

func prepareRead(ctx context.Context, c *caller) (cycle, error) {
	path := c.formatPath(0)
	grant, err := c.session.Acquire(ctx, path, client.WithValue(c.value))
	return func() error {
		startTime := time.Now()
		state, err := c.connection.Get(ctx, path)
		if err != nil {
			return err
		}
		c.recordStep("get", startTime)
		if !state.Held || state.Token != grant.Token() || !bytes.Equal(state.Value, c.value) {
			return fmt.Errorf("%s has state %v, expected token %d and its value", path, state, grant.Token())
		}
		defer c.recordStep("validate", time.Now())
		_, err = c.connection.ValidateToken(ctx, path, grant.Token())
		return err
	}, err
}

func prepareListing(ctx context.Context, c *caller) (cycle, error) {
	holder := cohort.Pool{Sessions: []*client.Session{c.session}}
	grants, err := holder.AcquireLocks(ctx, cohort.NewLocks(c.namespace+"/"+c.prefix, c.count, 0))
	return func() error {
		defer c.recordStep("list", time.Now())
		return checkListing(ctx, c.connection, c.prefix, grants)
	}, err
}

// checkListing requires that the local locks with prefix are exactly those of
// grants, each named by prefix and its index.
func checkListing(ctx context.Context, connection *client.Client, prefix string, grants []*client.Grant) error {
	isListed := make([]bool, len(grants))
	for state, err := range connection.ListLocks(ctx, localRegion, prefix) {
		if err != nil {
			return err
		}
		index, err := strconv.Atoi(strings.TrimPrefix(state.Name, prefix))
		if err != nil || index < 0 || index >= len(grants) || isListed[index] || state.Token != grants[index].Token() {
			return fmt.Errorf("the listing of prefix %q has the unexpected or repeated lock %v", prefix, state)
		}
		isListed[index] = true
	}
	if index := slices.Index(isListed, false); index >= 0 {
		return fmt.Errorf("the listing omits lock %s%d", prefix, index)
	}
	return nil
}

func (s *suite) prepareConnection(ctx context.Context, c *caller) (cycle, error) {
	config, err := s.cluster.GetClientConfig(c.gateway)
	return func() error {
		startTime := time.Now()
		connection, err := client.Connect(ctx, config)
		if err != nil {
			return err
		}
		c.recordStep("connect", startTime)
		return connection.Close()
	}, err
}

// prepareSession reuses one lock, so each try checks that the previous close freed it.
func prepareSession(ctx context.Context, c *caller) (cycle, error) {
	path := c.formatPath(0)
	return func() error {
		startTime := time.Now()
		session, err := c.connection.NewSession(client.WithStopTimeout(0))
		if err != nil {
			return err
		}
		grant, err := session.TryAcquire(ctx, path)
		if err != nil {
			return err
		}
		c.recordStep("first acquire", startTime)
		defer c.recordStep("close", time.Now())
		return errors.Join(checkToken(grant, &c.lastToken), session.Close(ctx))
	}, nil
}
