package httpapi_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/api/meridian/v1/meridianv1connect"
)

// The C core of gRPC reports INTERNAL for any response whose Grpc-Encoding is empty.
func TestUnsupportedCompressionGetsAValidGRPCError(t *testing.T) {
	t.Parallel()
	worker := startCluster(t).connect("worker", 0)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, worker.url+meridianv1connect.LockServiceGetProcedure, strings.NewReader(""))
	require.NoError(t, err)
	request.Header = http.Header{"Content-Type": {"application/grpc"}, "Grpc-Encoding": {"deflate"}}
	response, err := worker.transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	require.NoError(t, err)
	require.NotContains(t, response.Header, "Grpc-Encoding")
	require.Equal(t, "gzip", response.Header.Get("Grpc-Accept-Encoding"))
	require.Equal(t, "12", response.Trailer.Get("Grpc-Status"))
}
