package httpfence_test

import (
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/testutil/fencetest"
)

func TestResponseOfAValidHolderIsUnchanged(t *testing.T) {
	content := make([]byte, 1<<20)
	_, _ = rand.Read(content)
	copy(content, "%PDF-")
	server := httptest.NewServer(fenceHandler(fencetest.AcceptAll, func(writer http.ResponseWriter, _ *http.Request) {
		assert.Implements(t, (*http.Hijacker)(nil), writer)
		writer.Header().Set("Trailer", "Checksum")
		writer.WriteHeader(http.StatusCreated)
		remaining := content
		for _, size := range []int{1000, 0, 25, 600_000, len(content) - 601_025} {
			writtenSize, err := writer.Write(remaining[:size])
			assert.NoError(t, err)
			assert.Equal(t, size, writtenSize)
			remaining = remaining[size:]
			writer.(http.Flusher).Flush()
		}
		writer.Header().Set("Checksum", "7")
	}))
	defer server.Close()
	response, err := sendRequest(t.Context(), server, "/", 1, nil)
	require.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, errors.Join(err, response.Body.Close()))
	require.Equal(t, http.StatusCreated, response.StatusCode)
	require.Equal(t, "application/pdf", response.Header.Get("Content-Type"))
	require.Equal(t, "7", response.Trailer.Get("Checksum"))
	require.Equal(t, content, body)
}
