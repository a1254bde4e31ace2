package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/tool/demo"
)

type demoCommand struct {
	Duration  time.Duration `placeholder:"30s" help:"Train for this long, print a summary, and fail if no rows flowed. Without it, run until Ctrl-C."`
	Port      uint16        `help:"The port on 127.0.0.1 for the status page. The default is any free one."`
	Precision string        `default:"exact" help:"The table's precision at the start: exact, auto, or a step such as 2^-9. The page has a switch for auto."`
}

func (c *demoCommand) Run(ctx context.Context) error {
	if c.Duration != 0 && c.Duration < 3*time.Second {
		return errors.New("--duration is too short to see anything: use 3s or more")
	}
	precision, err := config.ParsePrecision(c.Precision, row.FP16)
	if err != nil {
		return fmt.Errorf("--precision: %w", err)
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	// A closed terminal must clean up as Ctrl-C does.
	ctx, stop := signal.NotifyContext(ctx, syscall.SIGHUP)
	defer stop()
	// And a closed pipe must be an error from Write, not the end of the process.
	signal.Ignore(syscall.SIGPIPE)
	output, err := os.Stdout.Stat()
	terminal := err == nil && output.Mode()&os.ModeCharDevice != 0
	return demo.Run(ctx, demo.Options{
		Binary: binary, Duration: c.Duration, Port: c.Port, Precision: precision.String(), Output: os.Stdout, Terminal: terminal,
	})
}

// demoClientFlags are what the demo passes to the trainer and readers that it starts.
type demoClientFlags struct {
	Nodes []string  `required:""`
	Start time.Time `required:""`
}

type demoTrainerCommand demoClientFlags

func (c *demoTrainerCommand) Run(ctx context.Context) error {
	return demo.Train(ctx, c.Nodes, c.Start, os.Stdout)
}

type demoReaderCommand demoClientFlags

func (c *demoReaderCommand) Run(ctx context.Context) error {
	return demo.Read(ctx, c.Nodes, c.Start, os.Stdout)
}
