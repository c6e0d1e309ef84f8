// Package holdertest cuts a holder off from a running cluster in the middle of a write, and records what it
// still writes once its successor has reached the resource.
package holdertest

import (
	"context"
	"net"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/fence"
)

const (
	holderTTL = 6 * time.Second
	// pauseExtension is how long the holder stays paused while its successor waits for it. No result depends on it.
	pauseExtension = 500 * time.Millisecond
)

// Resource is a list of entries that one lock guards.
type Resource struct {
	// Read returns the entries to a new holder. A fenced resource advances its mark first.
	Read func(claim fence.Claim) ([]string, error)
	// Append adds entry. It calls pause once, as late as possible before the write takes effect.
	Append func(claim fence.Claim, entry string, pause func()) error
	// Restart, if set, runs between the successor's write and the holder's last one.
	Restart func()
}

// CheckFence requires that the resource of newResource has no late write if it is fenced, and has one otherwise.
// It does so for an exclusive grant and for a permit, on locks whose paths start with lockPrefix.
func CheckFence(t *testing.T, config client.Config, lockPrefix string, newResource func(t *testing.T, lock string, isFenced bool) Resource) {
	var subtests sync.WaitGroup
	defer subtests.Wait()
	for mode, options := range map[string][]client.CallOption{"exclusive": nil, "permit": {client.WithPermits(1)}} {
		for _, isFenced := range []bool{true, false} {
			name := mode + "-fenced-" + strconv.FormatBool(isFenced)
			subtests.Go(func() {
				t.Run(name, func(t *testing.T) {
					lock := lockPrefix + name
					lateEntries, lateErr := runTakeover(t, config, lock, options, newResource(t, lock, isFenced))
					if isFenced {
						require.Empty(t, lateEntries)
						require.ErrorIs(t, lateErr, fence.ErrStaleToken)
					} else {
						require.Contains(t, lateEntries, "late")
					}
				})
			})
		}
	}
}

// runTakeover returns the holder's entries that the successor's first read lacked, and the error of its last write.
func runTakeover(t *testing.T, config client.Config, lock string, options []client.CallOption, resource Resource) (lateEntries []string, lateErr error) {
	network, cutOff := context.WithCancel(t.Context())
	defer cutOff()
	holder := acquireLock(t, bindToNetwork(network, config), lock, options, client.WithTTL(holderTTL))
	_, err := resource.Read(holder)
	require.NoError(t, err)
	require.NoError(t, resource.Append(holder, "first", func() {}))

	paused, pausedResult := make(chan struct{}), make(chan error, 1)
	pause, resume := context.WithCancel(t.Context())
	defer resume()
	go func() { pausedResult <- resource.Append(holder, "paused", func() { close(paused); <-pause.Done() }) }()
	select {
	case <-paused:
	case err := <-pausedResult:
		t.Fatalf("the write returned %v before its pause", err)
	}
	cutOff()

	successor := acquireLock(t, config, lock, options)
	defer time.AfterFunc(pauseExtension, resume).Stop()
	firstRead, err := resource.Read(successor)
	require.NoError(t, err)
	require.Contains(t, firstRead, "first")
	require.NoError(t, resource.Append(successor, "successor", func() {}))
	resume()
	if pausedErr := <-pausedResult; pausedErr == nil && !slices.Contains(firstRead, "paused") {
		lateEntries = append(lateEntries, "paused, acknowledged")
	}
	if resource.Restart != nil {
		resource.Restart()
	}
	lateErr = resource.Append(holder, "late", func() {})

	lastRead, err := resource.Read(successor)
	require.NoError(t, err)
	require.Subset(t, lastRead, firstRead)
	return append(lateEntries, slices.DeleteFunc(lastRead, func(entry string) bool {
		return entry == "successor" || slices.Contains(firstRead, entry)
	})...), lateErr
}

// bindToNetwork returns a configuration whose connections end with network.
func bindToNetwork(network context.Context, config client.Config) client.Config {
	config.OnlyTCP = true
	config.DialContext = func(_ context.Context, protocol, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(network, protocol, address)
		if err == nil {
			context.AfterFunc(network, func() { _ = connection.Close() })
		}
		return connection, err
	}
	return config
}

func acquireLock(t *testing.T, config client.Config, lock string, options []client.CallOption, sessionOptions ...client.SessionOption) fence.Claim {
	connection, err := client.Connect(t.Context(), config, client.WithWaitForAvailability())
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() }) // It fails if the client is cut off.
	session, err := connection.NewSession(sessionOptions...)
	require.NoError(t, err)
	grant, err := session.Acquire(t.Context(), lock, append(slices.Clip(options), client.WithWaitForAvailability())...)
	require.NoError(t, err)
	return fence.NewClaim(grant)
}
