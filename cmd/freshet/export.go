package main

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/tool/paths"
	"github.com/larkfeed/freshet/internal/tool/snapshot"
)

type exportCommand struct {
	originFlags
	snapshotFlags
	historyFlags
	At      pastTime `placeholder:"TIME" help:"Export the rows as they were at one recent time, such as 5m or 14:05, rounded down to a minute."`
	Model   string   `placeholder:"NAME" help:"Only this model, with all its releases."`
	Release string   `placeholder:"NAME" help:"Only this release."`
}

// snapshotFlags are shared by the commands that write a snapshot.
type snapshotFlags struct {
	Folder   modelPath `arg:"" help:"The folder to write the snapshot in: local, or like s3://bucket/folder."`
	Table    []string  `placeholder:"NAME" help:"Only this table. Otherwise all."`
	FileSize string    `default:"64MiB" help:"About how large each file is. Six are in memory at a time."`

	// at is snapshot.Export.At.
	at time.Time
}

func (*exportCommand) Help() string {
	return "The snapshot has all that was published before the export began. If a trainer is running, its rows are from different moments, unless you give --at. " +
		"After an interruption, give the same folder to go on."
}

func (c *exportCommand) Run(ctx context.Context) error {
	if _, err := c.fileBytes(); err != nil { // before any wait for the origin
		return err
	}
	origin, err := c.dialOrigin(ctx)
	if err != nil {
		return err
	}
	defer origin.Close()
	askedByName := len(c.Table) > 0 && c.Model == "" || c.Release != ""
	c.Table, err = snapshot.TablesToExport(ctx, origin, c.Model, c.Release, c.Table)
	if err != nil {
		return err
	}
	if c.At.point == nil {
		return c.write(ctx, origin, nil)
	}
	limited, cancel := context.WithTimeout(ctx, rollbackCallTimeout)
	defer cancel()
	rounded, err := origin.PlanRollback(limited, &freshetv1.PlanRollbackRequest{To: c.At.point, OnlyTime: true, TrustClocks: c.TrustClocks})
	if err != nil {
		return err
	}
	c.at = rounded.To.AsTime()
	past, err := snapshot.NewPast(ctx, origin, c.at, c.Table, askedByName)
	if err != nil {
		return err
	}
	defer past.Close()
	past.TrustOneCopy = c.TrustOneCopy
	c.Table = nil // past has only the chosen ones
	fmt.Printf("Exporting the rows as of %s.\n", formatTimestamp(rounded.To))
	return c.write(ctx, past, nil)
}

func (c *snapshotFlags) fileBytes() (int64, error) {
	size, err := config.ParseSize(c.FileSize)
	if err != nil {
		return 0, fmt.Errorf("--file-size: %w", err)
	}
	return size, nil
}

// write makes the snapshot, and prints what is in it.
func (c *snapshotFlags) write(ctx context.Context, source snapshot.Source, salvage *snapshot.Salvage) error {
	fileBytes, err := c.fileBytes()
	if err != nil {
		return err
	}
	folder, err := paths.Folder(string(c.Folder))
	if err != nil {
		return err
	}
	progress, stop := showProgress()
	manifest, err := snapshot.Export{Origin: source, Folder: folder, Tables: c.Table, FileBytes: fileBytes, Progress: progress, Salvage: salvage, At: c.at}.Run(ctx)
	stop()
	if err != nil {
		return err
	}
	columns := newColumns()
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
