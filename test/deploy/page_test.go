package deploy

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
)

const waiterCount = 20

func TestStatusPage(t *testing.T) {
	requirePrograms(t, "chromium")
	t.Parallel()
	cluster := startCluster(t, devcluster.Options{Regions: []string{usEast, "eu-central", "sa-east"}, VotersPerRegion: 3})
	pageURL, stopServing, err := cluster.ServePage(t.Context())
	require.NoError(t, err)
	defer stopServing()
	checkPageIsReadOnly(t, pageURL)
	startClients(t, cluster, "us-east/batch")

	page := startBrowser(t)
	page.runActions(chromedp.EmulateViewport(390, 700), chromedp.Navigate(strings.Replace(pageURL, "localhost", "us-east-1.localhost", 1)))
	page.waitForText("#summary", `(?s)Healthy.*3 of 3 namespaces serving`)
	page.waitForText("#groups", "11 of 11, needs 6")
	page.waitForText("#election-sets", `us-east/books\s+all led\s+2\s+1\s`)
	checkLookup(page)
	checkRefreshThroughPartition(page, cluster)
	checkUnresponsiveGateway(page, cluster)
}

func checkPageIsReadOnly(t *testing.T, pageURL string) {
	for _, test := range []struct {
		method, path, host string
		expectedStatus     int
	}{
		{http.MethodGet, "", "", http.StatusOK},
		{http.MethodGet, "", "other.test", http.StatusForbidden},
		{http.MethodPost, "", "", http.StatusMethodNotAllowed},
		{http.MethodPost, "meridian.v1.LockService/OpenSession", "", http.StatusNotFound},
	} {
		request, err := http.NewRequestWithContext(t.Context(), test.method, pageURL+test.path, nil)
		require.NoError(t, err)
		request.Host = test.host
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, test.expectedStatus, response.StatusCode, test)
	}
}

// startClients starts an elector, and a holder of the lock at path with its waiters.
func startClients(t *testing.T, cluster *devcluster.Cluster, path string) {
	connection, err := cluster.Connect(t.Context(), usEast)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	_, err = connection.StartElector(t.Context(), client.ElectorConfig{
		Set: "us-east/books", Elections: []string{"a", "b"}, Label: "matcher", Lead: func(ctx context.Context, _ string, _ *client.Leadership) { <-ctx.Done() },
	})
	require.NoError(t, err)
	for index := range waiterCount + 1 {
		session, err := connection.NewSession(client.WithLabel(fmt.Sprint("worker-", index)))
		require.NoError(t, err)
		go func() { _, _ = session.Acquire(t.Context(), path, client.WithWaitForAvailability()) }() // The page shows the result.
	}
}

func checkLookup(page *browser) {
	for _, test := range []struct{ input, expected string }{
		{"missing/batch", `(?m)^Namespace "missing"`},
		{"us-east/batch ", fmt.Sprintf(`(?s)is renewing.* or use meridian force-release\n.*Waiters \(%d\)`, waiterCount)},
	} {
		// The form loads a new document, which invalidates the node IDs that chromedp.SendKeys uses.
		page.requireValue("true", `$("input").value = "", $("input").focus(), document.activeElement == $("input")`)
		page.runActions(chromedp.KeyEvent(test.input + "\r"))
		page.waitForText("#lock", test.expected)
	}
}

func checkRefreshThroughPartition(page *browser, cluster *devcluster.Cluster) {
	// The selected text follows the section that the partition inserts.
	page.evaluateScript(page.t, `$("input").value = "draft", $("ol").scrollTop = 50, scrollTo(0, 200), getSelection().selectAllChildren($("#groups tbody th"))`)
	const userState = `[$("input").value, $("ol").scrollTop, scrollY >= 200, getSelection()]`
	page.requireValue("draft,50,true,eu-central", userState)
	require.NoError(page.t, cluster.Partition("sa-east"))
	page.waitForText("#namespaces", `takeover in \d+ s`)
	page.waitForText("#summary", `(?s)Critical.*1 unreachable region \(sa-east\)`)
	page.requireValue("draft,50,true,eu-central", userState)

	page.requireWidth(390)
	page.saveScreenshots("narrow")
	page.runActions(chromedp.EmulateViewport(1280, 700))
	page.saveScreenshots("wide")
}

func checkUnresponsiveGateway(page *browser, cluster *devcluster.Cluster) {
	const gateway, notice = "us-east-1", `Gateway us-east-1 sends no report. This one is \d+ s old`
	require.NoError(page.t, cluster.Pause(gateway))
	page.waitForText("#stale", notice)
	require.NoError(page.t, cluster.Resume(gateway))
	page.waitForText("#stale", "^false$")
	page.waitForText("#summary", "3 of 3 namespaces serving")

	require.NoError(page.t, cluster.Kill(gateway))
	page.waitForText("#stale", notice)
	page.requireValue("0,Out of date · Meridian", `scrollTo(0, 500), [$("#stale").getBoundingClientRect().top, document.title]`)
	page.saveScreenshots("stale")
	page.followLink("#stale", "us-east-2")
	page.waitForText("#summary", "As seen by gateway us-east-2")
}
