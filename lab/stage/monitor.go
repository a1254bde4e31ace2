package stage

import (
	"context"
	"fmt"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/lab/process"
	"github.com/larkfeed/freshet/lab/report"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/tally"
)

// These are real times.
const (
	snapshotEvery = 500 * time.Millisecond
	progressEvery = 10 * time.Second
)

// snapshot is what the servers used at some model time, and what the system said of itself.
type snapshot struct {
	at     time.Duration
	usage  map[scenario.Role][]process.Usage
	labCPU time.Duration             // of the lab itself, with Freshet's clients in it
	status *freshetv1.StatusResponse // nil if there was no answer
}

func (s snapshot) total(role scenario.Role) (sum process.Usage) {
	for _, usage := range s.usage[role] {
		sum.CPU += usage.CPU
		sum.Resident += usage.Resident
		sum.Written += usage.Written
	}
	return sum
}

// largest returns the most memory that one server of a role had.
func (s snapshot) largest(role scenario.Role) (resident int64) {
	for _, usage := range s.usage[role] {
		resident = max(resident, usage.Resident)
	}
	return resident
}

func (s *stage) monitor(ctx context.Context) {
	for shown := time.Now(); ctx.Err() == nil; sleep(ctx, snapshotEvery) {
		latest := snapshot{usage: map[scenario.Role][]process.Usage{}}
		if s.cluster != nil {
			latest.status, _ = s.cluster.Status(ctx) // faults make it fail, and the charts show the gap
			s.resumeIfAsked(ctx, latest.status)
			s.watchSends(ctx)
			s.watchRawFeeds(ctx)
		}
		latest.at = s.now()
		latest.labCPU = process.OwnCPU()
		for role, servers := range s.servers {
			for _, server := range servers {
				latest.usage[role] = append(latest.usage[role], server.Usage())
			}
		}
		s.snapshots = append(s.snapshots, latest)
		if time.Since(shown) >= progressEvery && latest.at < s.Length() {
			var line string
			s.traffic.Peek(func(result *tally.Result) { line = s.progress(latest, result) })
			s.say("%s", line)
			shown = time.Now()
		}
	}
}

func (s *stage) progress(latest snapshot, result *tally.Result) string {
	recent := result.Numbers(max(latest.at-s.Model(progressEvery), 0), tally.Forever)
	var ready int
	for _, host := range result.Readiness {
		if host.ReadyAt(latest.at) {
			ready++
		}
	}
	line := fmt.Sprintf("%9s  staleness %5.1f s, worst %3.0f s, total error %5.1fe-6   %d of %d hosts ready",
		report.Clock(latest.at.Seconds()), recent.MeanStaleness, recent.WorstStaleness, 1e6*recent.TotalError, ready, len(result.Readiness))
	if latest.status != nil {
		var backlog uint64
		for _, region := range latest.status.Regions {
			backlog = max(backlog, region.BacklogRows)
		}
		line += fmt.Sprintf("   backlog %d rows", backlog)
	}
	if s.rawFeeds.count > 0 {
		line += fmt.Sprintf("   %d raw feeds", s.rawFeeds.count)
	}
	if result.TrainerLag > tally.MostLag {
		line += fmt.Sprintf("   THE TRAINER FELL %v BEHIND, so this run is void", result.TrainerLag.Round(time.Second))
	}
	if count := result.ViolationCount(); count > 0 {
		line += fmt.Sprintf("   %d VIOLATIONS, the first: %s", count, result.Violations[0])
	}
	return line
}
