package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
)

const (
	progressPollInterval   = 100 * time.Millisecond
	progressRepeatInterval = 3 * time.Second
)

// waitUntilDone calls check until it returns no pending condition, and prints the
// conditions as progress. An outage does not end the wait, because the change
// that is awaited continues in the cluster.
func (i *invocation) waitUntilDone(ctx context.Context, check func() (pending string, err error)) error {
	start := time.Now()
	var printedAt time.Time
	printed := "the cluster to answer"
	for {
		pending, err := check()
		switch {
		case err == nil && pending == "":
			return nil
		case ctx.Err() != nil:
			return fmt.Errorf("the change continues in the cluster; stopped waiting for %s: %w", printed, ctx.Err())
		case errors.Is(err, client.ErrUnavailable), errors.Is(err, client.ErrResourceExhausted):
			pending = fmt.Sprintf("the cluster to answer (%v)", err)
		case err != nil:
			return err
		}
		if pending != printed || time.Since(printedAt) >= progressRepeatInterval {
			printed, printedAt = pending, time.Now()
			printDiagnostic(i.stderr, "waiting for %s (%.1fs)", pending, time.Since(start).Seconds())
		}
		time.Sleep(progressPollInterval)
	}
}

// printResult prints the line that confirms a completed command.
func (i *invocation) printResult(format string, arguments ...any) error {
	_, err := fmt.Fprintln(i.stdout, escapeText(fmt.Sprintf(format, arguments...)))
	return err
}

// requestChange repeats request, for up to retryTimeout, while its rejection has a retry delay.
func (i *invocation) requestChange(ctx context.Context, request *meridianv1.AdminRequest, retryTimeout time.Duration) (*meridianv1.AdminResponse, error) {
	start := time.Now()
	for printedAt := start; ; {
		response, err := i.Admin(ctx, request)
		var rejection *client.StatusError
		isRejected := errors.Is(err, client.ErrFailedPrecondition) || errors.Is(err, client.ErrResourceExhausted)
		isTemporary := isRejected && errors.As(err, &rejection) && rejection.RetryAfter > 0
		if !isTemporary || time.Since(start) > retryTimeout {
			return response, err
		}
		if time.Since(printedAt) >= progressRepeatInterval {
			printedAt = time.Now()
			printDiagnostic(i.stderr, "retrying (%.1fs): %s", time.Since(start).Seconds(), rejection.Message)
		}
		select {
		case <-time.After(rejection.RetryAfter):
		case <-ctx.Done():
			return nil, err
		}
	}
}

// applyChange sends request, waits with check unless that is nil, and prints result.
func (i *invocation) applyChange(ctx context.Context, request *meridianv1.AdminRequest, result string, check func() (pending string, err error)) error {
	if _, err := i.requestChange(ctx, request, operationTimeout); err != nil {
		return err
	}
	if check != nil {
		if err := i.waitUntilDone(ctx, check); err != nil {
			return err
		}
	}
	return i.printResult("%s", result)
}
