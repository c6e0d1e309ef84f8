package deploy

import (
	"context"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestStatusPageDiagnoses(t *testing.T) {
	requirePrograms(t, "chromium")
	t.Parallel()
	const remoteRegion, ttl = "eu-central", 15 * time.Second
	cluster := startCluster(t, devcluster.Options{Regions: []string{usEast, remoteRegion, "sa-east"}})
	pageURL, stopServing, err := cluster.ServePage(t.Context())
	require.NoError(t, err)
	defer stopServing()
	page, local := startBrowser(t), connectToRegion(t, cluster, usEast)
	lookUpLock := func(path, expected string) {
		address := strings.Replace(pageURL, "localhost", "us-east-1.localhost", 1) + "?lock=" + url.QueryEscape(path)
		page.runActions(chromedp.Navigate(address))
		page.waitForText("#lock", expected)
	}

	startDeadlock(t, local, ttl, "us-east/ledger", "sa-east/ledger")
	lookUpLock("us-east/ledger", `may be deadlocked: it waits for "sa-east/ledger" behind "owner of sa-east/ledger", `+
		`which waits for "us-east/ledger"`)
	page.saveScreenshots("deadlock")

	_, err = local.Admin(t.Context(), &meridianv1.AdminRequest{
		Action: &meridianv1.AdminRequest_SetDuration{SetDuration: &meridianv1.SetDuration{DurationMs: 14_000}},
	})
	require.NoError(t, err)
	page.waitForText("#lock", `(?s)may be deadlocked.*TTL 14.0 s \(requested 15.0 s\)`)

	// Each instance leads one election, and stands by for the other.
	for _, label := range []string{"blue", "green"} {
		_, err = connectToRegion(t, cluster, remoteRegion).StartElector(t.Context(), client.ElectorConfig{
			Set: "us-east/books", Elections: []string{"a", "b"}, Label: label, TTL: 14 * time.Second,
			Lead: func(ctx context.Context, _ string, _ *client.Leadership) { <-ctx.Done() },
		})
		require.NoError(t, err)
	}
	lookUpLock("us-east/books/a", `(?s)leads this election.*Waiters \(1\)`)
	lookUpLock("us-east/books", `is a prefix of held locks, such as "us-east/books/`)
	page.waitForText("#election-sets", `us-east/books\s+all led`)
	require.NoError(t, cluster.Partition(remoteRegion))
	page.waitForText("#election-sets", `us-east/books\s+2 unresponsive`)
	page.saveScreenshots("unresponsive-leaders")
}

func connectToRegion(t *testing.T, cluster *devcluster.Cluster, region string) *client.Client {
	connection, err := cluster.Connect(t.Context(), region)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

// startDeadlock starts two sessions, each of which holds one of paths and waits for the other.
func startDeadlock(t *testing.T, connection *client.Client, ttl time.Duration, paths ...string) {
	sessions := make([]*client.Session, len(paths))
	for i, path := range paths {
		session, err := connection.NewSession(client.WithLabel("owner of "+path), client.WithTTL(ttl))
		require.NoError(t, err)
		_, err = session.Acquire(t.Context(), path, client.WithWaitForAvailability())
		require.NoError(t, err)
		sessions[i] = session
	}
	for i, session := range sessions {
		go func() { _, _ = session.Acquire(t.Context(), paths[1-i], client.WithWaitForAvailability()) }()
	}
}
