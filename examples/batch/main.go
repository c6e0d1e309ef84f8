// Command batch runs a settlement batch on five regions. Auditors share a ledger, two permits
// limit the jobs that write it, and the fence rejects an auditor that was paused.
package main

import (
	"context"
	_ "embed"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/cinderholt/meridian/examples/internal/demo"
	"github.com/cinderholt/meridian/internal/devcluster"
)

const (
	workerPackage = "github.com/cinderholt/meridian/examples/batch/worker"
	demoTimeout   = 5 * time.Minute
)

//go:embed schema.sql
var schema string

func main() {
	ctx, cancel := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := runDemo(ctx, os.Stdout)
	cancel()
	if err != nil {
		log.Fatal(err)
	}
}

func runDemo(ctx context.Context, output io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, demoTimeout)
	defer cancel()
	fmt.Fprintln(output, "starting PostgreSQL and a five-region Meridian cluster")
	regions := devcluster.ListDefaultRegions()
	deployment, err := demo.Start(ctx, demo.Options{Regions: regions, Schema: schema, WorkerPackage: workerPackage, Output: output})
	if err != nil {
		return err
	}
	defer deployment.Close()

	paused, err := deployment.StartWorker(ctx, regions[0], "slow", "-pause", "-ttl=5s")
	if err != nil {
		return err
	}
	if err := paused.CopyOutputUntil("pausing"); err != nil {
		return err
	}
	if err := runInRegions(ctx, deployment, regions, "audited", func(int) int { return -1 }); err != nil {
		return err
	}
	fmt.Fprintln(output, "starting 5 jobs with 2 permits; their writes wait until the paused auditor's lock has expired")
	if err := runInRegions(ctx, deployment, regions, "settled", func(index int) int { return index }); err != nil {
		return err
	}
	fmt.Fprintln(output, "resuming slow (SIGCONT), which has read the buyer's balance from before the batch")
	if err := paused.Resume(); err != nil {
		return err
	}
	if err := paused.CopyOutputUntil("audited"); err != nil {
		return err
	}
	var tradeCount, settledCents int
	if err := deployment.Database.QueryRow(ctx, "SELECT count(*), sum(amount_cents) FROM trades WHERE slot IS NOT NULL").Scan(&tradeCount, &settledCents); err != nil {
		return err
	}
	fmt.Fprintf(output, "%d trades of %d cents were settled\n", tradeCount, settledCents)
	return nil
}

// runInRegions runs one worker in each region at once, until each has printed lastPrefix.
func runInRegions(ctx context.Context, deployment *demo.Deployment, regions []string, lastPrefix string, getJob func(index int) int) error {
	var workers []*demo.Worker
	for index, region := range regions {
		worker, err := deployment.StartWorker(ctx, region, region, fmt.Sprint("-job=", getJob(index)))
		if err != nil {
			return err
		}
		workers = append(workers, worker)
	}
	for _, worker := range workers {
		if err := worker.CopyOutputUntil(lastPrefix); err != nil {
			return err
		}
	}
	return nil
}
