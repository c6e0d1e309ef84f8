package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
)

const (
	historyHeader = "GRANTED ENDED LOCK TOKEN MODE IDENTITY LABEL CAUSE"
	// historyRowsPerTable bounds the memory for a long history.
	historyRowsPerTable = 10_000
	// historyTimeFormat has a fixed width, so that its values sort as text.
	historyTimeFormat = "2006-01-02T15:04:05.000000Z07:00"
)

// historyRow is the JSON form of a client.HistoryRecord. A time is nil if there is none.
type historyRow struct {
	*historyGrant
	GrantedAt *string `json:"granted_at"`
	EndedAt   *string `json:"ended_at"`
	GapCause  string  `json:"gap,omitempty"`
	// Cursor is set in the last row of each update of --follow.
	Cursor string `json:"cursor,omitempty"`
}

type historyGrant struct {
	Path     string `json:"lock"`
	Token    int64  `json:"token,string"`
	ModeName string `json:"mode"`
	clusterstatus.Mode
	Slot             *uint32 `json:"slot,omitempty"`
	Identity         string  `json:"identity"`
	Label            string  `json:"label"`
	EndCause         *string `json:"end_cause"`
	IsStartEstimated bool    `json:"start_estimated,omitempty"`
}

func newHistoryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "history NAMESPACE[/NAME]",
		Short: "List who held a lock, oldest first",
		Long: `List the grants of a lock, or of a whole namespace, oldest first. The namespace needs a history: see "namespace set-history".
A line without a token is a gap: a period from which grants may be missing.

A time is in RFC 3339 form (2026-03-05T10:02:00Z), a local time ("2026-03-05 10:02", or 10:02 for today), or an age (90m, 7d).`,
		Args: cobra.ExactArgs(1),
	}
	flags, asJSON := command.Flags(), addJSONFlag(command)
	isPrefix := flags.Bool("prefix", false, "list every lock whose name starts with NAME")
	flags.String("since", "", "omit grants that ended before this time")
	flags.String("until", "", "omit grants that started after this time")
	flags.String("at", "", "list the grants that were held at this time")
	follows := flags.Bool("follow", false, "print each grant at its start and again at its end, and wait for more")
	cursor := flags.String("cursor", "", "with --follow: continue after the line of --json that has this cursor")
	for _, pair := range [][]string{{"at", "since"}, {"at", "until"}, {"at", "follow"}, {"until", "follow"}} {
		command.MarkFlagsMutuallyExclusive(pair...)
	}
	return bindClient(command, noTimeout, func(ctx context.Context, call *invocation) error {
		namespace, name, _ := strings.Cut(call.args[0], "/")
		query := client.HistoryQuery{Path: call.args[0], IsPrefix: *isPrefix || name == ""}
		err := readHistoryTimes(command, &query)
		switch {
		case err != nil:
			return err
		case *follows:
			err = followHistory(ctx, call, query, *cursor, namespace, *asJSON)
		case *cursor != "":
			return newUsageError("--cursor needs --follow")
		default:
			err = listHistory(ctx, call, query, namespace, *asJSON)
		}
		if err != nil {
			return fmt.Errorf("read the history of %.120s: %w", call.args[0], err)
		}
		return nil
	})
}

func readHistoryTimes(command *cobra.Command, query *client.HistoryQuery) error {
	now := time.Now()
	for _, name := range []string{"since", "until", "at"} {
		flag := command.Flag(name)
		if !flag.Changed {
			continue
		}
		parsed, isValid := parseHistoryTime(flag.Value.String(), now)
		if !isValid {
			return newUsageError(`--%s (%.80q) must be a time such as 2026-03-05T10:02:00Z, "2026-03-05 10:02" or 10:02, or an age such as 90m`, name, flag.Value)
		}
		if name != "until" {
			query.Since = parsed
		}
		if name != "since" {
			query.Until = parsed
		}
	}
	return nil
}

func parseHistoryTime(text string, now time.Time) (parsed time.Time, isValid bool) {
	if age, err := parseLongDuration(text); err == nil {
		return now.Add(-age.Abs()), true
	}
	text = strings.Replace(strings.ToUpper(text), " ", "T", 1)
	for _, candidate := range []string{text, now.Format("2006-01-02T") + text} {
		for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00", "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
			if parsed, err := time.ParseInLocation(layout, candidate, now.Location()); err == nil {
				return parsed, true
			}
		}
	}
	return time.Time{}, false
}

func listHistory(ctx context.Context, call *invocation, query client.HistoryQuery, namespace string, asJSON bool) error {
	var rows []historyRow
	for record, err := range call.ListHistory(ctx, query) {
		if err == nil && len(rows) == historyRowsPerTable {
			err, rows = printHistory(call.stdout, rows, asJSON), rows[:0]
		}
		if err != nil {
			return err
		}
		rows = append(rows, describeHistoryRecord(namespace, record))
	}
	return printHistory(call.stdout, rows, asJSON)
}

func printHistory(output io.Writer, rows []historyRow, asJSON bool) error {
	if asJSON {
		return printJSON(output, rows...)
	}
	return printTable(output, historyHeader, rows, getHistoryCells)
}

func followHistory(ctx context.Context, call *invocation, query client.HistoryQuery, cursor, namespace string, asJSON bool) error {
	for update, err := range call.FollowHistory(ctx, query, cursor) {
		var rows []historyRow
		for _, record := range update.Records {
			rows = append(rows, describeHistoryRecord(namespace, record))
		}
		if len(rows) > 0 {
			rows[len(rows)-1].Cursor = update.Cursor
			err = printHistory(call.stdout, rows, asJSON)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func describeHistoryRecord(namespace string, record *client.HistoryRecord) historyRow {
	row := historyRow{GrantedAt: formatHistoryTime(record.GrantedAtUs), EndedAt: formatHistoryTime(record.EndedAtUs)}
	if record.Token == 0 {
		row.GapCause = strings.ToLower(strings.TrimPrefix(record.GapCause.String(), "GAP_CAUSE_"))
		return row
	}
	mode := clusterstatus.Mode{Shared: record.Shared, Permits: record.Permits}
	row.historyGrant = &historyGrant{
		Path: namespace + "/" + record.Name, Token: record.Token, ModeName: mode.FormatMode(), Mode: mode,
		Identity: record.Identity, Label: record.Label, IsStartEstimated: record.IsStartEstimated,
	}
	if record.Permits != 0 {
		row.Slot = &record.Slot
	}
	if record.EndCause != meridianv1.EndCause_END_CAUSE_UNSPECIFIED {
		row.EndCause = new(strings.ToLower(strings.TrimPrefix(record.EndCause.String(), "END_CAUSE_")))
	}
	return row
}

func formatHistoryTime(microseconds int64) *string {
	if microseconds == 0 {
		return nil
	}
	return new(time.UnixMicro(microseconds).UTC().Format(historyTimeFormat))
}

func getHistoryCells(row historyRow) []any {
	getText := func(text *string) string {
		if text == nil {
			return ""
		}
		return *text
	}
	grantedAt, endedAt := getText(row.GrantedAt), getText(row.EndedAt)
	if row.historyGrant == nil {
		return []any{grantedAt, endedAt, "(gap)", "", "", "", "", row.GapCause}
	}
	if row.IsStartEstimated {
		grantedAt = "~" + grantedAt
	}
	return []any{grantedAt, endedAt, row.Path, row.Token, row.ModeName, row.Identity, row.Label, getText(row.EndCause)}
}
