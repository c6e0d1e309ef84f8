// Command orderbook starts Meridian, a host agent, a ledger and four matchers. It puts one
// matcher in a crash loop, redeploys the others, and prints how long the books had no leader.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"net/http/httptest"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/cinderholt/meridian/internal/devcluster"
)

const (
	region         = "us-east"
	matcherPackage = "github.com/cinderholt/meridian/examples/orderbook/matcher"
	bookCount      = 24
	loadTime       = 500 * time.Millisecond
	crashLoopCount = 3
	demoTimeout    = 5 * time.Minute
)

type demo struct {
	output        io.Writer
	ledger        *ledger
	ledgerURL     string
	matcherBinary string
	environment   []string
	matchers      map[string]*exec.Cmd
}

func main() {
	if err := runDemo(context.Background(), os.Stdout); err != nil {
		log.Fatal(err)
	}
}

func runDemo(ctx context.Context, output io.Writer) error {
	ctx, stopSignals := signal.NotifyContext(ctx, syscall.SIGINT, syscall.SIGTERM)
	defer stopSignals()
	ctx, cancel := context.WithTimeout(ctx, demoTimeout)
	defer cancel()
	fmt.Fprintf(output, "starting a one-region Meridian cluster, and 4 matchers for %d order books that each load in %s\n", bookCount, loadTime)
	outputDirectory, err := os.MkdirTemp("", "meridian-orderbook")
	if err != nil {
		return err
	}
	defer os.RemoveAll(outputDirectory)
	if message, err := exec.CommandContext(ctx, "go", "build", "-o", outputDirectory, matcherPackage).CombinedOutput(); err != nil {
		return fmt.Errorf("build %s: %w: %s", matcherPackage, err, message)
	}
	meridianBinary, err := devcluster.BuildBinary(ctx, outputDirectory)
	if err != nil {
		return err
	}
	cluster, err := devcluster.Start(ctx, devcluster.Options{Binary: meridianBinary, DataDirectory: filepath.Join(outputDirectory, "cluster"), Regions: []string{region}})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	settings, err := cluster.GetClientSettings(region)
	if err != nil {
		return err
	}
	// The matchers wait for the socket, and the agent releases the locks of one that exits.
	socketPath := filepath.Join(outputDirectory, "agent.sock")
	agent := exec.CommandContext(ctx, meridianBinary, "agent", "--socket", socketPath)
	agent.Env = settings.FormatEnvironment()
	if err := agent.Start(); err != nil {
		return err
	}
	defer killProcess(agent)
	d := &demo{
		output: output, ledger: &ledger{lastWrites: map[string]write{}}, matchers: map[string]*exec.Cmd{},
		matcherBinary: filepath.Join(outputDirectory, "matcher"), environment: []string{"MERIDIAN_ENDPOINTS=unix:" + socketPath},
	}
	server := httptest.NewServer(d.ledger)
	defer server.Close()
	d.ledgerURL = server.URL
	defer func() {
		for _, matcher := range d.matchers {
			killProcess(matcher)
		}
	}()
	return d.crashAndRedeploy(ctx)
}

func (d *demo) crashAndRedeploy(ctx context.Context) error {
	if err := d.startMatchers(ctx, "a", "b", "c", "d"); err != nil {
		return err
	}
	if _, err := d.waitUntilEven(ctx); err != nil {
		return err
	}
	time.Sleep(time.Second + loadTime) // The standbys load their books.
	d.killMatcher("d")
	if err := d.printGaps(ctx, "kill -9 of matcher d"); err != nil {
		return err
	}
	for range crashLoopCount {
		if err := d.startMatchers(ctx, "d"); err != nil {
			return err
		}
		time.Sleep(time.Second)
		d.killMatcher("d")
	}
	if err := d.printGaps(ctx, "crash loop of matcher d"); err != nil {
		return err
	}
	for _, name := range []string{"a", "b", "c"} {
		if err := errors.Join(d.stopMatcher(name), d.startMatchers(ctx, name+"2")); err != nil {
			return fmt.Errorf("redeploy matcher %s: %w", name, err)
		}
	}
	return d.printGaps(ctx, "redeploy of matchers a, b and c")
}

func (d *demo) startMatchers(ctx context.Context, names ...string) error {
	for _, name := range names {
		command := exec.CommandContext(ctx, d.matcherBinary, "-name="+name, "-ledger="+d.ledgerURL, "-load-time="+loadTime.String())
		for index := range bookCount {
			command.Args = append(command.Args, fmt.Sprint("book-", index))
		}
		command.Env, command.Stderr = d.environment, os.Stderr
		if err := command.Start(); err != nil {
			return err
		}
		d.matchers[name] = command
	}
	return nil
}

func (d *demo) waitUntilEven(ctx context.Context) (gaps []time.Duration, err error) {
	return d.ledger.waitUntilEven(ctx, slices.Collect(maps.Keys(d.matchers)))
}

func (d *demo) killMatcher(name string) {
	killProcess(d.matchers[name])
	delete(d.matchers, name)
}

func (d *demo) stopMatcher(name string) error {
	command := d.matchers[name]
	delete(d.matchers, name)
	return errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait())
}

// killProcess ignores the errors, which only report that the process has ended.
func killProcess(command *exec.Cmd) { _ = errors.Join(command.Process.Kill(), command.Wait()) }

func (d *demo) printGaps(ctx context.Context, event string) error {
	gaps, err := d.waitUntilEven(ctx)
	if err != nil {
		return err
	}
	fmt.Fprintf(d.output, "%s: %d leader changes", event, len(gaps))
	if slices.Sort(gaps); len(gaps) > 0 {
		fmt.Fprintf(d.output, "; time without a leader: median %d ms, longest %d ms", gaps[len(gaps)/2].Milliseconds(), gaps[len(gaps)-1].Milliseconds())
	}
	_, err = fmt.Fprintln(d.output)
	return err
}
