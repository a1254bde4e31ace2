package main

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status"
	"github.com/larkfeed/freshet/internal/tool/plan"
)

type planCommand struct {
	Size      string        `required:"" placeholder:"3TB" help:"The bytes of all rows."`
	Churn     percent       `required:"" placeholder:"6%" help:"The share of rows that change in the time given by --per."`
	Per       time.Duration `default:"1m" help:"The time over which churn is counted."`
	Budget    string        `required:"" placeholder:"10Gbps" help:"The budget of one link."`
	Links     int           `default:"1" help:"How many such links feed each region. Use 1 if all regions share the origin's egress."`
	Drift     percent       `default:"0%" help:"How far a row moves in an hour, over its length; compare two checkpoints to find out. With 0%, rows travel raw."`
	Skew      float64       `default:"1" help:"The Zipf exponent of write and read rates. 0 is no skew, the hardest case."`
	Head      percent       `default:"0.01%" help:"The hottest share of rows, among which rates level off."`
	Format    string        `default:"fp16" enum:"fp32,fp16,bf16,int8" help:"The serving format: fp32, fp16, bf16 or int8."`
	Dimension int           `default:"128" help:"The weights in a row."`
	Target    time.Duration `default:"10m" help:"The staleness target."`
	Bound     time.Duration `default:"15m" help:"The staleness bound."`

	Precision     string  `placeholder:"auto" help:"The table's precision: exact, auto, or a step such as 2^-10. With it, the step and the errors are predicted too. It needs --drift."`
	RMS           float64 `name:"rms" default:"0.1" help:"The root mean square of the weights, against which a step is large or small."`
	MaxStep       string  `placeholder:"2^-8" help:"The coarsest step that auto may take. The default is an eighth of --rms."`
	WaitingWeight float64 `default:"10" help:"How many times more the error of waiting counts for auto than that of rounding."`

	Cores   int    `and:"machine" placeholder:"32" help:"The cores of an origin machine. With it and --memory, the origin is sized too."`
	Memory  string `and:"machine" placeholder:"768GB" help:"The memory of an origin machine."`
	Regions int    `default:"4" help:"How many regions the origin feeds."`
	Shards  int    `placeholder:"24" help:"How many shards a region has. With it, its relays and hosts are sized too."`

	Write localPath `placeholder:"FILE" help:"Also write a starting configuration with room to grow, and size all its nodes. Its precision is auto, unless you give another."`
}

// percent is a share, written like 6%.
type percent float64

func (p *percent) UnmarshalText(text []byte) error {
	number, marked := strings.CutSuffix(string(text), "%")
	value, err := strconv.ParseFloat(number, 64)
	if err != nil || !marked {
		return fmt.Errorf("%q is not a share: write it like 6%%", text)
	}
	*p = percent(value / 100)
	return nil
}

func (c *planCommand) Run() error {
	model, err := c.model()
	if err != nil {
		return err
	}
	budget, err := config.ParseRate(c.Budget)
	switch {
	case err != nil:
		return fmt.Errorf("--budget: %w", err)
	case budget <= 0:
		return errors.New("--budget must be above zero")
	case c.Target <= 0 || c.Bound <= c.Target:
		return errors.New("--target must be above zero, and --bound above that")
	}
	sites, err := c.sites()
	if err != nil {
		return err
	}
	if c.Write != "" && c.Precision == "" {
		// The file has auto if its format can be rounded. With no drift that cannot be predicted, and raw rows are the worst case.
		if _, err := config.ParsePrecision("auto", model.Format); err == nil {
			c.Precision, model.MayRound = "auto", true
		}
	}
	inbound := float64(budget) * float64(c.Links)
	if c.Precision == "" || model.MayRound && c.Drift == 0 {
		c.print(os.Stdout, budget, model.Estimate(inbound, c.Target, c.Bound))
	} else if model, err = c.printRounded(model, budget, inbound); err != nil {
		return err
	}
	// What is printed and what is written come from this one shape.
	shape, origin := model.Shape(sites), model.Origin(sites)
	if c.Write != "" || c.Cores != 0 {
		printOrigin(os.Stdout, origin, sites.Machine)
	}
	if c.Write != "" || c.Shards != 0 {
		printShard(os.Stdout, shape.Shards, model.Shard(shape, inbound))
	}
	return c.writeConfig(shape, origin, budget)
}

