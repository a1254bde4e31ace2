package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"time"

	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/internal/tool/paths"
	"github.com/larkfeed/freshet/internal/tool/salvage"
	"github.com/larkfeed/freshet/internal/tool/snapshot"
)

type salvageCommand struct {
	snapshotFlags
	Config  string      `required:"" placeholder:"FILE" help:"The configuration that the cluster ran with."`
	Data    []modelPath `required:"" placeholder:"FOLDER" help:"The data folder of a stopped node. Give enough of them to have every partition. One may be an export of the same cluster."`
	Model   string      `placeholder:"NAME" help:"Only this model. Otherwise all."`
	Release []string    `placeholder:"NAME" help:"Only for a folder that has no catalog: a release that the cluster had. Also give TABLE@NAME for each of its tables that the configuration lacks."`
	// Partial saves what is left when some partitions are in no folder. That gain has no figure. It is off by default so that a
	// forgotten folder is an error, and not a salvage with holes. Turn it on once those partitions are known to be gone. See
	// journal/bugs/23-salvage-left-rows-out.md.
	Partial bool `help:"Go on even if no folder has some partitions, and leave their rows out."`
}

func (*salvageCommand) Help() string {
	return "This is for when the origin's data is gone. It needs no running node, and changes nothing in the data folders. " +
		"Each row is taken from the folder that has its newest version. `freshet import` loads the snapshot into this cluster or a new one."
}

func (c *salvageCommand) Run(ctx context.Context) error {
	cluster, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	var folders []disk.FS
	for _, path := range c.Data {
		folder, err := paths.ReadOnlyFolder(string(path))
		if err != nil {
			return fmt.Errorf("--data: %w", err)
		}
		folders = append(folders, folder)
	}
	source, err := salvage.Open(cluster, c.Model, folders, slog.Default(), c.Release...)
	if err != nil {
		return err
	}
	defer source.Close()
	if missing := source.Missing(); len(missing) > 0 && !c.Partial {
		return fmt.Errorf("no folder has partitions %v: give the folders of all of a region's relays, or of a host of each shard. "+
			"If those partitions had no rows, or their copies are gone too, add --partial", missing)
	}
	salvaged := source.Salvage()
	if err := c.write(ctx, source, salvaged); err != nil {
		return err
	}
	if others := source.LeftOut(); len(others) > 0 {
		fmt.Printf("The models %v are left out: salvage them from the same folders too, before you reopen the origin.\n", others)
	}
	columns := newColumns()
	fmt.Fprintln(columns, "\nPARTITION\tHAS EVERY CHANGE UP TO\tFROM")
	printPartitions(columns, "", salvaged.Partitions)
	for _, model := range salvaged.Models {
		printPartitions(columns, " of "+model.Name, model.Partitions)
	}
	return columns.Flush()
}

func printPartitions(columns io.Writer, ofModel string, partitions []snapshot.SalvagedPartition) {
	for p, partition := range partitions {
		upTo, from := "-", []string(nil)
		if frontier := partition.Frontier(); frontier != 0 {
			upTo = frontier.Time().Format(time.RFC3339)
		}
		for _, held := range partition.Copies {
			from = append(from, held.Folder)
		}
		fmt.Fprintf(columns, "%d%s\t%s\t%s\n", p, ofModel, upTo, cmp.Or(strings.Join(from, ", "), "nowhere"))
	}
}
