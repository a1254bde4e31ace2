package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/tool/snapshot"
)

// usualImporter is the default of --writer.
const usualImporter = "freshet-import"

type importCommand struct {
	originFlags
	Model      string              `placeholder:"NAME" help:"Import into the first release of this model."`
	Paths      []modelPath         `arg:"" name:"path" help:"Safetensors files, their index, or a folder. The folder may also hold a distributed checkpoint or an export. Local, or like s3://bucket/folder."`
	Release    string              `placeholder:"NAME" help:"Import into the tables of this release."`
	Table      []string            `placeholder:"NAME" help:"Only this table, ignoring other tensors."`
	Rename     map[string]string   `placeholder:"TENSOR=NAME" help:"Take a tensor as TABLE.weight, as TABLE.ids, or as TABLE.ID for a dense layer."`
	Ignore     []string            `placeholder:"TENSOR" help:"Leave out a tensor on which no lookup depends. * stands for any part of its name."`
	Ranks      int                 `placeholder:"N" help:"How many ranks wrote the files of a distributed checkpoint that was not consolidated."`
	Int8Layout snapshot.Int8Layout `name:"int8-layout" enum:",fbgemm,torchrec" default:"" placeholder:"LAYOUT" help:"Whose int8 rows the U8 tensors have: fbgemm or torchrec."`
	Layout     map[string]string   `placeholder:"TABLE=FILE" help:"For a dense table's weights that have no layout: a safetensors file of the same model, or none."`
	Others     snapshot.Others     `enum:"auto,keep,delete" default:"auto" help:"Whether to keep or delete rows that the files lack. Auto deletes them only for an export's folder, and for ids that have lost their slots."`
	// IgnoreTimes lets in a copy whose files were written in another order than a save's. It is off by default because those times are the
	// only sign of a save that stopped halfway. Turn it on for a copy of a finished save. See journal/bugs/211-import-mixes-two-saves.md.
	IgnoreTimes bool `help:"Import the files even though their modification times suggest two different saves. Give it for a copy of one finished save."`
	// NewLayout lets a tower change its shape in place. It is off by default because running rankers cannot load the new one. Turn it
	// on when they are about to be rebuilt. See journal/bugs/218-import-replaces-the-tower.md.
	NewLayout bool `help:"Replace a module by one with another number of weights, which rankers that have the old one cannot load."`
	// RoundTowers halves or quarters a tower's bytes. It is off by default because a raw input multiplies the error of its weights. Turn
	// it on if all the tower's inputs are normalised. See journal/bugs/193-lossy-tower-scores-far-off.md.
	RoundTowers bool `help:"Import a module into a table that rounds its weights. Give it only if all the module's inputs are normalised."`
	// AnyColumnOrder lets in a TorchRec model's tower. It is off by default because no file shows whether sharding moved the columns that
	// the tower reads. Turn it on if freshet.torchrec.attach accepts the model, or the tower reads by key. See journal/bugs/217-checkpoint-lacks-what-rankers-need.md.
	AnyColumnOrder bool `help:"Import a tower beside a TorchRec collection. Give it if the tower reads by key, or sharding has not moved the columns."`
	doubtfulFlag
	Writer string `default:"freshet-import" help:"The writer to publish as. A trainer's name fences that trainer."`
	// Rate leaves more of the links to live rows than the cluster's pacing does, so they stay fresher. There is no limit by default,
	// because pacing already keeps the bound. Set it when freshness matters more than the import's time. See journal/pacing-bulk-work.md.
	Rate string `placeholder:"RATE" help:"Publish at most this much, such as 2Gbps, even if the regions have room for more."`
	// Unpaced lets an import finish while a region is too far behind to leave it any room. It is off by default because a large
	// import then stops every region. Turn it on when refusals are better than the rows being served. See journal/pacing-bulk-work.md.
	Unpaced bool `help:"Do not wait for the regions to have room. Hosts may then refuse lookups until they have caught up."`
	// Exact publishes the files' own bits. It is off by default because rows that are off their table's grid cost the links more; how
	// much was not measured for imports. Turn it on when hosts must serve the files bit for bit. See journal/coding-rounded-rows.md.
	Exact bool `help:"Do not round to the tables' grids. An export of a table that was rounded is never rounded again."`
	// DryRun finds a bad file before any row has changed. It is off by default because it imports nothing. Turn it on before an import
	// that is hard to undo. Nothing was measured, and there is no journal entry.
	DryRun bool `help:"Check the files and count the rows, and publish nothing."`
}

