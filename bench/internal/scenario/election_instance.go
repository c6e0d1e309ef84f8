package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// The events of a term. Each is printed with the election, the token and the machine's clock.
const (
	termStarted = "started"
	termStopped = "stopped"
	termLost    = "lost"
	// termFailed replaces termStopped if the term served nothing.
	termFailed = "failed"
)

// lossCausePrefix starts a line with the quoted cause of one termLost.
const lossCausePrefix = "cause "

// parseTermEvent avoids fmt.Sscan, which would take CPU time from the instances during a failover.
func parseTermEvent(line string) (event, election string, token int64, now time.Duration, err error) {
	fields := strings.Fields(line)
	if len(fields) != 4 {
		return "", "", 0, 0, fmt.Errorf("expected 4 fields, got %d", len(fields))
	}
	token, tokenErr := strconv.ParseInt(fields[2], 10, 64)
	nanoseconds, timeErr := strconv.ParseInt(fields[3], 10, 64)
	return fields[0], fields[1], token, time.Duration(nanoseconds), errors.Join(tokenErr, timeErr)
}

// ElectorInstance describes one process of an election set's service. It can lead every election.
type ElectorInstance struct {
	Label         string
	ElectionCount int
	// WarmUp is the time to load the state of an election.
	WarmUp         time.Duration
	FailsEveryTerm bool
}

// RunElector connects as the environment says, and prints the events of its terms until input ends.
func (i ElectorInstance) RunElector(ctx context.Context, input io.Reader, output io.Writer) error {
	settings, err := client.ConfigFromEnvironment()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		_, _ = io.Copy(io.Discard, input) // An error ends the input too.
	}()
	connection, err := client.Connect(ctx, settings, client.WithWaitForAvailability())
	if err != nil {
		return err
	}
	defer connection.Close()
	config := client.ElectorConfig{Set: hotRegion + "/books", Label: i.Label, ReleaseOnExit: true}
	for index := range i.ElectionCount {
		config.Elections = append(config.Elections, fmt.Sprintf("instrument-%05d", index))
	}
	lead := func(ctx context.Context, election string, leadership *client.Leadership) {
		fmt.Fprintln(output, termStarted, election, leadership.Token(), int64(clock.Now()))
		event := termFailed
		if !i.FailsEveryTerm {
			<-ctx.Done()
			event = termStopped
		}
		stoppedAt := clock.Now()
		if !leadership.Valid() {
			event = termLost
			fmt.Fprintf(output, "%s%q\n", lossCausePrefix, context.Cause(leadership.Context()))
		}
		fmt.Fprintln(output, event, election, leadership.Token(), int64(stoppedAt))
	}
	config.Prepare = func(ctx context.Context, _ string) (client.LeadFunc, error) { return lead, i.loadState(ctx) }
	return connection.RunElector(ctx, config)
}

func (i ElectorInstance) loadState(ctx context.Context) error {
	select {
	case <-time.After(i.WarmUp):
	case <-ctx.Done():
	}
	return ctx.Err()
}
