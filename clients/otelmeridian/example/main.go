// Command example acquires and releases the lock in its argument, and prints the spans and metrics.
package main

import (
	"context"
	"errors"
	"log"
	"os"

	"go.opentelemetry.io/otel/exporters/stdout/stdoutmetric"
	"go.opentelemetry.io/otel/exporters/stdout/stdouttrace"
	"go.opentelemetry.io/otel/sdk/metric"
	"go.opentelemetry.io/otel/sdk/trace"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/clients/otelmeridian"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: example NAMESPACE/NAME")
	}
	ctx := context.Background()
	metricExporter, metricErr := stdoutmetric.New()
	spanExporter, spanErr := stdouttrace.New()
	if err := errors.Join(metricErr, spanErr); err != nil {
		log.Fatal(err)
	}
	meters := metric.NewMeterProvider(metric.WithReader(metric.NewPeriodicReader(metricExporter)))
	tracers := trace.NewTracerProvider(trace.WithBatcher(spanExporter))
	listener, err := otelmeridian.NewListener(meters, tracers)
	if err == nil {
		err = holdLock(ctx, os.Args[1], listener)
	}
	if err := errors.Join(err, tracers.Shutdown(ctx), meters.Shutdown(ctx)); err != nil {
		log.Fatal(err)
	}
}

func holdLock(ctx context.Context, path string, listener client.Listener) error {
	config, err := client.ConfigFromEnvironment()
	if err != nil {
		return err
	}
	connection, err := client.Connect(ctx, config)
	if err != nil {
		return err
	}
	defer connection.Close() // This delivers the last events, so it precedes the providers' shutdown.
	connection.AddListener(listener)

	session, err := connection.NewSession()
	if err != nil {
		return err
	}
	grant, err := session.Acquire(ctx, path)
	if err != nil {
		return err
	}
	return grant.Release(ctx)
}
