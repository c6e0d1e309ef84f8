// Package demo starts the database, the cluster and the workers of an example.
package demo

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cinderholt/meridian/fence/pgfence"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/testutil/postgrestest"
)

// Options describes a deployment.
type Options struct {
	Regions []string
	// Schema creates the example's tables.
	Schema string
	// WorkerPackage is the import path of the worker's command.
	WorkerPackage string
	// Output receives the lines of the workers.
	Output io.Writer
}

// Deployment is a temporary PostgreSQL server with the fence's table, and a temporary cluster.
type Deployment struct {
	Database *pgx.Conn

	postgres     *postgrestest.Server
	cluster      *devcluster.Cluster
	workerBinary string
	output       io.Writer
	cleanups     []func()
}

// Start returns a running deployment, which the caller must close.
func Start(ctx context.Context, options Options) (*Deployment, error) {
	d := &Deployment{output: options.Output}
	err := d.startDatabase(ctx, options.Schema)
	if err == nil {
		err = d.startCluster(ctx, options)
	}
	if err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

// Close ends every process, and deletes its files.
func (d *Deployment) Close() {
	for _, cleanUp := range slices.Backward(d.cleanups) {
		cleanUp()
	}
}

func (d *Deployment) startDatabase(ctx context.Context, schema string) (err error) {
	if d.postgres, err = postgrestest.Start(ctx); err != nil {
		return err
	}
	d.cleanups = append(d.cleanups, func() { d.postgres.Close() })
	if d.Database, err = pgx.Connect(ctx, d.postgres.URL); err != nil {
		return err
	}
	d.cleanups = append(d.cleanups, func() { d.Database.Close(ctx) })
	_, err = d.Database.Exec(ctx, schema+pgfence.Schema)
	return err
}

func (d *Deployment) startCluster(ctx context.Context, options Options) error {
	outputDirectory, err := os.MkdirTemp("", "meridian-example")
	if err != nil {
		return err
	}
	d.cleanups = append(d.cleanups, func() { os.RemoveAll(outputDirectory) })
	d.workerBinary = filepath.Join(outputDirectory, "worker")
	if message, err := exec.CommandContext(ctx, "go", "build", "-o", d.workerBinary, options.WorkerPackage).CombinedOutput(); err != nil {
		return fmt.Errorf("build %s: %w: %s", options.WorkerPackage, err, message)
	}
	clusterOptions := devcluster.Options{DataDirectory: filepath.Join(outputDirectory, "cluster"), Regions: options.Regions}
	if clusterOptions.Binary, err = devcluster.BuildBinary(ctx, outputDirectory); err != nil {
		return err
	}
	if d.cluster, err = devcluster.Start(ctx, clusterOptions); err != nil {
		return err
	}
	d.cleanups = append(d.cleanups, d.cluster.Stop)
	return nil
}