func (*importCommand) Help() string {
	return "All files are checked first. Then the rows that differ from the origin's are published, under new versions, " +
		"so importing an older export rolls back. Stop the trainer first. After an interruption, run it again. " +
		"Importing a salvage deletes nothing, and publishes only the rows that the origin has provably lost, unless --doubtful chooses more."
}

func (c *importCommand) Run(ctx context.Context) (err error) {
	var rate config.Rate
	if c.Rate != "" {
		rate, err = config.ParseRate(c.Rate)
		if err != nil {
			return fmt.Errorf("--rate: %w", err)
		}
	}
	origin, err := c.dialOrigin(ctx)
	if err != nil {
		return err
	}
	defer origin.Close()
	c.Release, err = snapshot.ReleaseToImport(origin, c.Model, c.Release)
	if err != nil {
		return err
	}
	if model := origin.ModelOf(c.Release); c.Writer == usualImporter && (c.Model != "" || model != partition.BaseModel.String()) {
		c.Writer = model + "/" + c.Writer // as a certificate for that model requires
	}
	progress, stop := showProgress()
	job := snapshot.Import{
		Origin: origin, Release: c.Release, Tables: c.Table, Renames: c.Rename, Others: c.Others, Exact: c.Exact,
		BytesPerSecond: float64(rate) / 8, Doubtful: c.choice(), TakeUnproven: c.Unproven == "take", Progress: progress,
		KeepDoubtful: c.Doubtful == "keep", KeepUnproven: c.Unproven == "keep",
		Open: c.openWriter, DryRun: c.DryRun, Name: c.Writer, Unpaced: c.Unpaced,
		Ignore: c.Ignore, Ranks: c.Ranks, Int8Layout: c.Int8Layout, Layouts: c.Layout, IgnoreTimes: c.IgnoreTimes, NewLayout: c.NewLayout,
		RoundTowers: c.RoundTowers, AnyColumnOrder: c.AnyColumnOrder,
		Note: func(text string) { fmt.Fprintln(os.Stderr, "freshet: note:", text) },
	}
	for _, path := range c.Paths {
		job.Paths = append(job.Paths, string(path))
	}
	job.OpenAs = func(ctx context.Context, writer string) (*client.Publisher, error) {
		return client.NewPublisher(ctx, c.Origin, writer, c.dialOption)
	}
	outcomes, err := job.Run(ctx)
	stop()
	unserved := err
	if errors.Is(unserved, snapshot.ErrUnserved) {
		defer func() { err = errors.Join(err, unserved) }() // the counts come first
	} else if err != nil {
		return err
	}
	for _, o := range outcomes {
		if o.Unchecked {
			fmt.Fprintf(os.Stderr, "freshet: warning: the origin answers no reads until its override, so the layout and seal of table %s "+
				"were not checked against its weights: run this command again after the override\n", o.Table)
		}
	}
	if c.Release == "" && unserved == nil {
		warnOfUnservedReleases(origin.Releases(), outcomes)
	}
	if outcomes[0].Salvaged {
		outcomes, leftOut := withoutRetired(outcomes, origin.Releases(), func(o snapshot.Outcome) (lost, doubtful int) { return o.Changed + o.Added, o.Doubtful }, c.Doubtful)
		return errors.Join(c.reportSalvage(outcomes), leftOut)
	}
	columns := newColumns()
	fmt.Fprintln(columns, "TABLE\tUNCHANGED\tCHANGED\tADDED\tOTHERS DELETED\tOTHERS KEPT")
	for _, o := range outcomes {
		fmt.Fprintf(columns, "%s\t%d\t%d\t%d\t%d\t%d\n", o.Table, o.Unchanged, o.Changed, o.Added, o.Deleted, o.Kept)
	}
	if c.DryRun {
		fmt.Fprintln(columns, "This was a dry run: nothing was published.")
	}
	return columns.Flush()
}

