package reboots

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/consensus/machines"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/test/exclusion"
)

var namespaces = []string{"a", "b", "vault-a", "vault-b"}

type lockHistory struct {
	monitor exclusion.Monitor
	latest  *client.Grant
	gateway *machine
}

type sideNamespace struct {
	side      int
	namespace string
}

// checker detects two holders, a token that does not rise, and a read that omits a valid grant.
type checker struct {
	*cluster
	workers                               sync.WaitGroup
	historyMutex                          sync.Mutex
	locks                                 map[string]*lockHistory
	requestedAt                           map[sideNamespace]time.Time
	grantCount, readCount, violationCount int
}

func newChecker(c *cluster) *checker {
	k := &checker{cluster: c, locks: map[string]*lockHistory{}, requestedAt: map[sideNamespace]time.Time{}}
	for _, namespace := range namespaces {
		k.locks[namespace+"/short"], k.locks[namespace+"/long"] = &lockHistory{}, &lockHistory{}
	}
	c.t.Cleanup(func() {
		k.workers.Wait()
		c.logStep("checked %d grants and %d reads: %d violations", k.grantCount, k.readCount, k.violationCount)
	})
	return k
}

func (k *checker) reportViolation(format string, values ...any) {
	if k.violationCount++; k.violationCount <= 10 {
		k.logStep("VIOLATION "+format, values...)
		k.t.Fail()
	}
}

func (k *checker) connect(ctx context.Context, m *machine) (*client.Client, error) {
	certificates := k.getCertificateDirectory()
	credentials, err := client.LoadTLS(pki.GetCertificatePath(certificates, pki.AuthorityName),
		pki.GetCertificatePath(certificates, devcluster.ClientIdentity), pki.GetKeyPath(certificates, devcluster.ClientIdentity))
	if err != nil {
		return nil, err
	}
	return client.Connect(ctx, client.Config{Endpoints: []string{m.ClientAddress}, OnlyListedEndpoints: true, TLS: credentials})
}

// startLoad runs clients that use only the gateway of m.
func (k *checker) startLoad(m *machine) {
	ctx := k.t.Context()
	k.workers.Go(func() {
		connection, err := k.connect(ctx, m)
		for ; err != nil; connection, err = k.connect(ctx, m) {
			if sleep(ctx, 300*time.Millisecond); ctx.Err() != nil {
				return
			}
		}
		defer connection.Close()
		var workers sync.WaitGroup
		for _, namespace := range namespaces {
			workers.Go(func() { k.contend(ctx, connection, m, namespace, "/short", 100*time.Millisecond) })
			workers.Go(func() { k.contend(ctx, connection, m, namespace, "/long", time.Hour) })
			workers.Go(func() { k.checkReads(ctx, connection, m, namespace+"/long") })
		}
		workers.Wait()
	})
}

func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

func (k *checker) contend(ctx context.Context, connection *client.Client, m *machine, namespace, name string, hold time.Duration) {
	session, err := connection.NewSession(client.WithTTL(delegationDuration))
	for ; err == nil && ctx.Err() == nil; sleep(ctx, 300*time.Millisecond) {
		callContext, cancel := context.WithTimeout(ctx, 3*time.Second)
		requestedAt := time.Now()
		grant, err := session.TryAcquire(callContext, namespace+name)
		if cancel(); err == nil {
			k.recordGrant(m, namespace, name, grant, requestedAt)
			stop := context.AfterFunc(ctx, func() { grant.ReleaseAsync(func(error) {}) })
			sleep(grant.Context(), hold)
			stop()
			grant.ReleaseAsync(func(error) {})
		}
	}
}

