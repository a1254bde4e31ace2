package status

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/types/known/durationpb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/node/config"
)

// Print writes a cluster's status as tables for people.
func Print(w io.Writer, s *freshetv1.StatusResponse) {
	fmt.Fprintf(w, "Cluster %s: staleness target %s, bound %s\n", s.Cluster, Age(s.Target), boundText(s.Bound))
	printTable(w, "REGION\tRELAYS UP\tHOSTS READY\tFRONTIER AGE\tOUTLASTS A CUT OF\tROWS\tBACKLOG\tCATCH-UP", s.Regions, func(r *freshetv1.RegionStatus) string {
		return fmt.Sprintf("%s\t%d/%d\t%d/%d\t%s\t%s\t%s\t%s\t%s", r.Name, r.RelaysUp, r.Relays, r.HostsReady, r.Hosts,
			Age(r.FrontierAge), outlasts(r, s.Bound.AsDuration()), humanize.Comma(int64(r.Rows)), humanize.Comma(int64(r.BacklogRows)), catchUpText(r.CatchUp))
	})
	PrintModels(w, s.Models)
	links := s.Links
	if s.Egress != nil {
		links = append(slices.Clip(links), s.Egress)
	}
	printTable(w, "LINK\tBUDGET\tIN USE", links, func(l *freshetv1.LinkStatus) string {
		return fmt.Sprintf("%s -> %s\t%s\t%.0f%%", l.From, cmp.Or(l.To, "(egress)"), budgetText(l), 100*l.UsedBitsPerSecond/l.BudgetBitsPerSecond)
	})
	printActivity(w, s.Activity)
	PrintTables(w, s.Tables)
	PrintReleases(w, s)
	printWriters(w, s.Writers)
	printTable(w, "ORIGIN NODE\tADDRESS\tSTATE\tLEADS GROUPS", s.Origins, func(o *freshetv1.OriginStatus) string {
		state := "down"
		if len(o.CutOffFrom) > 0 {
			state = "cut off"
		} else if isSick(s, o.Name) {
			state = "sick"
		} else if o.Up {
			state = "up"
		}
		return fmt.Sprintf("%s\t%s\t%s\t%s", o.Name, o.Address, state, groupsLed(s.Groups, o.Name))
	})
	printSoftware(w, s.Software)
	if len(s.Warnings) == 0 {
		fmt.Fprintln(w, "\nAll is well.")
	}
	PrintWarnings(w, s.Warnings)
}

// PrintWarnings writes what is wrong, a line for each thing.
func PrintWarnings(w io.Writer, warnings []*freshetv1.Warning) {
	if len(warnings) > 0 {
		fmt.Fprintln(w)
	}
	for _, warning := range warnings {
		fmt.Fprintf(w, "%s %s: %s\n", strings.TrimPrefix(warning.Severity.String(), "SEVERITY_"), subjectText(warning), warning.Text)
	}
}

// Age writes a duration as precisely as people care about it, or "unknown" if there is none.
func Age(age *durationpb.Duration) string {
	if age == nil {
		return "unknown"
	}
	return roughly(age.AsDuration())
}

func boundText(bound *durationpb.Duration) string {
	if bound.AsDuration() == 0 {
		return "off"
	}
	return Age(bound)
}

func roughly(duration time.Duration) string {
	if duration < 10*time.Second {
		return fmt.Sprintf("%.1fs", duration.Seconds())
	}
	return strings.Replace(duration.Round(time.Second).String(), "m0s", "m", 1)
}

func printTable[T any](w io.Writer, header string, rows []T, line func(T) string) {
	columns := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer columns.Flush()
	fmt.Fprintf(columns, "\n%s\n", header)
	for _, row := range rows {
		fmt.Fprintln(columns, line(row))
	}
}

func budgetText(link *freshetv1.LinkStatus) string {
	if len(link.UnconfirmedBy) > 0 {
		return config.Rate(link.BudgetBitsPerSecond).String() + " (unconfirmed)"
	}
	return config.Rate(link.BudgetBitsPerSecond).String()
}

// outlasts says for how long a region would go on serving if it were cut off now: until its frontier reaches the bound.
func outlasts(region *freshetv1.RegionStatus, bound time.Duration) string {
	switch {
	case bound == 0:
		return "any length"
	case region.FrontierAge == nil:
		return "unknown"
	}
	return roughly(max(0, bound-region.FrontierAge.AsDuration()))
}

func catchUpText(catchUp *freshetv1.CatchUp) string {
	switch {
	case catchUp == nil:
		return "-"
	case catchUp.Remaining == nil:
		return fmt.Sprintf("%.0f%%, not gaining", 100*catchUp.Progress)
	default:
		return fmt.Sprintf("%.0f%%, about %s to go", 100*catchUp.Progress, Age(catchUp.Remaining))
	}
}

func groupsLed(groups []*freshetv1.GroupStatus, node string) string {
	var led []string
	for _, group := range groups {
		if group.Leader == node {
			led = append(led, fmt.Sprint(group.Group))
		}
	}
	if len(led) == 0 {
		return "-"
	}
	return strings.Join(led, " ")
}
