package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
)

// rollbackCallTimeout is how long the command waits for every group to have a leader.
const rollbackCallTimeout = time.Minute

// historyFlags are shared by the commands that read the origin's history.
type historyFlags struct {
	// TrustOneCopy is off by default because that copy may have a wrong row. Turn it on if no second node can be brought back.
	// See journal/bugs/165-rollback-spreads-a-wrong-row.md.
	TrustOneCopy bool `help:"Use history that only one origin node has, and that no other can confirm."`
	// TrustClocks is off by default because a clock that was wrong would restore another minute. Turn it on if the origin's clocks are known
	// to have been right, as after an ordinary loss of power. See journal/bugs/164-rollback-after-a-wrong-clock.md.
	TrustClocks bool `help:"Allow a time from before all origin machines rebooted together. This confirms that their clocks were right then."`
}

type rollbackCommand struct {
	originFlags
	historyFlags
	To            pastTime `required:"" xor:"what" placeholder:"TIME" help:"How long ago, such as 5m, or a time, such as 14:05 or 2027-01-08T14:05:00Z."`
	ResumeWriters bool     `required:"" xor:"what" help:"Let trainers that start from now on publish again."`
	Release       string   `placeholder:"NAME" help:"The release to roll back, if not the live one."`
	DryRun        bool     `help:"Only count the rows, and estimate each region's time."`
	Force         bool     `help:"With --to, go back even to when the release had no rows, or was still being filled. With --resume-writers, give up a rollback that is still running."`
}

func (*rollbackCommand) Help() string {
	return "It stops all of the release's writers, and then gives every row the value that it had at that time, rounded down to a minute. " +
		"The origin goes on by itself if the command is interrupted. The writers stay stopped until you give --resume-writers."
}

// pastTime is a restore point on the command line.
type pastTime struct{ point *freshetv1.RestorePoint }

func (p *pastTime) UnmarshalText(text []byte) (err error) {
	p.point, err = parsePastTime(string(text), time.Now())
	return err
}

// parsePastTime takes a time with no zone to be in that of now, and one with no date to be the latest such.
func parsePastTime(text string, now time.Time) (*freshetv1.RestorePoint, error) {
	text = strings.TrimSpace(text)
	if ago, err := time.ParseDuration(strings.TrimSuffix(text, " ago")); err == nil {
		return &freshetv1.RestorePoint{When: &freshetv1.RestorePoint_Ago{Ago: durationpb.New(ago.Abs())}}, nil
	}
	clock := strings.Replace(strings.Replace(strings.ToUpper(text), " UTC", "Z", 1), " ", "T", 1)
	for _, layout := range []string{"15:04", "15:04:05", "15:04Z07:00", "15:04:05Z07:00"} {
		at, err := time.ParseInLocation("2006-01-02T"+layout, clock, now.Location())
		for days := 1; days >= -2 && !strings.Contains(clock, "T"); days-- {
			at, err = time.ParseInLocation("2006-01-02T"+layout, now.AddDate(0, 0, days).Format("2006-01-02T")+clock, now.Location())
			if !at.After(now) {
				break
			}
		}
		if err == nil {
			return &freshetv1.RestorePoint{When: &freshetv1.RestorePoint_Time{Time: timestamppb.New(at)}}, nil
		}
	}
	return nil, fmt.Errorf("%q is not a time: write it like 5m, 14:05 or 2027-01-08T14:05:00Z", text)
}

func (c *rollbackCommand) Run(ctx context.Context) error {
	if c.ResumeWriters && c.DryRun {
		return errors.New("--dry-run goes only with --to")
	}
	origin, err := c.dialOrigin(ctx)
	if err != nil {
		return err
	}
	defer origin.Close()
	switch {
	case c.ResumeWriters:
		return c.resumeWriters(ctx, origin)
	case c.DryRun:
		return c.plan(ctx, origin)
	}
	return c.rollBack(ctx, origin)
}

