package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/node/config"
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
	case budget <= 0 || c.Links < 1:
		return errors.New("--budget and --links must be above zero")
	case c.Target <= 0 || c.Bound <= c.Target:
		return errors.New("--target must be above zero, and --bound above that")
	}
	c.print(os.Stdout, budget, model.Estimate(float64(budget)*float64(c.Links), c.Target, c.Bound))
	return nil
}

func (c *planCommand) model() (plan.Model, error) {
	size, err := humanize.ParseBytes(c.Size)
	if err != nil {
		return plan.Model{}, fmt.Errorf("--size: %q is not a size: write it like 20GB or 3TB", c.Size)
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
	verdict := func(name string, limit time.Duration, total float64) bool {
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
	verdict("target", c.Target, estimate.ForTarget)
	if verdict("bound", c.Bound, estimate.ForBound) {
		fmt.Fprintf(w, "%-20s about %v\n", "mean staleness", estimate.Mean.Round(time.Second))
	} else {
		fmt.Fprintf(w, "%-20s hosts would refuse; rows would wait up to %v\n", "mean staleness", estimate.Worst.Round(time.Minute))
	}
	fmt.Fprintf(w, "%-20s about %v\n", "one full copy", estimate.Fill.Round(time.Second))
	if c.Drift == 0 {
		fmt.Fprintln(w, "\nThis is for raw rows. Give --drift to count what delta coding saves.")
	}
}
