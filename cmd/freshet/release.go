package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status"
)

// releaseTimeout is how long a change of releases may wait for every group to have a leader.
const releaseTimeout = 2 * time.Minute

type releaseCommand struct {
	Create   releaseCreateCommand   `cmd:"" help:"Add an empty release beside the live one, for a retrained model."`
	List     releaseListCommand     `cmd:"" help:"Show how far each release is in each region."`
	Complete releaseCompleteCommand `cmd:"" help:"Say that all of a release's rows have been published."`
	Promote  releasePromoteCommand  `cmd:"" help:"Make a release live, or go back to an earlier one."`
	Abort    releaseAbortCommand    `cmd:"" help:"Delete a release that is still loading."`
	Retire   releaseRetireCommand   `cmd:"" help:"Delete a release that is no longer live, for good."`
}

// releaseFlags are shared by the commands that change one release.
type releaseFlags struct {
	originFlags
	Name string `arg:"" help:"The release's name. A model's first release has that model's name, such as base."`
}

func (f *releaseFlags) withOrigin(ctx context.Context, use func(context.Context, *client.Origin) error) error {
	ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	origin, err := f.dialOrigin(ctx)
	if err != nil {
		return err
	}
	defer origin.Close()
	err = use(ctx, origin)
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("the change may or may not have been made: see `freshet status`, and run this again: %w", err)
	}
	return err
}

type releaseCreateCommand struct {
	releaseFlags
	Model   string   `placeholder:"NAME" help:"The model that was retrained, if it is not the base one."`
	Table   []string `placeholder:"NAME=FORMAT:DIMENSION" help:"Add a table, or give one another shape, as in items=fp16:64 or tower=fp32:dense."`
	Without []string `placeholder:"TABLE" help:"Leave out a table of the live release."`
	// Share keeps the live release fresher while this one loads. There is no limit by default, because pacing
	// already keeps the bound. Set it when freshness matters more than the load's time. See journal/releases.md.
	Share string `placeholder:"PERCENT" help:"The most of a link that loading may take, such as 10%. By default, all that can be spared."`
	Force bool   `help:"Go on even if a release as large as the live one would not fit in memory, or in origin.capacity."`
}

func (c *releaseCreateCommand) Run(ctx context.Context) error {
	share, err := parseShare(c.Share)
	if err != nil {
		return err
	}
	request := &freshetv1.CreateReleaseRequest{Name: c.Name, Model: c.Model, Without: c.Without, Share: share, Force: c.Force}
	for _, text := range c.Table {
		table, err := parseTableShape(text)
		if err != nil {
			return fmt.Errorf("--table %s: %w", text, err)
		}
		request.Tables = append(request.Tables, table)
	}
	return c.withOrigin(ctx, func(ctx context.Context, origin *client.Origin) error {
		created, err := origin.CreateRelease(ctx, request)
		if err != nil {
			return err
		}
		fmt.Printf("Release %s has the tables %s.\n", c.Name, strings.Join(created.Tables, ", "))
		room := "No node can tell how much memory it has."
		if created.RoomBytes != nil {
			room = fmt.Sprintf("The nodes have memory for %s.", humanize.Bytes(created.GetRoomBytes()))
		}
		fmt.Printf("With as many rows as the live release it takes %s. %s\n", humanize.Bytes(created.ExpectedBytes), room)
		fmt.Printf("Fill it with `freshet import --release %s` or a trainer, and then run `freshet release complete %[1]s`.\n", c.Name)
		return nil
	})
}

// parseShare reads "10%" or "0.1". No text is zero.
func parseShare(text string) (float64, error) {
	if text == "" {
		return 0, nil
	}
	share, err := config.ParseLinkShare(text)
	if err != nil {
		return 0, fmt.Errorf("--share: %w", err)
	}
	return share, nil
}

