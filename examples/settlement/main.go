// Command settlement starts Meridian, PostgreSQL and two workers, and shows that
// a paused leader is replaced and that its late write is rejected.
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

	"github.com/jackc/pgx/v5"

	"github.com/cinderholt/meridian/examples/internal/demo"
)

const (
	region        = "us-east"
	workerPackage = "github.com/cinderholt/meridian/examples/settlement/worker"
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
	fmt.Fprintln(output, "starting PostgreSQL and a one-region Meridian cluster")
	deployment, err := demo.Start(ctx, demo.Options{Regions: []string{region}, Schema: schema, WorkerPackage: workerPackage, Output: output})
	if err != nil {
		return err
	}
	defer deployment.Close()
	if err := replacePausedLeader(ctx, deployment, output); err != nil {
		return err
	}
	return checkPayments(ctx, deployment.Database, output)
}

func replacePausedLeader(ctx context.Context, deployment *demo.Deployment, output io.Writer) error {
	blue, err := deployment.StartWorker(ctx, region, "blue", "-pause-at-trade=3")
	if err != nil {
		return err
	}
	if err := blue.CopyOutputUntil("pausing"); err != nil {
		return err
	}
	green, err := deployment.StartWorker(ctx, region, "green")
	if err != nil {
		return err
	}
	if err := green.CopyOutputUntil("paid trade 4"); err != nil {
		return err
	}
	fmt.Fprintln(output, "resuming blue (SIGCONT), which is about to pay trade 3 again")
	if err := blue.Resume(); err != nil {
		return err
	}
	return blue.CopyOutputUntil("campaigning")
}

func checkPayments(ctx context.Context, database *pgx.Conn, output io.Writer) error {
	var paymentCount, tradeCount int
	if err := database.QueryRow(ctx, "SELECT count(*), count(DISTINCT trade_id) FROM payments").Scan(&paymentCount, &tradeCount); err != nil {
		return err
	}
	if paymentCount != tradeCount {
		return fmt.Errorf("the payment count (%d) must equal the paid trade count (%d)", paymentCount, tradeCount)
	}
	fmt.Fprintf(output, "%d trades were paid, each exactly once\n", tradeCount)
	return nil
}
