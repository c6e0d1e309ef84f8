package otelmeridian_test

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	otelprometheus "go.opentelemetry.io/otel/exporters/prometheus"
	"go.opentelemetry.io/otel/sdk/metric"
	"go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/client/meridiantest"
	"github.com/cinderholt/meridian/clients/otelmeridian"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

const stepTimeout = 40 * time.Second

var server *meridiantest.Server

func TestMain(m *testing.M) {
	var err error
	if server, err = meridiantest.NewServer(); err != nil {
		log.Fatal(err)
	}
	code := m.Run()
	if err := server.Stop(); err != nil {
		log.Fatal(err)
	}
	os.Exit(code)
}

// fixture is a client behind a proxy, with a Prometheus registry and a span recorder.
type fixture struct {
	*testing.T
	path       string
	proxy      *wanproxy.ClientProxy
	connection *client.Client
	session    *client.Session
	listener   client.Listener
	registry   *prometheus.Registry
	spans      *tracetest.SpanRecorder
	tracers    *trace.TracerProvider
}

func newFixture(t *testing.T, ttl time.Duration) *fixture {
	t.Parallel()
	f := &fixture{T: t, path: fmt.Sprintf("test/%x", rand.Uint64()), registry: prometheus.NewRegistry(), spans: tracetest.NewSpanRecorder()}
	exporter, err := otelprometheus.New(otelprometheus.WithRegisterer(f.registry), otelprometheus.WithoutScopeInfo())
	require.NoError(t, err)
	f.tracers = trace.NewTracerProvider(trace.WithSpanProcessor(f.spans))
	f.listener, err = otelmeridian.NewListener(metric.NewMeterProvider(metric.WithReader(exporter)), f.tracers)
	require.NoError(t, err)

	f.proxy, err = wanproxy.StartClientProxy(server.Endpoint)
	require.NoError(t, err)
	t.Cleanup(f.proxy.Close)
	f.connection, err = client.Connect(t.Context(), client.Config{Endpoints: f.proxy.Endpoints, OnlyListedEndpoints: true})
	require.NoError(t, err)
	t.Cleanup(func() { f.connection.Close() })
	f.connection.AddListener(f.listener)
	f.session, err = f.connection.NewSession(client.WithTTL(ttl))
	require.NoError(t, err)
	return f
}

func (f *fixture) scrapeMetrics() string {
	response := httptest.NewRecorder()
	promhttp.HandlerFor(f.registry, promhttp.HandlerOpts{}).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	return response.Body.String()
}

// readSample returns -1 if the series, which is given without the prefix meridian_client_, does not exist.
func (f *fixture) readSample(series string) float64 {
	_, rest, _ := strings.Cut(f.scrapeMetrics(), "\nmeridian_client_"+series+" ")
	text, _, _ := strings.Cut(rest, "\n")
	if value, err := strconv.ParseFloat(text, 64); err == nil {
		return value
	}
	return -1
}

func (f *fixture) waitForSample(series string, minimum float64) {
	f.Helper()
	polltest.WaitUntil(f.T, stepTimeout, func() bool { return f.readSample(series) >= minimum })
}

func (f *fixture) waitForSpans(count int) []trace.ReadOnlySpan {
	f.Helper()
	polltest.WaitUntil(f.T, stepTimeout, func() bool { return len(f.spans.Ended()) >= count })
	require.Len(f, f.spans.Ended(), count)
	return f.spans.Ended()
}

func TestOutcomesAreCountedAndTraced(t *testing.T) {
	f := newFixture(t, client.DefaultTTL)
	ctx, parent := f.tracers.Tracer("test").Start(t.Context(), "request")
	grant, err := f.session.Acquire(ctx, f.path)
	require.NoError(t, err)
	_, err = f.session.TryAcquire(ctx, f.path)
	require.ErrorIs(t, err, client.ErrLocked)
	waitCtx, cancel := context.WithCancel(ctx)
	f.session.AcquireAsync(waitCtx, f.path, func(*client.Grant, error) {})
	time.AfterFunc(50*time.Millisecond, cancel)
	f.waitForSpans(3)
	_, err = f.session.Acquire(ctx, "missing/lock")
	require.ErrorIs(t, err, client.ErrNotFound)
	require.NoError(t, grant.Release(ctx))
	_, err = f.session.Acquire(ctx, f.path)
	require.NoError(t, err)
	require.NoError(t, f.connection.Close())

	var summaries []string
	spans := f.waitForSpans(7)
	for _, span := range spans {
		attributes := attribute.NewSet(span.Attributes()...)
		outcome, _ := attributes.Value("meridian.outcome")
		summaries = append(summaries, fmt.Sprint(span.Name(), " ", outcome.AsString(), " ", span.Status().Code))
		require.Equal(t, parent.SpanContext(), span.Parent())
	}
	require.Equal(t, []string{
		"meridian.acquire granted Unset", "meridian.acquire locked Unset", "meridian.acquire canceled Unset", "meridian.acquire not_found Error",
		"meridian.hold released Unset", "meridian.acquire granted Unset", "meridian.hold closed Unset",
	}, summaries)
	require.Contains(t, spans[4].Attributes(), attribute.String("meridian.token", fmt.Sprint(grant.Token())))
	require.Contains(t, spans[4].Attributes(), attribute.StringSlice("meridian.paths", []string{f.path}))
	f.waitForSample(`acquire_duration_seconds_count{meridian_namespace="test",meridian_outcome="granted"}`, 2)
	f.waitForSample(`acquire_duration_seconds_sum{meridian_namespace="test",meridian_outcome="canceled"}`, 0.05)
	f.waitForSample(`acquire_duration_seconds_count{meridian_namespace="OTHER",meridian_outcome="not_found"}`, 1)
	f.waitForSample(`hold_duration_seconds_sum{meridian_namespace="test",meridian_outcome="released"}`, 0.05)
	require.Zero(t, f.readSample(`losses_total{meridian_cause="deadline",meridian_namespace="test"}`))
	require.NotContains(t, f.scrapeMetrics(), strings.TrimPrefix(f.path, "test/"))
}

