package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/internal/tool/salvage"
)

type salvageCommand struct {
	snapshotFlags
	Config  string      `required:"" placeholder:"FILE" help:"The configuration that the cluster ran with."`
	Data    []localPath `required:"" placeholder:"FOLDER" help:"The data folder of a stopped relay or host. Give enough of them to have every partition."`
	Partial bool        `help:"Go on even if no folder has some partitions, and leave their rows out."`
}

func (*salvageCommand) Help() string {
	return "This is for when the origin's data is gone. It needs no running node, and changes nothing in the data folders. " +
		"Each partition is taken from the folder that has its newest copy. `freshet import` loads the snapshot into a new cluster."
}

func (c *salvageCommand) Run(ctx context.Context) error {
	cluster, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	var folders []disk.FS
	for _, path := range c.Data {
		if _, err := os.Stat(string(path)); err != nil { // or disk.OS would make it
			return fmt.Errorf("--data: %w", err)
		}
		folder, err := disk.OS(string(path))
		if err != nil {
			return fmt.Errorf("--data: %w", err)
		}
		folders = append(folders, folder)
	}
	source, err := salvage.Open(cluster, folders, slog.Default())
	if err != nil {
		return err
	}
	defer source.Close()
	if missing := source.Missing(); len(missing) > 0 && !c.Partial {
		return fmt.Errorf("no folder has partitions %v: give the folders of all of a region's relays, or of a host of each shard. "+
			"If those partitions had no rows, or their copies are gone too, add --partial", missing)
	}
	if err := c.write(ctx, source); err != nil {
		return err
	}
	columns := newColumns()
	fmt.Fprintln(columns, "\nPARTITION\tHAS EVERY CHANGE UP TO\tFROM")
	for p, choice := range source.Choices() {
		if choice.Folder == nil {
			fmt.Fprintf(columns, "%d\t-\tnowhere\n", p)
			continue
		}
		fmt.Fprintf(columns, "%d\t%s\t%s\n", p, choice.Frontier.Time().Format(time.RFC3339), choice.Folder)
	}
	return columns.Flush()
}
