package deploy

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
)

const (
	saEast = "sa-east"
	// markup would add an element, or end a query parameter, wherever it is not escaped.
	markup = `"><img src=x>&lock=#'{{.}}`
	// listedLockCount fills two pages and part of a third.
	listedLockCount = 230
)

// The viewer may read neither eu-central nor payroll.
func TestStatusPageOfRestrictedViewer(t *testing.T) {
	requirePrograms(t, "chromium", "openssl", "certutil", "pk12util")
	t.Parallel()
	cluster := startCluster(t, devcluster.Options{
		Regions: []string{usEast, "eu-central", saEast}, Timing: config.Timing{DelegationDuration: 10 * time.Second, FailbackHoldDown: time.Hour},
		EditConfig: func(cfg *config.Config) {
			cfg.Access = append(cfg.Access, config.AccessRule{Identity: "viewer", Namespaces: []string{usEast, saEast, "trades"}, Rights: []string{"read"}})
		},
	})
	local := connectToRegion(t, cluster, usEast)
	for _, creation := range []*meridianv1.CreateNamespace{
		{Name: "payroll", Region: saEast},
		{Name: "trades", Region: saEast, Policy: meridianv1.Policy_POLICY_FAST, MaxTtlMs: 20_000, FailoverRegions: []string{"eu-central"}},
	} {
		_, err := local.Admin(t.Context(), &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_CreateNamespace{CreateNamespace: creation}})
		require.NoError(t, err)
	}
	startClients(t, cluster, "us-east/batch")
	holdListedLocks(t, local)
	settings, err := cluster.GetClientSettings("us-east-1")
	require.NoError(t, err)

	page := startBrowserAs(t, cluster, "viewer")
	page.runActions(chromedp.EmulateViewport(1280, 700), chromedp.Navigate(settings.HTTPURL+"/?namespace=payroll"))
	page.waitForText("#error", "needs the read right")
	page.requireValue("null", `$("#namespaces")`)
	page.followLink("#summary", "Cluster")
	page.waitForText("#summary", "3 of 3 namespaces serving")
	page.submitSearch("#namespaces", "us")
	page.waitForText("#namespaces", `(?s)Requests/s\s+us-east\s.*Namespaces 1 to 1 of 1`)
	page.followLink("#namespaces", usEast)
	checkPagingAndSearch(page)
	checkTabs(page)
	page.followLink("#summary", "Cluster")
	checkSlowLink(page, cluster)
	checkTakeover(page, cluster)

	page.followLink("#takeovers", saEast)
	require.NoError(t, cluster.Kill("us-east-1"))
	page.waitForText("#stale", "Open this page on us-east-2 us-east-3 eu-central-1")
	page.saveScreenshots("other-gateways")
	page.followLink("#stale", "eu-central-1")
	page.waitForText("main", `(?s)Namespace sa-east.*As seen by gateway eu-central-1.*Takeover from sa-east`)
}

func holdListedLocks(t *testing.T, connection *client.Client) {
	session, err := connection.NewSession(client.WithLabel(markup))
	require.NoError(t, err)
	_, err = session.Acquire(t.Context(), "us-east/"+markup, client.WithValue([]byte(markup+strings.Repeat("x", 500))), client.WithWaitForAvailability())
	require.NoError(t, err)
	for index := range listedLockCount {
		_, err = session.Acquire(t.Context(), fmt.Sprintf("us-east/account/%03d", index), client.WithWaitForAvailability())
		require.NoError(t, err)
	}
}

func checkPagingAndSearch(page *browser) {
	page.submitSearch("#contents", "account/")
	names := map[string]bool{}
	for index, expected := range []string{"^100 on this page", "^100 on this page", "^30 on this page, which is the last"} {
		if index > 0 {
			page.followLink("#end", "Next page")
		}
		page.waitForText("#end", expected)
		for name := range strings.SplitSeq(page.evaluateScript(page.t, `[...document.querySelectorAll("#rows .name")].map(cell => cell.textContent)`), ",") {
			names[name] = true
		}
	}
	require.Len(page.t, names, listedLockCount)

	page.leaveDocument(`location.search = "?namespace=us-east&page=expired"`)
	page.waitForText("#contents", `(?s)this is the first page again.*100 on this page`)
	page.saveScreenshots("locks")

	page.submitSearch("#contents", markup)
	page.waitForText("#end", "^1 found")
	page.requireValue(strings.Repeat(markup+",", 4)+"0", fmt.Sprintf(
		`[$("#prefix").value, $("#rows .name").textContent, $("#rows .text").textContent, $("#rows code").textContent.slice(0, %d), document.images.length]`, len(markup)))
	page.runActions(chromedp.EmulateViewport(390, 700))
	page.requireWidth(390)
	page.saveScreenshots("locks-narrow")
	page.runActions(chromedp.EmulateViewport(1280, 700))
	page.followLink("#rows", markup)
	page.requireValue("us-east/"+markup, `$("#lock code").textContent`)
	page.waitForText("#lock", "is renewing")
	page.followLink("#namespaces", usEast)
}

