package origin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/row"
)

// promoteEvery is how often the leader of group 0 looks whether a region is ready for its next release.
const promoteEvery = 500 * time.Millisecond

// PromoteRelease is part of the ReleaseService.
func (s *releaseService) PromoteRelease(ctx context.Context, request *freshetv1.PromoteReleaseRequest) (*freshetv1.PromoteReleaseResponse, error) {
	state, err := s.settledStatus(ctx, request.Name)
	if err != nil {
		return nil, asStatus(err)
	}
	isEmptyBeside := s.findEmptiness(ctx, request.Name)
	recorded, err := s.record(ctx, func(known *catalog.Catalog, edit catalog.Edit) error {
		regions := request.Regions
		if len(regions) == 0 {
			regions = s.regions(known, request.Name)
			edit.ChooseForAll(known.ModelOfRelease(request.Name))
		}
		for _, region := range regions {
			refused := edit.Promote(request.Name, region, s.isReady(state, known, request.Name, region), request.WhenReady)
			edit.ForceNext(request.Name, region, request.Force)
			live := known.SwitchOf(known.ModelOfRelease(request.Name), region).Live
			if live == request.Name && refused == nil {
				continue
			}
			if err := cmp.Or(s.checkNotRolledBackInPart(request.Name), refused); err != nil {
				return err
			}
			if isEmptyBeside(live) && !request.Force {
				return fmt.Errorf("release %s has no rows, so rankers in %s would find none: fill it first, or add --force if it is meant to be empty", request.Name, region)
			}
			if regionOf(state, live, region).GetReadUnnamed() && !request.Force {
				return fmt.Errorf("rankers in %s have made lookups that name no release in the last ten seconds, or at a host that was lost in the last ten minutes, "+
					"and cannot follow a switch: upgrade their library, or have them ask for TABLE@RELEASE, or add --force to fail their lookups", region)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	response := &freshetv1.PromoteReleaseResponse{}
	for _, region := range s.regions(recorded, request.Name) {
		present := recorded.SwitchOf(recorded.ModelOfRelease(request.Name), region)
		if present.Live == request.Name {
			response.LiveIn = append(response.LiveIn, region)
		} else if present.Next == request.Name {
			response.Waiting = append(response.Waiting, region)
		}
	}
	return response, nil
}

// findEmptiness returns a test of whether a release is surely empty, while another has rows. Only a model's first release can be
// so unasked: it is complete from the start, also in a cluster that was restored from one which had retired it.
func (s *releaseService) findEmptiness(ctx context.Context, release string) func(other string) bool {
	known := s.origin.replica.Catalog()
	hasAny := func(held []row.Table, release string) bool {
		tables := slices.Sorted(maps.Values(known.TablesOf(release)))
		return slices.ContainsFunc(held, func(table row.Table) bool {
			_, found := slices.BinarySearch(tables, table)
			return found
		})
	}
	if held, _ := s.origin.replica.TablesHeld(); !known.HasReleases() || !known.IsFirstRelease(release) || hasAny(held, release) {
		return func(string) bool { return false }
	}
	poll, complete := s.origin.poll(ctx, s.others, true)
	isEmpty := len(complete) == s.origin.shape.Partitions && !hasAny(poll.Held, release)
	return func(other string) bool { return isEmpty && hasAny(poll.Held, other) }
}

// regions lists those of this node's file, and any other that serves a release's model: the file may be stale.
func (s *releaseService) regions(known *catalog.Catalog, release string) []string {
	regions := s.origin.watcher.Current().RegionNames()
	for _, region := range known.Regions() {
		if !slices.Contains(regions, region) && known.CheckChosen(region, known.ModelOfRelease(release)) == nil {
			regions = append(regions, region)
		}
	}
	return regions
}

// promoteWhenReady makes the switches that were recorded for later, until ctx ends.
func (s *releaseService) promoteWhenReady(ctx context.Context) {
	for range clock.Ticks(ctx, promoteEvery) {
		if !s.origin.leads(0) {
			continue
		}
		s.observeSettling(ctx, s.origin.replica.Catalog())
		if !s.origin.replica.Catalog().AwaitsRegion() {
			continue
		}
		state, err := s.monitor.Status(ctx, nil)
		if err != nil {
			continue
		}
		attempt, cancel := context.WithTimeout(ctx, recordTimeout)
		_, _ = s.record(attempt, func(known *catalog.Catalog, edit catalog.Edit) error { // the next tick tries again
			edit.SwitchWhereReady(func(release, region string) bool {
				// The command could not see the lookups of a region that was silent, nor those that have begun since.
				own := known.SwitchOf(known.ModelOfRelease(release), region)
				failsLookups := regionOf(state, own.Live, region).GetReadUnnamed() && own.Forced != release
				return !failsLookups && s.isReady(state, known, release, region) && s.checkNotRolledBackInPart(release) == nil
			})
			return nil
		})
		cancel()
	}
}

func regionsOf(state *freshetv1.StatusResponse, release string) []*freshetv1.RegionRelease {
	for _, listed := range state.Releases {
		if listed.Name == release {
			return listed.Regions
		}
	}
	return nil
}

// regionOf returns nil if the status lacks the release or the region.
func regionOf(state *freshetv1.StatusResponse, release, region string) *freshetv1.RegionRelease {
	for _, there := range regionsOf(state, release) {
		if there.Region == region {
			return there
		}
	}
	return nil
}

// isReady goes by the given catalog, which may be newer than that of the status.
func (s *releaseService) isReady(state *freshetv1.StatusResponse, known *catalog.Catalog, release, region string) bool {
	there := regionOf(state, release, region)
	return there.GetReady() && there.Revision >= known.Releases[release].Changed && s.hasSettled(known, release)
}

// settling is a catalog.Settling that goroutines can share.
type settling struct {
	sync.Mutex
	catalog.Settling
}

// observeSettling starts the wait of each release whose latest record every group has logged.
// Only from then on does every mark bring that record to the hosts.
func (s *releaseService) observeSettling(ctx context.Context, known *catalog.Catalog) {
	s.settling.Lock()
	unobserved := s.settling.Unobserved(known)
	s.settling.Unlock()
	if len(unobserved) == 0 {
		return
	}
	poll, _ := s.origin.poll(ctx, s.others, false)
	s.settling.Lock()
	defer s.settling.Unlock()
	for _, name := range unobserved {
		if poll.Evidence.AllLogged(known.Releases[name].Changed) {
			s.settling.Observe(clock.Now(), known, name)
		}
	}
}

func (s *releaseService) hasSettled(known *catalog.Catalog, release string) bool {
	s.settling.Lock()
	defer s.settling.Unlock()
	return s.settling.HasSettled(clock.Now(), known, release)
}

// settledStatus returns the cluster's status. It first waits while nothing but time keeps some region from switching to a release.
func (s *releaseService) settledStatus(ctx context.Context, release string) (*freshetv1.StatusResponse, error) {
	isOnlyWaiting := func(there *freshetv1.RegionRelease) bool { return there.Ready && !there.Live }
	for {
		hasSettled := s.hasSettled(s.origin.replica.Catalog(), release)
		state, err := s.monitor.Status(ctx, nil)
		if err != nil || hasSettled || !s.origin.leads(0) || !slices.ContainsFunc(regionsOf(state, release), isOnlyWaiting) {
			return state, err
		}
		if !clock.Sleep(ctx, promoteEvery) {
			return nil, ctx.Err()
		}
	}
}
