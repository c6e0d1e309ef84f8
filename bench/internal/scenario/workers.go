package scenario

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cinderholt/meridian/bench/internal/result"
	"github.com/cinderholt/meridian/internal/platform/pki"
)

// warmup precedes the measurement of each load run.
const warmup = 3 * time.Second

// worker is a `meridian-bench load` process. A process for each region keeps the
// peak's 40,000 connections within a limit of 20,000 file descriptors.
type worker struct {
	command     *exec.Cmd
	input       io.Writer
	output      *bufio.Reader
	diagnostics bytes.Buffer
	resultPath  string
}

// runLoad sends the peak load, as modified by flags, for duration. It calls script
// at the start of the measurement, and records the outcome of the history check.
func (t *trial) runLoad(ctx context.Context, duration time.Duration, flags []string, script func() error) (*result.Result, error) {
	regions := t.cluster.ListRegions()
	commonFlags := []string{"--regions=" + strings.Join(regions, ","), fmt.Sprint("--warmup=", warmup), fmt.Sprint("--duration=", duration)}
	flags = slices.Concat(commonFlags, []string{fmt.Sprint("--scale=", t.Scale)}, flags, t.LoadFlags)
	if !t.LoadsAllRegions {
		regions = []string{hotRegion}
	}
	t.logProgress("in %s: meridian-bench load %s", strings.Join(regions, ", "), strings.Join(flags, " "))

	var workers []*worker
	workerContext, killWorkers := context.WithCancel(ctx)
	defer func() {
		killWorkers()
		for _, started := range workers {
			_ = started.command.Wait() // Reaps a worker that was killed.
		}
	}()
	for _, region := range regions {
		for index := range 1 + t.extraWorkerCount {
			workerFlags := slices.Concat(flags, []string{fmt.Sprint("--worker-index=", index), fmt.Sprint("--worker-count=", 1+t.extraWorkerCount)})
			started, err := t.startWorker(workerContext, fmt.Sprint(region, "-", index), region, t.cluster.Credentials.CertFiles, t.cluster.Credentials.KeyFiles, workerFlags)
			if err != nil {
				return nil, err
			}
			workers = append(workers, started)
		}
	}
	regionWorkerCount := len(workers)
	if t.floodFlags != nil {
		started, err := t.startFloodWorker(workerContext, slices.Concat(commonFlags, t.floodFlags))
		if err != nil {
			return nil, err
		}
		workers = append(workers, started)
	}
	if err := t.startMeasurement(workers); err != nil {
		return nil, err
	}
	t.sleepUntil(ctx, 0)
	if err := errors.Join(t.cluster.ToggleProfiles(hotRegion), script()); err != nil {
		return nil, err
	}
	t.sleepUntil(ctx, duration)
	if err := t.cluster.ToggleProfiles(hotRegion); err != nil {
		return nil, err
	}
	measured, report, err := t.collectResults(workers[:regionWorkerCount])
	if t.outcome.Load = report; err == nil && t.floodFlags != nil {
		_, t.floodReport, err = t.collectResults(workers[regionWorkerCount:])
	}
	return measured, err
}

// startFloodWorker starts a worker of floodIdentity, at the lowest priority. In a process or on CPUs
// that it shared equally with the other load, its own scheduling would delay the measured requests.
func (t *trial) startFloodWorker(ctx context.Context, flags []string) (*worker, error) {
	const lowestPriority = 19
	directory := t.cluster.CertificateDirectory()
	if err := pki.IssueClientCertificate(directory, floodIdentity, time.Hour); err != nil {
		return nil, err
	}
	certificateFiles, keyFiles := []string{pki.GetCertificatePath(directory, floodIdentity)}, []string{pki.GetKeyPath(directory, floodIdentity)}
	return t.startWorker(ctx, floodIdentity, hotRegion, certificateFiles, keyFiles, flags, "nice", fmt.Sprint("-n", lowestPriority))
}

// startWorker runs the worker through the command launcher, if there is one.
func (t *trial) startWorker(ctx context.Context, name, region string, certificateFiles, keyFiles, flags []string, launcher ...string) (*worker, error) {
	settings, err := t.cluster.GetClientSettings(region)
	if err != nil {
		return nil, err
	}
	w := &worker{resultPath: filepath.Join(t.cluster.Directory, name+".result")}
	arguments := slices.Concat(launcher, []string{
		t.BenchBinary, "load", "--read-start-at", "--output=" + w.resultPath, "--endpoints=" + region + "=" + strings.Join(settings.Endpoints, ","),
		"--cert-file=" + strings.Join(certificateFiles, ","), "--key-file=" + strings.Join(keyFiles, ","),
	}, flags)
	w.command = exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	w.command.Env, w.command.Stderr = append(os.Environ(), settings.FormatEnvironment()...), &w.diagnostics
	input, inputErr := w.command.StdinPipe()
	output, outputErr := w.command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, os.RemoveAll(w.resultPath)); err != nil {
		return nil, err
	}
	w.input, w.output = input, bufio.NewReader(output)
	return w, w.command.Start()
}

// startMeasurement waits until all workers are ready, and gives them a start time.
func (t *trial) startMeasurement(workers []*worker) error {
	setupStart := time.Now()
	for _, w := range workers {
		if _, err := w.output.ReadString('\n'); err != nil {
			return errors.Join(w.waitForResult(), err)
		}
	}
	t.logProgress("the setup took %.1f s", time.Since(setupStart).Seconds())
	if t.finishSetup != nil {
		if err := t.finishSetup(); err != nil {
			return err
		}
	}
	t.startTime = time.Unix(time.Now().Add(warmup).Unix()+1, 0)
	for _, w := range workers {
		if _, err := fmt.Fprintln(w.input, t.startTime.Unix()); err != nil {
			return errors.Join(w.waitForResult(), err)
		}
	}
	return nil
}

// waitForResult ignores the exit status of a worker that wrote its result, because
// the merged report repeats its checks.
func (w *worker) waitForResult() error {
	_, copyErr := io.Copy(io.Discard, w.output)
	exitErr := w.command.Wait()
	if _, err := os.Stat(w.resultPath); err != nil {
		return fmt.Errorf("a worker wrote no result: %w\n%s", errors.Join(exitErr, copyErr, err), &w.diagnostics)
	}
	return nil
}

func (t *trial) collectResults(workers []*worker) (*result.Result, *result.Report, error) {
	var paths []string
	for _, w := range workers {
		if err := w.waitForResult(); err != nil {
			return nil, nil, err
		}
		paths = append(paths, w.resultPath)
	}
	measured, err := result.MergeFiles(paths)
	if err != nil {
		return nil, nil, err
	}
	// The workers share a clock, but each converts it to offsets on its own.
	report := measured.BuildReport(result.ReportOptions{ClockTolerance: 100 * time.Microsecond, IncludeTimelines: true, AllowPartial: !t.LoadsAllRegions})
	t.outcome.Failures = append(t.outcome.Failures, report.Failures...)
	return measured, report, nil
}

// recordChecks adds the measurements that every scenario has, for its last load run.
func (t *trial) recordChecks() {
	report := t.outcome.Load
	t.outcome.RecordValue("load, operations/s", report.Total.OperationsPerSecond)
	t.outcome.RecordValue("failed requests", float64(report.Total.CountErrors()))
	t.outcome.ExpectZero("grants lost unexpectedly", report.Total.UnexpectedLosses)
	t.outcome.ExpectZero("safety violations", report.Violations.Count)
}
