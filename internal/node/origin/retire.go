package origin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/catalog"
)

// reportsTimeout is how long a command waits for a catalog to reach the hosts, and for their next reports to come back.
const reportsTimeout = 20 * time.Second

// RetireRelease is part of the ReleaseService.
func (s *releaseService) RetireRelease(ctx context.Context, request *freshetv1.RetireReleaseRequest) (*freshetv1.RetireReleaseResponse, error) {
	// A report may be seconds old. One that has a revision made now covers every lookup from before this call.
	var asked *catalog.Catalog
	var state *freshetv1.StatusResponse
	var unheard map[string]string
	for {
		mustAsk := false
		recorded, err := s.record(ctx, func(known *catalog.Catalog, edit catalog.Edit) error {
			release, _ := known.Release(request.Name)
			mustAsk = false
			switch {
			case request.Dropped:
				return edit.Dropped(request.Name)
			case s.origin.ledgers[0].Rollbacks()[request.Name].Phase.Running() && !release.State.Ended() && !request.Force:
				return fmt.Errorf("release %s is being rolled back: wait for that, or end it with `freshet rollback --release %[1]s --resume-writers --force`", request.Name)
			case request.OnlyIfLoading:
				return edit.Abort(request.Name)
			case release.State != catalog.Complete || request.Force || known.IsLive(request.Name):
			case asked == nil:
				mustAsk = true
				edit.Touch()
				return nil
			default:
				if err := checkUnread(state, unheard, request.Name, s.regions(known, request.Name), asked.Revision); err != nil {
					return err
				}
			}
			return edit.Retire(request.Name)
		})
		if err != nil {
			return nil, err
		}
		if !mustAsk {
			return retired(recorded, request), nil
		}
		asked = recorded
		if state, err = s.statusSince(ctx, request.Name, asked.Revision); err != nil {
			return nil, asStatus(err)
		}
		unheard = s.monitor.Unheard(ctx) // after the status, so that it has every host that the status has left out
	}
}

// retired lists the tables to drop even if the release is Retired, since an origin on a backup may have its rows again.
func retired(recorded *catalog.Catalog, request *freshetv1.RetireReleaseRequest) *freshetv1.RetireReleaseResponse {
	response := &freshetv1.RetireReleaseResponse{}
	if !request.Dropped {
		for _, name := range fullNames(recorded, request.Name) {
			response.Tables = append(response.Tables, catalog.Explicit(name))
		}
	}
	return response
}

// statusSince returns the status once every region that reports has said how a release stands under a revision, or after reportsTimeout.
func (s *releaseService) statusSince(ctx context.Context, release string, revision uint64) (*freshetv1.StatusResponse, error) {
	isAwaited := func(there *freshetv1.RegionRelease) bool { return !there.Silent && there.Revision < revision }
	for deadline := clock.Now() + reportsTimeout; ; {
		state, err := s.monitor.Status(ctx, nil)
		if err != nil || clock.Now() > deadline || !slices.ContainsFunc(regionsOf(state, release), isAwaited) {
			return state, err
		}
		if !clock.Sleep(ctx, promoteEvery) {
			return nil, ctx.Err()
		}
	}
}

func checkUnread(state *freshetv1.StatusResponse, unheard map[string]string, release string, regions []string, revision uint64) error {
	for _, region := range regions {
		there := cmp.Or(regionOf(state, release, region), &freshetv1.RegionRelease{Region: region, Silent: true})
		if there.Read {
			return fmt.Errorf("rankers in %s have read release %s in the last ten seconds: move them to the live release, or add --force to fail their lookups", there.Region, release)
		}
		if there.Silent || there.Revision < revision {
			return fmt.Errorf("%s is not reporting, and its rankers may be reading release %s: wait for it, or add --force", there.Region, release)
		}
		if node := unheard[region]; node != "" {
			return fmt.Errorf("in %s, %s is not reporting, and its rankers may be reading release %s: "+
				"wait until it is back or a lost host has passed the bound, or add --force if it is dead", region, node, release)
		}
	}
	return nil
}
