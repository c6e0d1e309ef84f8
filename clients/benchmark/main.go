// Command benchmark times the Go client in the closed loop of the other clients' benchmarks, on
// the cluster that the MERIDIAN_ variables name. A wrong answer fails the run.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cinderholt/meridian/client"
)

const warmup = time.Second

var (
	namespace   = flag.String("namespace", "us-east", "namespace of the locks")
	concurrency = flag.Int("concurrency", 1, "number of workers, each with its own lock")
	seconds     = flag.Int("seconds", 2, "measured time")
	isLarge     = flag.Bool("large", false, "add 400 bytes to each name, and a value of 4 KiB")
	mode        = flag.String("mode", "exclusive", "exclusive, shared or permit, with a permit for each worker")
	isOneLock   = flag.Bool("one-lock", false, "give all workers the same lock")
)

func main() {
	flag.Parse()
	if err := runBenchmark(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(ctx context.Context) error {
	config, err := client.ConfigFromEnvironment()
	if err != nil {
		return err
	}
	connection, err := client.Connect(ctx, config)
	if err != nil {
		return err
	}
	defer connection.Close()
	session, err := connection.NewSession(client.WithLabel("benchmark"))
	if err != nil {
		return err
	}
	prefix, value := fmt.Sprintf("%s/benchmark/%d/", *namespace, os.Getpid()), []byte{}
	if *isLarge {
		prefix, value = prefix+strings.Repeat("x", 400), make([]byte, 4096)
	}
	measurementStart := time.Now().Add(warmup)
	timesByWorker, failures := make([][]time.Duration, *concurrency), make([]error, *concurrency)
	var workers sync.WaitGroup
	for index := range *concurrency {
		workers.Go(func() {
			path := fmt.Sprint(prefix, index)
			if *isOneLock {
				path = prefix + "0"
			}
			timesByWorker[index], failures[index] = timeCycles(ctx, session, path, value, measurementStart)
		})
	}
	workers.Wait()
	times := slices.Sorted(slices.Values(slices.Concat(timesByWorker...)))
	if len(times) == 0 {
		failures = append(failures, errors.New("no cycle was measured"))
	}
	if err := errors.Join(failures...); err != nil {
		return err
	}
	fmt.Printf("%d operations/s; acquire + release: p50 %.2f ms, p99 %.2f ms\n",
		2*len(times) / *seconds, times[len(times)/2].Seconds()*1000, times[len(times)*99/100].Seconds()*1000)
	return nil
}

func acquireInMode(ctx context.Context, session *client.Session, path string, value []byte) (*client.Grant, error) {
	switch *mode {
	case "exclusive":
		return session.Acquire(ctx, path, client.WithValue(value))
	case "shared":
		return session.AcquireShared(ctx, path)
	case "permit":
		return session.AcquirePermit(ctx, path, *concurrency)
	}
	return nil, fmt.Errorf("mode (%s) must be exclusive, shared or permit", *mode)
}

func timeCycles(ctx context.Context, session *client.Session, path string, value []byte, measurementStart time.Time) (times []time.Duration, _ error) {
	var lastToken int64
	for start := time.Now(); start.Sub(measurementStart) < time.Duration(*seconds)*time.Second; start = time.Now() {
		grant, err := acquireInMode(ctx, session, path, value)
		if err != nil {
			return nil, err
		}
		if grant.Token() <= lastToken || !grant.Valid() {
			return nil, fmt.Errorf("grant %d of %s must be valid, and exceed the previous token (%d)", grant.Token(), path, lastToken)
		}
		lastToken = grant.Token()
		if err := grant.Release(ctx); err != nil {
			return nil, err
		}
		if start.After(measurementStart) {
			times = append(times, time.Since(start))
		}
	}
	return times, nil
}