func parseTableShape(text string) (*freshetv1.Table, error) {
	name, shape, _ := strings.Cut(text, "=")
	formatText, dimensionText, found := strings.Cut(strings.ToLower(shape), ":")
	if !found {
		return nil, fmt.Errorf("give a name, a format and a dimension, as in %s=fp16:64 or %[1]s=fp32:dense", name)
	}
	format, err := client.ParseFormat(strings.TrimSpace(formatText))
	if err != nil {
		return nil, err
	}
	table := &freshetv1.Table{Name: strings.TrimSpace(name), Format: freshetv1.Format(format)}
	dimensionText = strings.TrimSpace(dimensionText)
	if dimensionText == "dense" {
		return table, nil
	}
	dimension, err := strconv.ParseUint(dimensionText, 10, 16)
	if err != nil || dimension == 0 {
		return nil, fmt.Errorf("%q is no dimension: give a number from 1 to 65535, or dense", dimensionText)
	}
	table.Dimension = uint32(dimension)
	return table, nil
}

type releaseListCommand struct{ originFlags }

func (c *releaseListCommand) Run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	state, err := client.Status(ctx, c.Origin, c.dialOption)
	if err != nil {
		return err
	}
	if len(state.Releases) == 0 {
		fmt.Println("The only release is base, which has the configuration's tables. It is live in every region.")
	}
	status.PrintReleases(os.Stdout, state)
	return nil
}

type releaseCompleteCommand struct {
	releaseFlags
	Force bool `help:"Go on even if one of its tables has no rows, or an import into it has not finished."`
}

func (c *releaseCompleteCommand) Run(ctx context.Context) error {
	return c.withOrigin(ctx, func(ctx context.Context, origin *client.Origin) error {
		if err := origin.CompleteRelease(ctx, &freshetv1.CompleteReleaseRequest{Name: c.Name, Force: c.Force}); err != nil {
			return err
		}
		fmt.Printf("Release %s is complete. A region is ready for it once the last rows have crossed.\n", c.Name)
		return nil
	})
}

type releasePromoteCommand struct {
	releaseFlags
	Region    []string `placeholder:"NAME" help:"Only in this region."`
	WhenReady bool     `help:"Have each region that is not ready switch by itself once it is."`
	Force     bool     `help:"Go on even if the release has no rows, or a region has rankers that name no release. Their lookups then fail."`
}

func (c *releasePromoteCommand) Run(ctx context.Context) error {
	return c.withOrigin(ctx, func(ctx context.Context, origin *client.Origin) error {
		promoted, err := origin.PromoteRelease(ctx, &freshetv1.PromoteReleaseRequest{Name: c.Name, Regions: c.Region, WhenReady: c.WhenReady, Force: c.Force})
		if err != nil {
			return err
		}
		if len(promoted.LiveIn) > 0 {
			fmt.Printf("Release %s is live in %s.\n", c.Name, strings.Join(promoted.LiveIn, ", "))
		}
		if len(promoted.Waiting) > 0 {
			fmt.Printf("Release %s becomes live in %s once it is ready there.\n", c.Name, strings.Join(promoted.Waiting, ", "))
		}
		return nil
	})
}

type releaseAbortCommand struct{ releaseFlags }

func (c *releaseAbortCommand) Run(ctx context.Context) error {
	return c.retire(ctx, &freshetv1.RetireReleaseRequest{Name: c.Name, OnlyIfLoading: true})
}

type releaseRetireCommand struct {
	releaseFlags
	Force bool `help:"Go on even if rankers are reading it, or a region is not reporting. Their lookups then fail."`
}

func (c *releaseRetireCommand) Run(ctx context.Context) error {
	return c.retire(ctx, &freshetv1.RetireReleaseRequest{Name: c.Name, Force: c.Force})
}

func (f *releaseFlags) retire(ctx context.Context, request *freshetv1.RetireReleaseRequest) error {
	return f.withOrigin(ctx, func(ctx context.Context, origin *client.Origin) error {
		if err := origin.RetireRelease(ctx, request); err != nil {
			return err
		}
		fmt.Printf("Release %s is gone. Each region frees its memory as soon as it hears from the origin.\n", f.Name)
		return nil
	})
}
