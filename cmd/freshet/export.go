package main

import (
	"context"
	"fmt"
	"os"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/larkfeed/freshet/internal/disk"
	"github.com/larkfeed/freshet/internal/snapshot"
)

type exportCommand struct {
	originFlags
	Folder   string   `arg:"" help:"Where to write the snapshot."`
	Table    []string `placeholder:"NAME" help:"Only this table. Otherwise all."`
	FileSize string   `default:"64MiB" help:"About how large each file is. Six are in memory at a time."`
}

func (*exportCommand) Help() string {
	return "The snapshot has all that was published before the export began. If a trainer is running, its rows are from different moments. " +
		"After an interruption, give the same folder to go on."
}

func (c *exportCommand) Run(ctx context.Context) error {
	fileBytes, err := humanize.ParseBytes(c.FileSize)
	if err != nil {
		return fmt.Errorf("--file-size: %q is not a size: write one such as 256MiB", c.FileSize)
	}
	origin, err := c.dialOrigin(ctx)
	if err != nil {
		return err
	}
	defer origin.Close()
	if err := os.MkdirAll(c.Folder, 0o750); err != nil {
		return err
	}
	folder, err := disk.OS(c.Folder)
	if err != nil {
		return err
	}
	progress, stop := showProgress()
	manifest, err := snapshot.Export{Origin: origin, Folder: folder, Tables: c.Table, FileBytes: int64(fileBytes), Progress: progress}.Run(ctx)
	if stop(); err != nil {
		return err
	}
	columns := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(columns, "TABLE\tROWS\tSIZE\tFILES")
	for _, table := range manifest.Tables {
		rows, bytes, files := 0, int64(0), 0
		for _, piece := range manifest.Pieces {
			if piece.Table == table {
				rows, bytes, files = rows+piece.Rows, bytes+piece.Bytes, files+1
			}
		}
		fmt.Fprintf(columns, "%s\t%d\t%s\t%d\n", table, rows, humanize.Bytes(uint64(bytes)), files)
	}
	return columns.Flush()
}

// showProgress writes a line to standard error now and then, until stop is called.
func showProgress() (progress *snapshot.Progress, stop func()) {
	progress = &snapshot.Progress{}
	stopping := make(chan struct{})
	go func() {
		// Lines come less often as time passes, so that hours of them still fit a log.
		for pause := time.Second; ; pause = min(pause+pause/8, 30*time.Second) {
			select {
			case <-stopping:
				return
			case <-time.After(pause):
			}
			if stage := progress.Stage(); stage.Name != "" {
				fmt.Fprintln(os.Stderr, describeStage(stage))
			}
		}
	}()
	return progress, func() { stopping <- struct{}{} }
}

func describeStage(stage snapshot.Stage) string {
	spent := time.Since(stage.Began)
	text := fmt.Sprintf("%s: %.0f%%, %s rows, %s/s", stage.Name, 100*stage.Done, humanize.Comma(stage.Rows),
		humanize.Bytes(uint64(float64(stage.Bytes)/spent.Seconds())))
	if gained := stage.Done - stage.Inherited; gained > 0.001 {
		text += fmt.Sprintf(", about %s to go", time.Duration(float64(spent)*max(0, 1-stage.Done)/gained).Round(time.Second))
	}
	return text
}
