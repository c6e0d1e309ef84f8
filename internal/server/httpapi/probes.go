package httpapi

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"

	"github.com/cinderholt/meridian/internal/observability/metrics"
	"github.com/cinderholt/meridian/internal/platform/netio"
)

// StartProbes serves only /healthz and /readyz, over HTTP/1 without TLS, for a prober
// that has no client certificate. The caller closes the server.
func StartProbes(address string, takeSample metrics.Sampler, logger *slog.Logger) (*http.Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	routes := http.NewServeMux()
	addProbeRoutes(routes, takeSample)
	server := &http.Server{
		Handler: routes, ReadTimeout: transferTimeout, WriteTimeout: transferTimeout, MaxHeaderBytes: maxHeaderSize,
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
	// No connection to this address is ever authenticated.
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			netio.ClientHandshakes.AddConnection(conn)
		case http.StateClosed:
			netio.ClientHandshakes.RemoveConnection(conn)
		default:
		}
	}
	server.SetKeepAlivesEnabled(false)
	go func() { _ = server.Serve(netio.LimitListener(listener, logger)) }() // After any other error than the close, the probes fail.
	return server, nil
}

func addProbeRoutes(routes *http.ServeMux, takeSample metrics.Sampler) {
	routes.HandleFunc("GET /healthz", func(writer http.ResponseWriter, request *http.Request) {
		_, err := takeSample(request.Context())
		writeProbeResult(writer, err)
	})
	routes.HandleFunc("GET /readyz", func(writer http.ResponseWriter, request *http.Request) {
		writeProbeResult(writer, checkReadiness(request.Context(), takeSample))
	})
}

func writeProbeResult(writer http.ResponseWriter, err error) {
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_, _ = fmt.Fprintln(writer, "ok")
}

func checkReadiness(ctx context.Context, takeSample metrics.Sampler) error {
	sample, err := takeSample(ctx)
	if err != nil {
		return err
	}
	return sample.CheckReadiness()
}
