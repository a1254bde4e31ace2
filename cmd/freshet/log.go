package main

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"google.golang.org/grpc/grpclog"

	"github.com/larkfeed/freshet/internal/machine/logqueue"
)

// flushLogWithin is how long a node that has stopped waits for the reader of its log.
const flushLogWithin = 2 * time.Second

// logFlags are shared by the commands that run a node.
type logFlags struct {
	LogFormat string     `env:"FRESHET_LOG_FORMAT" enum:"text,json" default:"text" help:"How to write the log to standard error: text or json."`
	LogLevel  slog.Level `env:"FRESHET_LOG_LEVEL" default:"info" help:"The least that is logged: debug, info, warn or error."`
}

// runNode runs a node whose log can neither block it nor end it. The libraries' own lines go through the same queue.
func (f logFlags) runNode(run func(*slog.Logger) error) error {
	// SIGPIPE says that the log's reader has gone. SIGHUP asks for a reload, and must not end a node that has no file or is not yet following it.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE, syscall.SIGHUP)
	queue := logqueue.New(logqueue.Stderr(), func(lines int) []byte {
		var notice bytes.Buffer
		f.logger(&notice).Error("dropped lines of this log, since nothing was reading it", "lines", lines)
		return notice.Bytes()
	})
	log := f.logger(queue)
	slog.SetDefault(log)
	grpclog.SetLoggerV2(grpclog.NewLoggerV2(io.Discard, io.Discard, queue))

	err := run(log)
	if err != nil {
		// Printing the error may block too, and a node that has failed must exit to be restarted.
		time.AfterFunc(2*flushLogWithin, func() { os.Exit(1) })
	}
	queue.Flush(flushLogWithin)
	return err
}

func (f logFlags) logger(out io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: f.LogLevel}
	if f.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(out, options))
	}
	return slog.New(slog.NewTextHandler(out, options))
}