func (k *checker) recordGrant(m *machine, namespace, name string, grant *client.Grant, requestedAt time.Time) {
	k.mutex.Lock()
	side := m.side
	k.mutex.Unlock()
	k.historyMutex.Lock()
	defer k.historyMutex.Unlock()
	if !grant.Valid() {
		return // Its successor may already be recorded.
	}
	lock := k.locks[namespace+name]
	if previous, kind := lock.monitor.CheckGrant(grant); previous != nil {
		k.reportViolation("%s: %s: token %d at %s follows %d at %s", namespace+name, kind, grant.Token(), m, previous.Token(), lock.gateway)
	}
	k.grantCount++
	lock.latest, lock.gateway, k.requestedAt[sideNamespace{side, namespace}] = grant, m, requestedAt
}

func (k *checker) checkReads(ctx context.Context, connection *client.Client, m *machine, path string) {
	for ; ctx.Err() == nil; sleep(ctx, 500*time.Millisecond) {
		k.historyMutex.Lock()
		grant := k.locks[path].latest
		k.historyMutex.Unlock()
		if grant == nil {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, 2*time.Second)
		_, err := connection.ValidateToken(callContext, path, grant.Token())
		cancel()
		k.historyMutex.Lock()
		if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrNotHeld) && grant.Valid() {
			k.reportViolation("%s: %s answers %v for token %d, valid: %v", path, m, err, grant.Token(), grant.Valid())
		} else if err == nil {
			k.readCount++
		}
		k.historyMutex.Unlock()
	}
}

// listGrantingNamespaces returns those with a grant on side that was requested after since.
func (k *checker) listGrantingNamespaces(side int, since time.Time, candidates []string) (granting []string) {
	k.historyMutex.Lock()
	defer k.historyMutex.Unlock()
	for _, namespace := range candidates {
		if k.requestedAt[sideNamespace{side, namespace}].After(since) {
			granting = append(granting, namespace)
		}
	}
	return granting
}

func (k *checker) waitForGrants(side int, timeout time.Duration, expected ...string) {
	since := time.Now()
	for len(k.listGrantingNamespaces(side, since, expected)) < len(expected) {
		if time.Since(since) > timeout {
			status, _ := k.runCommand(side, "status")
			require.Fail(k.t, "no grant", "granting: %v of %v\n%s", k.listGrantingNamespaces(side, since, expected), expected, status)
		}
		time.Sleep(100 * time.Millisecond)
	}
	k.logStep("%v grant on side %d after %.1f s", expected, side, time.Since(since).Seconds())
}

// observeSides runs the load for duration, and logs what each side has granted in its last 3 s.
func (k *checker) observeSides(duration time.Duration) {
	time.Sleep(duration)
	since := time.Now().Add(-3 * time.Second)
	k.logStep("granting: side 0 %v, side 1 %v", k.listGrantingNamespaces(0, since, namespaces), k.listGrantingNamespaces(1, since, namespaces))
}

// readEntry returns the directory's entry for the node of m, or nil if the gateway of b-1 has none or fails.
func (k *checker) readEntry(m *machine) *meridianv1.RecordedMachine {
	ctx, cancel := context.WithTimeout(k.t.Context(), time.Second)
	defer cancel()
	connection, err := k.connect(ctx, k.getMachines("b-1")[0])
	if err != nil {
		return nil
	}
	defer connection.Close()
	action := &meridianv1.AdminRequest_GetDirectory{GetDirectory: &meridianv1.GetDirectory{}}
	response, err := connection.Admin(ctx, &meridianv1.AdminRequest{Action: action})
	if err != nil {
		return nil
	}
	if m.Voter {
		return machines.Find(response.Directory.VoterMembers, m.Name)
	}
	return machines.Find(directory.FindGroup(response.Directory, m.Group).GetMembers(), m.Name)
}

func (m *machine) getMachineID() uint64 { return machines.HashHardwareID("machine=" + m.id) }

// waitForRecord returns once the directory has each of expected, and none is pending.
func (k *checker) waitForRecord(expected ...*machine) {
	for _, m := range expected {
		require.Eventually(k.t, func() bool {
			entry := k.readEntry(m)
			return entry.GetId() == m.getMachineID() && !entry.IsPending
		}, time.Minute, 100*time.Millisecond, "the directory does not record %s", m)
	}
	k.logStep("recorded %v", expected)
}