func TestCutOffHolderShowsItsLossDespiteBlockedListener(t *testing.T) {
	const ttl = 3 * time.Second
	f := newFixture(t, ttl)
	f.connection.AddListener(func(client.Event) { <-t.Context().Done() })
	grant, err := f.session.Acquire(t.Context(), f.path)
	require.NoError(t, err)
	time.Sleep(ttl + time.Second)
	require.True(t, grant.Valid(), "renewals must continue")

	f.proxy.CutLinks()
	successorSession, err := server.Connect(t).NewSession()
	require.NoError(t, err)
	_, err = successorSession.Acquire(t.Context(), f.path)
	require.NoError(t, err)
	<-grant.Context().Done()
	require.ErrorIs(t, context.Cause(grant.Context()), client.ErrLockLost)

	hold := f.waitForSpans(2)[1]
	require.Equal(t, codes.Error, hold.Status().Code)
	require.Subset(t, hold.Attributes(), []attribute.KeyValue{attribute.String("meridian.outcome", "lost"), attribute.String("meridian.cause", "deadline")})
	f.waitForSample(`losses_total{meridian_cause="deadline",meridian_namespace="test"}`, 1)
	f.waitForSample(`hold_duration_seconds_sum{meridian_namespace="test",meridian_outcome="lost"}`, ttl.Seconds())
	f.waitForSample(`remaining_validity_seconds_bucket{meridian_namespace="test",le="1"}`, 1)
	f.proxy.RestoreLinks()
	f.proxy.DropConnections()
	f.waitForSample("reconnections_total", 1)
}

func TestForcedReleaseOfAnElectorsTermIsOneLoss(t *testing.T) {
	f := newFixture(t, client.DefaultTTL)
	tokens := make(chan int64, 8)
	elector, err := f.connection.StartElector(t.Context(), client.ElectorConfig{
		Set: f.path, Elections: []string{"shard"}, Label: "instance", TTL: 3 * time.Second,
		Lead: func(ctx context.Context, _ string, leadership *client.Leadership) {
			tokens <- leadership.Token()
			<-ctx.Done()
		},
	})
	require.NoError(t, err)
	_, err = server.Connect(t).ForceRelease(t.Context(), f.path+"/shard", <-tokens)
	require.NoError(t, err)
	const series = `losses_total{meridian_cause="revoked",meridian_namespace="test"}`
	f.waitForSample(series, 1)
	f.connection.Close()
	require.ErrorIs(t, elector.Wait(), client.ErrClosed)
	require.InDelta(t, 1, f.readSample(series), 0)
}

func TestNamespaceLabelsAreBounded(t *testing.T) {
	f := newFixture(t, client.DefaultTTL)
	for index := range 150 {
		f.listener(client.Event{Kind: client.EventAcquisition, Namespace: strconv.Itoa(index), Outcome: "granted", Context: t.Context()})
	}
	require.Equal(t, 101, strings.Count(f.scrapeMetrics(), "\nmeridian_client_acquire_duration_seconds_count"))
	require.InDelta(t, 50, f.readSample(`acquire_duration_seconds_count{meridian_namespace="OTHER",meridian_outcome="granted"}`), 0)
}

func TestExamplePrintsSpansAndMetrics(t *testing.T) {
	command := exec.CommandContext(t.Context(), "go", "run", "./example", "test/example")
	command.Env = append(os.Environ(), "MERIDIAN_ENDPOINTS="+server.Endpoint)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), `"meridian.acquire"`)
	require.Contains(t, string(output), `"meridian.client.acquire.duration"`)
}

// BenchmarkAcquireRelease measures one acquisition and its release, with 64 in flight.
func BenchmarkAcquireRelease(b *testing.B) {
	meters := metric.NewMeterProvider(metric.WithReader(metric.NewManualReader()))
	metricsListener, err := otelmeridian.NewListener(meters, nil)
	require.NoError(b, err)
	fullListener, err := otelmeridian.NewListener(meters, trace.NewTracerProvider())
	require.NoError(b, err)
	names := []string{"none", "empty", "metrics", "spans"}
	for index, listener := range []client.Listener{nil, func(client.Event) {}, metricsListener, fullListener} {
		b.Run(names[index], func(b *testing.B) {
			connection := server.Connect(b)
			if listener != nil {
				connection.AddListener(listener)
			}
			session, err := connection.NewSession()
			require.NoError(b, err)
			var failureCount atomic.Int64
			b.SetParallelism(max(1, 64/runtime.GOMAXPROCS(0)))
			b.ReportAllocs()
			startCPUTime := readCPUTime(b)
			b.RunParallel(func(iterations *testing.PB) {
				for path := fmt.Sprintf("test/%x", rand.Uint64()); iterations.Next(); {
					if grant, err := session.Acquire(context.Background(), path); err != nil || grant.Release(context.Background()) != nil {
						failureCount.Add(1)
					}
				}
			})
			require.NoError(b, connection.Close())
			require.Zero(b, failureCount.Load())
			b.ReportMetric(float64(readCPUTime(b)-startCPUTime)/float64(b.N), "cpu-ns/op")
		})
	}
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
