package cli

import (
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/cinderholt/meridian/internal/platform/asyncwriter"
)

// newServiceLogger returns a logger that neither blocks nor ends the process if the
// reader of output stalls or exits. The caller calls flush before it returns.
func newServiceLogger(output io.Writer, level slog.Level) (logger *slog.Logger, flush func()) {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	writer := asyncwriter.New(output, func(count int64) {
		slog.New(slog.NewJSONHandler(output, nil)).Warn("dropped log records, because standard error was blocked", "dropped_count", count)
	})
	return slog.New(slog.NewJSONHandler(writer, &slog.HandlerOptions{Level: level})), writer.Flush
}
