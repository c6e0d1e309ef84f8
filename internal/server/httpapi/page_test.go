package httpapi_test

import (
	"net/http"
	"net/url"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

func TestPageEscapesTextAndAppliesRights(t *testing.T) {
	t.Parallel()
	const markup = `"><em>text</em>`
	c := startCluster(t)
	worker := c.connect("worker", 0)
	_, err := worker.Acquire(t.Context(), &meridianv1.AcquireRequest{
		Session: worker.openSession(markup), Lock: "orders/" + markup, Value: []byte(markup), AcquireId: 1,
	})
	require.NoError(t, err)

	status, body := worker.sendRequest("/?lock="+url.QueryEscape("orders/"+markup), "")
	require.Equal(t, http.StatusOK, status, body)
	require.Contains(t, body, "the holder is renewing")
	require.Contains(t, body, "<code>&#34;&gt;&lt;em&gt;text")
	require.NotContains(t, body, "<em>")
	require.NotContains(t, body, "payroll")

	_, body = worker.sendRequest("/?lock=payroll/run", "")
	require.Contains(t, body, "needs the read right")
	status, _ = c.connect("unlisted", 0).sendRequest("/", "")
	require.Equal(t, http.StatusForbidden, status)
}

func TestPageShowsRatesAndLatency(t *testing.T) {
	t.Parallel()
	worker := startCluster(t).connect("worker", 0)
	traffic := regexp.MustCompile(`>[1-9]\d*</td><td[^>]+>\d+</td>\s+<td[^>]+>≤ [\d.]+ ms`)
	polltest.WaitUntil(t, testTimeout, func() bool {
		worker.releaseLock(worker.holdLock())
		_, body := worker.sendRequest("/", "")
		return traffic.MatchString(body)
	})
}

func TestRequestsFromOtherSitesAreRejected(t *testing.T) {
	t.Parallel()
	browser := startCluster(t, func(c *config.Config) { c.TLS, c.Access, c.Limits = config.TLS{}, nil, nil }).connect("", 0)
	const call, body = servicePath + "OpenSession", `{"namespace": "orders"}`
	for _, test := range []struct {
		path, body string
		headers    []string
		expected   int
	}{
		{call, body, nil, 200},
		{call, body, []string{"Sec-Fetch-Site", "cross-site"}, 403},
		{call, body, []string{"Origin", "https://other.test"}, 403},
		{call, body, []string{"Host", "other.test"}, 403},
		{call, body, []string{"Content-Type", "text/plain"}, 415},
		{call, body, []string{"Content-Type", "application/x-www-form-urlencoded"}, 400},
		{"/metrics", "", []string{"Sec-Fetch-Site", "same-site"}, 403},
		{"/", "", []string{"Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "iframe"}, 403},
		{"/", "", []string{"Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "document"}, 200},
		{"/static/page.css", "", []string{"Sec-Fetch-Site", "same-origin"}, 200},
	} {
		status, response := browser.sendRequest(test.path, test.body, test.headers...)
		require.Equal(t, test.expected, status, "%s %v: %s", test.path, test.headers, response)
	}
}
