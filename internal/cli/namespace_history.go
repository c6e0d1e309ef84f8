package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	noHistory        = "off"
	historySizeUsage = "most disk space for the history on each replica, such as 500MiB (default 8GiB)"
)

func newNamespaceSetHistoryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set-history NAMESPACE RETENTION|off",
		Short: "Record a namespace's grants for a time, such as 24h or 30d",
		Long: `Enable the history of a namespace's grants, or change its limits. Read it with "meridian history".
After "off" its records cannot be read, even if it is enabled again.`,
		Args: cobra.ExactArgs(2),
	}
	maxSize := command.Flags().String("history-size", "", strings.TrimSuffix(historySizeUsage, "8GiB)")+"unchanged, at first 8GiB)")
	return bindClient(command, operationTimeout, func(ctx context.Context, call *invocation) error {
		name := call.args[0]
		settings, err := parseHistorySettings(call.args[1], *maxSize)
		if err != nil {
			return err
		}
		if settings != nil && *maxSize == "" {
			current, err := readDirectoryEntry(ctx, call, name)
			if err != nil {
				return err
			}
			settings.MaxSize = directory.FindNamespace(current, name).GetHistory().GetMaxSize()
		}
		change := &meridianv1.SetHistory{Name: name, History: settings}
		if _, err := call.Admin(ctx, &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_SetHistory{SetHistory: change}}); err != nil {
			return err
		}
		if settings == nil {
			return call.printResult("namespace %s has no history", name)
		}
		if err := waitUntilRecording(ctx, call, name); err != nil {
			return err
		}
		return call.printResult("namespace %s has a %s", name, formatHistorySettings(settings))
	})
}

// waitUntilRecording returns once the owner has applied the setting, so that every later grant is recorded.
func waitUntilRecording(ctx context.Context, call *invocation, name string) error {
	return call.waitUntilDone(ctx, func() (string, error) {
		for _, err := range call.ListHistory(ctx, client.HistoryQuery{Path: name + "/probe", Until: time.Unix(1, 0)}) {
			if errors.Is(err, client.ErrFailedPrecondition) || errors.Is(err, client.ErrUnavailable) {
				return fmt.Sprintf("the owner of namespace %s to record", name), nil
			} else if err != nil {
				return "", err
			}
		}
		return "", nil
	})
}

// parseHistorySettings returns nil for the retention noHistory. maxSize may be empty.
func parseHistorySettings(retention, maxSize string) (*meridianv1.HistorySettings, error) {
	if retention == noHistory {
		if maxSize != "" {
			return nil, newUsageError("--history-size (%.80q) needs a history", maxSize)
		}
		return nil, nil //nolint:nilnil // The namespace has no history.
	}
	duration, err := parseLongDuration(retention)
	if err != nil || duration < protocol.MinHistoryRetention || duration > protocol.MaxHistoryRetention {
		return nil, newUsageError(`the retention of the history (%.80q) must be a duration from 1m to 3660d, or "off"`, retention)
	}
	settings := &meridianv1.HistorySettings{RetentionMs: uint64(duration.Milliseconds())}
	if maxSize != "" {
		if settings.MaxSize, err = humanize.ParseBytes(maxSize); err != nil || settings.MaxSize < protocol.MinHistorySize {
			return nil, newUsageError("--history-size (%.80q) must be a size of at least 1MiB, such as 500MiB or 20GiB", maxSize)
		}
	}
	return settings, nil
}

// parseLongDuration is time.ParseDuration, and also accepts a whole number of days, such as 30d.
func parseLongDuration(text string) (time.Duration, error) {
	if number, hasDays := strings.CutSuffix(text, "d"); hasDays {
		dayCount, err := strconv.ParseUint(number, 10, 16)
		return time.Duration(dayCount) * 24 * time.Hour, err
	}
	return time.ParseDuration(text)
}

func formatHistorySettings(settings *meridianv1.HistorySettings) string {
	return fmt.Sprintf("history of %s in at most %s", time.Duration(settings.RetentionMs)*time.Millisecond, humanize.IBytes(protocol.GetHistorySize(settings)))
}