// printRounded returns the model on the grid that its precision gives.
func (c *planCommand) printRounded(model plan.Model, budget config.Rate, inbound float64) (plan.Model, error) {
	precision, steering, err := c.rounding(model.Format)
	if err != nil {
		return model, err
	}
	model.RMS, model.Grid, model.MayRound = c.RMS, grid.Grid{Step: precision.Step}, precision.Auto
	var heldAtLimit bool
	if precision.Auto {
		model.Grid, heldAtLimit = model.Auto(inbound, c.Target, steering)
	}
	estimate := model.Estimate(inbound, c.Target, c.Bound)
	c.print(os.Stdout, budget, estimate)
	c.printRounding(os.Stdout, model, inbound, estimate.ForTarget <= inbound)
	if heldAtLimit {
		fmt.Println("\nAuto would be held at its coarsest step, and rows would still wait. For fresher rows, raise the budget or max_step.")
	}
	return model, nil
}

// usualMachine sizes the origin, unless the user has described another.
var usualMachine = plan.Machine{Cores: 32, Memory: 768e9}

func (c *planCommand) sites() (plan.Sites, error) {
	const mostRegions = 250
	sites := plan.Sites{Machine: usualMachine, Regions: c.Regions, Links: c.Links, Shards: c.Shards}
	switch {
	case min(c.Regions, c.Links) < 1 || max(c.Regions, c.Links) > mostRegions:
		return sites, fmt.Errorf("--regions and --links: use numbers from 1 to %d", mostRegions)
	case c.Shards < 0 || c.Shards > config.MaxPartitions:
		return sites, fmt.Errorf("--shards: use a number from 1 to %d", config.MaxPartitions)
	case c.Memory == "" && c.Cores == 0:
		return sites, nil
	case c.Cores < 1:
		return sites, errors.New("--cores must be above zero")
	}
	memory, err := config.ParseSize(c.Memory)
	if err != nil {
		return sites, fmt.Errorf("--memory: %w", err)
	}
	if memory < humanize.GByte {
		return sites, fmt.Errorf("--memory: %q is not a size of 1GB or more: write it like 768GB", c.Memory)
	}
	sites.Machine = plan.Machine{Cores: float64(c.Cores), Memory: float64(memory)}
	return sites, nil
}

func printOrigin(w io.Writer, origin plan.Origin, machine plan.Machine) {
	fmt.Fprintf(w, "\n%-20s %s rows a second\n", "published", humanize.Comma(int64(math.Ceil(origin.RowsPerSecond))))
	fmt.Fprintf(w, "%-20s %d: cores alone need %d, and memory %d\n", "origin machines", origin.Machines, origin.ForCores, origin.ForMemory)
	fmt.Fprintf(w, "%-20s %.0f cores and %s\n", "each has", machine.Cores, atLeast(machine.Memory))
	fmt.Fprintf(w, "%-20s holds %s of rows, receives %s/s, and writes %s/s to its disk\n", "the fullest",
		humanize.Bytes(uint64(origin.Holds)), humanize.Bytes(uint64(origin.Receives)), humanize.Bytes(uint64(origin.Writes)))
	fmt.Fprintf(w, "%-20s %s, of which %s is for 30 minutes of history\n", "room on each disk", atLeast(origin.Disk), humanize.Bytes(uint64(origin.History)))
}

func printShard(w io.Writer, shards int, shard plan.Shard) {
	fmt.Fprintf(w, "\n%-20s %d\n", "shards in a region", shards)
	fmt.Fprintf(w, "%-20s %s\n", "a host's memory", atLeast(shard.Host))
	fmt.Fprintf(w, "%-20s %s\n", "a host's disk", atLeast(shard.HostDisk))
	fmt.Fprintf(w, "%-20s %s, of which %s is for a log of %v\n", "a relay's memory",
		atLeast(shard.Relay), humanize.Bytes(uint64(shard.Log)), shard.LogSpan.Round(time.Second))
	fmt.Fprintf(w, "%-20s %s\n", "a relay's disk", atLeast(shard.RelayDisk))
}

// atLeast writes a need, which must be rounded up. It keeps three digits.
func atLeast(bytes float64) string {
	step := math.Pow10(int(math.Log10(bytes)) - 2)
	number, prefix := humanize.ComputeSI(math.Ceil(bytes/step) * step)
	return fmt.Sprintf("%.3g %sB", number, prefix)
}