func (c *rollbackCommand) plan(ctx context.Context, origin *client.Origin) error {
	plan, err := origin.PlanRollback(ctx, &freshetv1.PlanRollbackRequest{Release: c.Release, To: c.To.point, TrustOneCopy: c.TrustOneCopy, TrustClocks: c.TrustClocks})
	if err != nil {
		return err
	}
	fmt.Printf("Release %s would go back to %s.\n\n", plan.Release, formatTimestamp(plan.To))
	columns := newColumns()
	fmt.Fprintln(columns, "TABLE\tRESTORED\tDELETED\tSIZE")
	for _, name := range slices.Sorted(maps.Keys(plan.Tables)) {
		counts := plan.Tables[name]
		fmt.Fprintf(columns, "%s\t%d\t%d\t%s\n", name, counts.Restored, counts.Deleted, humanize.Bytes(counts.Bytes))
	}
	fmt.Fprintln(columns, "\nREGION\tTAKES ABOUT")
	for _, name := range slices.Sorted(maps.Keys(plan.Regions)) {
		fmt.Fprintf(columns, "%s\t%s\n", name, plan.Regions[name].AsDuration().Truncate(time.Second)+time.Second)
	}
	if plan.NeedsForce != "" && !c.Force {
		fmt.Fprintf(columns, "\nWithout --force, the rollback would be refused: %s.\n", strings.TrimSuffix(plan.NeedsForce, "."))
	}
	fmt.Fprintln(columns, "\nThis was a dry run: nothing was changed.")
	return columns.Flush()
}

func (c *rollbackCommand) rollBack(ctx context.Context, origin *client.Origin) error {
	limited, cancel := context.WithTimeout(ctx, rollbackCallTimeout)
	defer cancel()
	begun, err := origin.BeginRollback(limited, &freshetv1.BeginRollbackRequest{Release: c.Release, To: c.To.point, Force: c.Force, TrustOneCopy: c.TrustOneCopy, TrustClocks: c.TrustClocks})
	switch status.Code(err) {
	case codes.OK:
	case codes.FailedPrecondition, codes.NotFound, codes.PermissionDenied:
		return fmt.Errorf("nothing was changed: %w", err)
	default:
		return fmt.Errorf("the rollback may not have begun, which `freshet status` shows: %w", err)
	}
	fmt.Printf("Rolling release %s back to %s.\n", begun.Release, formatTimestamp(begun.To))
	pause, shown := time.Second, time.Now()
	done, err := origin.AwaitRollback(ctx, begun, func(latest *freshetv1.Rollback) {
		if time.Since(shown) >= pause {
			fmt.Fprintln(os.Stderr, describeRollback(latest))
			pause = min(pause+pause/8, 30*time.Second)
			shown = time.Now()
		}
	})
	if ctx.Err() != nil {
		return errors.New("the origin goes on with the rollback: run the same command again to follow it")
	}
	if err != nil {
		return err
	}
	fmt.Printf("Restored %s rows and deleted %s. Each region gets them as fast as its link allows.\n",
		humanize.Comma(int64(done.Done.GetRestored())), humanize.Comma(int64(done.Done.GetDeleted())))
	fmt.Println("The release's writers are stopped. Run `freshet rollback --resume-writers`, and then start the trainer from a good checkpoint.")
	return nil
}

func describeRollback(r *freshetv1.Rollback) string {
	text := "stopping the writers, and checking the history"
	if r.Phase == freshetv1.RollbackPhase_ROLLBACK_PHASE_RESTORING {
		rows := func(c *freshetv1.RollbackCounts) string {
			return humanize.Comma(int64(c.GetRestored() + c.GetDeleted()))
		}
		text = fmt.Sprintf("restoring: %s of %s rows", rows(r.Done), rows(r.Total))
	}
	if r.Trouble != "" {
		return text + ", held up: " + r.Trouble
	}
	if r.PacedBy != "" {
		return text + ", paced by " + r.PacedBy
	}
	return text
}

func (c *rollbackCommand) resumeWriters(ctx context.Context, origin *client.Origin) error {
	ctx, cancel := context.WithTimeout(ctx, rollbackCallTimeout)
	defer cancel()
	resumed, err := origin.ResumeWriters(ctx, &freshetv1.ResumeWritersRequest{Release: c.Release, Force: c.Force})
	switch {
	case err != nil:
		return err
	case resumed.WereStopped:
		fmt.Printf("Release %s takes rows again, from trainers that start from now on.\n", resumed.Release)
	default:
		fmt.Printf("The writers of release %s are not stopped.\n", resumed.Release)
	}
	return nil
}

func formatTimestamp(t *timestamppb.Timestamp) string { return t.AsTime().Format(time.RFC3339) }
