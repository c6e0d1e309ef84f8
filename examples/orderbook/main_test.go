package main

import (
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBooksGetNewLeadersAfterCrashAndRedeploy(t *testing.T) {
	if testing.Short() {
		t.Skip("builds and runs a cluster")
	}
	var output strings.Builder
	require.NoError(t, runDemo(t.Context(), &output))
	require.Regexp(t, `(?s)kill -9 of matcher d: \d+ leader changes.*crash loop of matcher d: 0 leader changes.*redeploy of matchers a, b and c: \d+ leader changes`, output.String())
	if runtime.GOOS == "linux" { // An expiry would take at least 3,000 ms.
		require.Regexp(t, `kill -9 of matcher d: .* median [12]?\d{1,3} ms`, output.String())
	}
}

func TestLedgerRejectsStaleToken(t *testing.T) {
	fenced, response := &ledger{lastWrites: map[string]write{"a": {token: 2}}}, httptest.NewRecorder()
	fenced.ServeHTTP(response, httptest.NewRequest(http.MethodPost, "/?book=a&token=1", nil))
	require.Equal(t, http.StatusConflict, response.Code)
}