func (c *planCommand) rounding(format row.Format) (precision config.Precision, steering plan.Steering, err error) {
	precision, err = config.ParsePrecision(c.Precision, format)
	switch {
	case err != nil:
		return precision, steering, fmt.Errorf("--precision: %w", err)
	case c.Drift == 0:
		return precision, steering, errors.New("--precision needs --drift, such as 6%: how far rows move decides what rounding saves, and what waiting costs")
	case !(c.RMS >= 1e-20 && c.RMS <= 1e20):
		return precision, steering, errors.New("--rms: use a number above zero, such as 0.1")
	case !(c.WaitingWeight >= 1e-6 && c.WaitingWeight <= 1e6):
		return precision, steering, errors.New("--waiting-weight: use a number from 0.000001 to 1000000")
	}
	steering.WaitingWeight = c.WaitingWeight
	if c.MaxStep == "" {
		return precision, steering, nil
	}
	steering.MaxStep, err = config.ParseStep(c.MaxStep, format)
	if err != nil {
		err = fmt.Errorf("--max-step: %w", err)
	}
	return precision, steering, err
}

func (c *planCommand) printRounding(w io.Writer, model plan.Model, inbound float64, holdsTarget bool) {
	rounding, waiting := model.Errors(inbound, c.Target)
	step := status.GridText(model.Grid)
	if !model.Grid.Exact() {
		step += fmt.Sprintf(", for weights of RMS %g", model.RMS)
	}
	// The model of errors lets no row wait past the target.
	total := "over"
	if holdsTarget {
		total = "about"
	}
	fmt.Fprintf(w, "%-20s %s\n", "step", step)
	fmt.Fprintf(w, "%-20s %s\n", "rounding error", status.ErrorText(rounding))
	fmt.Fprintf(w, "%-20s %s %s, waiting included\n", "total error", total, status.ErrorText(rounding+waiting))
}

func (c *planCommand) model() (plan.Model, error) {
	size, err := config.ParseSize(c.Size)
	if err != nil {
		return plan.Model{}, fmt.Errorf("--size: %w", err)
	}
	format, err := row.ParseFormat(c.Format)
	if err != nil {
		return plan.Model{}, fmt.Errorf("--format: %w", err)
	}
	model := plan.Model{
		Bytes: float64(size), Format: format, Dimension: c.Dimension,
		Churn: float64(c.Churn), Per: c.Per, Skew: c.Skew, Head: float64(c.Head), Drift: float64(c.Drift),
	}
	if err := model.Validate(); err != nil {
		return plan.Model{}, fmt.Errorf("--%w", err)
	}
	return model, nil
}

func (c *planCommand) print(w io.Writer, budget config.Rate, estimate plan.Estimate) {
	conclude := func(name string, limit time.Duration, total float64) bool {
		need := config.Rate(total / float64(c.Links))
		word := "held"
		if need > budget {
			word = "NOT held"
		} else if need > 0.9*budget {
			word = "barely held"
		}
		fmt.Fprintf(w, "%-20s %s: needs %v a link, %.0f%% of the budget\n", name+" "+limit.String(), word, need, 100*float64(need/budget))
		return need <= budget
	}
	conclude("target", c.Target, estimate.ForTarget)
	if conclude("bound", c.Bound, estimate.ForBound) {
		fmt.Fprintf(w, "%-20s about %v\n", "mean staleness", roundMean(estimate.Mean))
	} else {
		fmt.Fprintf(w, "%-20s hosts would refuse; rows would wait up to %v\n", "mean staleness", estimate.Worst.Round(time.Minute))
	}
	fmt.Fprintf(w, "%-20s about %v\n", "one full copy", estimate.Fill.Round(time.Second))
	if c.Drift == 0 {
		fmt.Fprintln(w, "\nThis is for raw rows. Give --drift to count what delta coding saves.")
	}
}

func roundMean(mean time.Duration) time.Duration {
	switch {
	case mean < 200*time.Millisecond:
		return max(mean.Round(10*time.Millisecond), 10*time.Millisecond)
	case mean < 2*time.Second:
		return mean.Round(100 * time.Millisecond)
	default:
		return mean.Round(time.Second)
	}
}