func checkTabs(page *browser) {
	page.submitSearch("#contents", "batch")
	for _, test := range []struct{ tab, expected string }{
		{"holders", `(?s)batch\s+worker-\d+\s+dev\s.*exclusive.*\n1 found`},
		{"waiters", fmt.Sprintf(`(?s)batch\s+worker-\d+\s+dev\s.*\n%d found`, waiterCount)},
		{"leaders", `(?s)Leaders of set\s+books.*books/a\s+matcher\s.*books/b\s+matcher\s.*\n2 found`},
		{"top", fmt.Sprintf(`Max hold\s+batch\s+%d\s`, waiterCount)},
	} {
		page.followLink("nav", test.tab)
		page.waitForText("#contents", test.expected)
		page.saveScreenshots(test.tab)
	}
	page.followLink("#rankings", "wait")
	page.waitForText("#rankings [aria-current]", "wait")
}

// Every link of sa-east is slow, so that no relay is faster.
func checkSlowLink(page *browser, cluster *devcluster.Cluster) {
	for _, site := range []string{usEast, "eu-central", devcluster.WitnessSite} {
		require.NoError(page.t, cluster.Slow(saEast, site, wanproxy.Conditions{Delay: 150 * time.Millisecond}))
	}
	const cell = `[id="region:us-east"] [data-label="sa-east"]`
	page.waitForText(cell, `slow\s+Best \d+`)
	page.saveScreenshots("slow-link")
	cluster.Heal()
	page.waitForText(cell, `^[\d.]+ ms$`)
}

func checkTakeover(page *browser, cluster *devcluster.Cluster) {
	t := page.t
	_, err := connectToRegion(t, cluster, saEast).StartElector(t.Context(), client.ElectorConfig{
		Set: "sa-east/books", Elections: []string{"a"}, Label: "matcher", Lead: func(ctx context.Context, _ string, _ *client.Leadership) { <-ctx.Done() },
	})
	require.NoError(t, err)
	page.waitForText("#election-sets", `sa-east/books\s+all led`)
	page.waitForText(`[id="namespace:trades"]`, `Secondary eu-central, lag \d+ ms\s+If sa-east fails: takeover after \d+ s, with the remote holders`)
	page.requireValue("null", `$("#takeovers")`)

	require.NoError(t, cluster.Partition(saEast))
	const when = `\s+\d{4}-\d\d-\d\d \d\d:\d\d:\d\d UTC, [^\n]+\s+`
	page.waitForText("#takeovers", `Takeover from sa-east to us-east`+when+`Namespaces\s+sa-east\s+Lost\s+Every lock, waiter and session.*\s+`+
		`Return\s+To group sa-east, by a move that keeps locks, \S+ after that group renews its lease again`)
	page.waitForText("#takeovers", `Takeover from sa-east to eu-central`+when+`Namespaces\s+trades\s+Lost\s+.*those of other regions kept their tokens`)
	page.waitForText("#election-sets", `sa-east/books\s+no instances since the takeover`)
	page.waitForText(`[id="namespace:trades"]`, `Secondary none\s+If eu-central fails: no takeover, because no group on the failover list can serve`)
	page.requireValue("takeovers,false", `[$("main section").id, document.documentElement.outerHTML.includes("payroll")]`)
	page.saveScreenshots("takeover")
	page.runActions(chromedp.EmulateViewport(390, 700))
	page.requireWidth(390)
	page.saveScreenshots("takeover-narrow")
	page.runActions(chromedp.EmulateViewport(1280, 700))

	cluster.Heal()
	page.waitForText("#takeovers", `To group sa-east, by a move that keeps locks, in \S+s\.`)
}
