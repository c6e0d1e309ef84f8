package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

// escapeText quotes text if a terminal could interpret any part of it, which
// covers control characters, bidirectional overrides and invalid UTF-8.
func escapeText(text string) string {
	if utf8.ValidString(text) && !strings.ContainsFunc(text, func(character rune) bool { return !strconv.IsPrint(character) }) {
		return text
	}
	return strconv.Quote(text)
}

func formatMilliseconds(milliseconds uint32) string {
	return fmt.Sprintf("%.1fs", clock.FromMilliseconds(milliseconds).Seconds())
}

// printTable prints aligned, escaped columns. The names in header are separated
// by spaces, and an empty cell is printed as "-".
func printTable[Row any](output io.Writer, header string, rows []Row, getCells func(Row) []any) error {
	buffered := bufio.NewWriter(output)
	table := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, strings.ReplaceAll(escapeText(header), " ", "\t"))
	for _, row := range rows {
		var cells []string
		for _, cell := range getCells(row) {
			cells = append(cells, cmp.Or(escapeText(fmt.Sprint(cell)), "-"))
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	return cmp.Or(table.Flush(), buffered.Flush())
}

// printJSON prints each of values on its own line.
func printJSON[Value any](output io.Writer, values ...Value) error {
	buffered := bufio.NewWriter(output)
	encoder := json.NewEncoder(buffered)
	for _, value := range values {
		if err := encoder.Encode(value); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

func addJSONFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("json", false, "print JSON, one object per line")
}
