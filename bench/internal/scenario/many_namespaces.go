package scenario

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/bench/internal/harness"
	"github.com/cinderholt/meridian/internal/client/adminpages"
)

// runOperatorCommand runs meridian against the gateways of the hot region, and returns how long that took.
func (t *trial) runOperatorCommand(ctx context.Context, input string, arguments ...string) (time.Duration, error) {
	settings, err := t.cluster.GetClientSettings(hotRegion)
	if err != nil {
		return 0, err
	}
	command, startedAt := exec.CommandContext(ctx, t.MeridianBinary, arguments...), time.Now()
	command.Env, command.Stdin = append(os.Environ(), settings.FormatEnvironment()...), strings.NewReader(input)
	if output, err := command.CombinedOutput(); err != nil {
		return 0, fmt.Errorf("meridian %s: %w\n%s", strings.Join(arguments, " "), err, output[max(len(output)-2000, 0):])
	}
	return time.Since(startedAt), nil
}

// createManyNamespaces gives each region an equal share, with one command after another.
func (t *trial) createManyNamespaces(ctx context.Context) error {
	regions, startedAt := t.cluster.ListRegions(), time.Now()
	for first, region := range regions {
		var names strings.Builder
		for index := first; index < t.NamespaceCount; index += len(regions) {
			fmt.Fprintf(&names, "partition-group-%05d\n", index)
		}
		if _, err := t.runOperatorCommand(ctx, names.String(), "namespace", "create", "--from-file=-", "--region="+region); err != nil {
			return err
		}
	}
	t.outcome.ExpectAtMost(fmt.Sprintf("creation of %d namespaces, s", t.NamespaceCount), time.Since(startedAt).Seconds(), 60)
	return nil
}

// addManyNamespaces returns run on a cluster with further, idle namespaces.
func addManyNamespaces(run func(context.Context, *trial) error) func(context.Context, *trial) error {
	return func(ctx context.Context, t *trial) error {
		if err := t.createManyNamespaces(ctx); err != nil {
			return err
		}
		return run(ctx, t)
	}
}

func runManyNamespaces(ctx context.Context, t *trial) error {
	const duration = 35 * time.Second
	var createdAt, queriedAt time.Duration
	measured, err := t.runLoad(ctx, duration, []string{"--rate=30000"}, func() error {
		t.sleepUntil(ctx, baseline)
		if err := t.createManyNamespaces(ctx); err != nil {
			return err
		}
		createdAt = min(time.Since(t.startTime), duration)
		defer func() { queriedAt = min(time.Since(t.startTime), duration) }()
		return t.measureQueries(ctx)
	})
	if err != nil {
		return err
	}
	normalP99 := getLocalP99(measured, 0, baseline, hotRegion)
	t.outcome.RecordValue("local acquire p99 before, ms", normalP99)
	t.outcome.ExpectAtMost("local acquire p99 during the creation, ms", getLocalP99(measured, baseline, createdAt, hotRegion), 2*normalP99)
	t.outcome.RecordValue("local acquire p99 during the queries, ms", getLocalP99(measured, createdAt, queriedAt, hotRegion))
	t.outcome.ExpectAtMost("local acquire p99 afterwards, ms", getLocalP99(measured, queriedAt, duration, hotRegion), 2*normalP99)
	return t.measureDrainAndFailback(ctx)
}

func (t *trial) measureQueries(ctx context.Context) error {
	for _, arguments := range [][]string{{"status"}, {"namespace", "list"}, {"backup", filepath.Join(t.cluster.Directory, "backup")}} {
		elapsed, err := t.runOperatorCommand(ctx, "", arguments...)
		switch {
		case err != nil:
			return err
		case arguments[0] == "status":
			t.outcome.ExpectAtMost("meridian status, ms", toMilliseconds(elapsed), 1000)
		default:
			t.outcome.RecordValue("meridian "+strings.Join(slices.DeleteFunc(arguments, filepath.IsAbs), " ")+", ms", toMilliseconds(elapsed))
		}
	}
	return nil
}

func (t *trial) measureDrainAndFailback(ctx context.Context) error {
	elapsed, err := t.runOperatorCommand(ctx, "", "region", "drain", nearestRegion)
	if err != nil {
		return err
	}
	t.outcome.RecordValue("drain of "+nearestRegion+", s", elapsed.Seconds())
	pool, err := t.openPool(ctx, 1, 1, "operator")
	if err != nil {
		return err
	}
	startedAt := time.Now()
	if _, err = t.runOperatorCommand(ctx, "", "region", "undrain", nearestRegion); err != nil {
		return err
	}
	err = harness.WaitUntil(ctx, "every namespace is at its home group", func(ctx context.Context) (bool, error) {
		time.Sleep(250 * time.Millisecond)
		response, err := adminpages.ReadDirectory(ctx, pool.Clients[0].Admin, &meridianv1.GetDirectory{Cached: true})
		return !slices.ContainsFunc(response.GetDirectory().GetNamespaces(), func(namespace *meridianv1.Namespace) bool {
			return namespace.Group != namespace.HomeGroup
		}), err
	})
	t.outcome.RecordValue("failback, s", time.Since(startedAt).Seconds())
	return err
}