// warnOfUnservedReleases is for a snapshot that has rows of releases which are still loading, unless the import has restored the old cluster's choice.
// If a complete release is live nowhere, an operator has chosen so.
func warnOfUnservedReleases(releases []*freshetv1.Release, outcomes []snapshot.Outcome) {
	for _, release := range releases {
		imported := slices.ContainsFunc(outcomes, func(o snapshot.Outcome) bool {
			return !o.Retired && !o.Switched && catalog.ReleaseOf(o.Table) == release.Name
		})
		if imported && release.State == freshetv1.ReleaseState_RELEASE_STATE_LOADING {
			fmt.Fprintf(os.Stderr, "freshet: warning: release %s is live in no region, and this import has switched none: "+
				"if rankers should read it, run `freshet release complete %[1]s` and `freshet release promote %[1]s`\n", release.Name)
		}
	}
}

// withoutRetired takes retired tables out of a salvage's outcomes. It returns an error for each that lacks
// some of what the salvage has, so that nobody deletes the last copy of that unawares. choice is that of --doubtful.
// A retired release's tables are no error: the operator has given up their rows for good, and `freshet reopen` deletes any that a backup has.
func withoutRetired(all []snapshot.Outcome, releases []*freshetv1.Release, count func(snapshot.Outcome) (lost, doubtful int), choice string) (inUse []snapshot.Outcome, leftOut error) {
	for _, o := range all {
		rows, doubtful := count(o)
		if choice != "keep" {
			rows += doubtful
		}
		if !o.Retired {
			inUse = append(inUse, o)
		} else if rows > 0 && !isInRetiredRelease(o.Table, releases) {
			leftOut = errors.Join(leftOut, fmt.Errorf("table %s is retired, so %d of its rows were left as the origin has them. The other tables are not affected. "+
				"If it had been dropped, run `freshet drop` again. If those rows matter, keep the salvage, remove `retired` from the configuration, and run this again with --table %[1]s", o.Table, rows))
		}
	}
	return inUse, leftOut
}

func isInRetiredRelease(table string, releases []*freshetv1.Release) bool {
	return slices.ContainsFunc(releases, func(r *freshetv1.Release) bool {
		isRetired := r.State == freshetv1.ReleaseState_RELEASE_STATE_RETIRING || r.State == freshetv1.ReleaseState_RELEASE_STATE_RETIRED
		return isRetired && r.Name == catalog.ReleaseOf(table)
	})
}

// reportSalvage fails if rows were left in doubt, unless the operator has chosen that.
func (c *importCommand) reportSalvage(outcomes []snapshot.Outcome) error {
	var doubtful, conflicting, unproven, deleted int
	columns := newColumns()
	fmt.Fprintln(columns, "TABLE\tUNCHANGED\tCHANGED\tADDED\tNEWER AT THE ORIGIN\tIN DOUBT")
	for _, o := range outcomes {
		fmt.Fprintf(columns, "%s\t%d\t%d\t%d\t%d\t%d\n", o.Table, o.Unchanged, o.Changed, o.Added, o.Superseded, o.Doubtful)
		doubtful += o.Doubtful
		conflicting += o.Conflicting
		unproven += o.Unproven
		deleted += o.Deleted + o.DoubtfulDeletes
	}
	if deleted > 0 {
		fmt.Fprintf(columns, "The origin has %d rows that the salvaged copies had deleted. An import deletes nothing: run `freshet redelete %s` next.\n", deleted, c.Paths[0])
	} else if c.demandChoice(doubtful, conflicting, unproven) == nil && !c.DryRun {
		fmt.Fprintf(columns, "Run `freshet redelete %s` next.\n", c.Paths[0])
	}
	if c.DryRun {
		fmt.Fprintln(columns, "This was a dry run: nothing was published.")
	}
	return errors.Join(columns.Flush(), c.demandChoice(doubtful, conflicting, unproven))
}

func (c *importCommand) openWriter(ctx context.Context) (*client.Publisher, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return client.NewPublisher(ctx, c.Origin, c.Writer, c.dialOption)
}
