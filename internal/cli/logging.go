package cli

import (
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/base/logwriter"
)

// logFlags configure the structured log of a long-running command.
type logFlags struct {
	level  slog.Level
	asJSON bool
}

func (f *logFlags) register(command *cobra.Command) {
	command.Flags().TextVar(&f.level, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
	command.Flags().BoolVar(&f.asJSON, "log-json", false, "log one JSON object per line")
}

// newLogger returns the logger of a daemon, which never blocks.
func (f *logFlags) newLogger(command *cobra.Command) *slog.Logger {
	return slog.New(f.newHandler(f.queueStandardError(command)))
}

// queueStandardError puts a queue before the standard error of every command, so that no state of
// its reader stops a daemon. Run closes the queue.
func (f *logFlags) queueStandardError(command *cobra.Command) io.Writer {
	// Otherwise a write to a closed pipe ends the process. Reload commands would inherit signal.Ignore.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	lossLogger := slog.New(f.newHandler(command.ErrOrStderr()))
	queue := logwriter.New(command.ErrOrStderr(), func(droppedCount int64) {
		lossLogger.Error("log messages were dropped because standard error was blocked or failed", "count", droppedCount)
	})
	command.Root().SetErr(queue)
	return queue
}

func (f *logFlags) newHandler(output io.Writer) slog.Handler {
	options := &slog.HandlerOptions{Level: f.level}
	if f.asJSON {
		return slog.NewJSONHandler(output, options)
	}
	return slog.NewTextHandler(output, options)
}
