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
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cinderholt/meridian/fence/pgfence"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/testutil/postgrestest"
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
	postgres, err := postgrestest.Start(ctx)
	if err != nil {
		return err
	}
	defer postgres.Close()
	database, err := pgx.Connect(ctx, postgres.URL)
	if err != nil {
		return err
	}
	defer database.Close(ctx)
	if _, err := database.Exec(ctx, schema+pgfence.Schema); err != nil {
		return err
	}

	outputDirectory, err := os.MkdirTemp("", "meridian-settlement")
	if err != nil {
		return err
	}
	defer os.RemoveAll(outputDirectory)
	workerBinary := filepath.Join(outputDirectory, "worker")
	if message, err := exec.CommandContext(ctx, "go", "build", "-o", workerBinary, workerPackage).CombinedOutput(); err != nil {
		return fmt.Errorf("build %s: %w: %s", workerPackage, err, message)
	}
	options := devcluster.Options{DataDirectory: filepath.Join(outputDirectory, "cluster"), Regions: []string{region}}
	if options.Binary, err = devcluster.BuildBinary(ctx, outputDirectory); err != nil {
		return err
	}
	cluster, err := devcluster.Start(ctx, options)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	settings, err := cluster.GetClientSettings(region)
	if err != nil {
		return err
	}

	launcher := workerLauncher{workerBinary, append(settings.FormatEnvironment(), "DATABASE_URL="+postgres.URL), output}
	if err := replacePausedLeader(ctx, launcher); err != nil {
		return err
	}
	return checkPayments(ctx, database, output)
}

func replacePausedLeader(ctx context.Context, launcher workerLauncher) error {
	blue, err := launcher.startWorker(ctx, "blue", "-pause-at-trade=3")
	if err != nil {
		return err
	}
	defer blue.killProcess()
	if err := blue.copyOutputUntil("pausing"); err != nil {
		return err
	}
	green, err := launcher.startWorker(ctx, "green")
	if err != nil {
		return err
	}
	defer green.killProcess()
	if err := green.copyOutputUntil("paid trade 4"); err != nil {
		return err
	}
	fmt.Fprintln(launcher.output, "resuming blue (SIGCONT), which is about to pay trade 3 again")
	if err := blue.command.Process.Signal(syscall.SIGCONT); err != nil {
		return err
	}
	return blue.copyOutputUntil("campaigning")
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
