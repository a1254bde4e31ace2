package origin

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// A group whose members have all restarted may be on a backup, and goes on only once some member has checked it against the regions.
// How much that takes depends on what the member's own folder shows:
//
//   - One that is a copy, or was empty, gives no reason to believe in the log. Every relay must speak, and none against it. Or the operator overrides.
//   - Any other has most likely been through a restart or a loss of power, which no region that is cut off may prolong. One relay that
//     bears the log out will do, or all the relays of any one region. An only region is not waited for.

// markOriginalEvery is the age from which a backup shows even if it is written over the files that it was made from.
const markOriginalEvery = time.Minute

// checking is how far the groups have got with that.
type checking struct {
	// copied says that the folder is a copy, or has been empty, and has not been checked since.
	copied bool
	// checked has group.Node.Checked for each group, and overridden says that this node has overridden it since the start.
	checked, overridden []atomic.Bool
	// noRegionWhole says that every region has a relay which is not connected, or has made no claim. unheard names all such relays.
	noRegionWhole atomic.Bool
	unheard       atomic.Pointer[[]string]
}

func (c *checking) needsEveryRelay(number int) bool {
	return c.copied && !c.overridden[number].Load()
}

func (o *origin) checkChecked(number int) error {
	switch {
	case o.checking.checked[number].Load():
		return nil
	case o.checking.needsEveryRelay(number):
		return status.Errorf(codes.Unavailable, "group %d: %s has started on a copied or empty folder, and only the relays can show that nothing is lost: "+
			"start and connect them all, or see `freshet status`", number, o.self.Name)
	}
	return status.Errorf(codes.Unavailable, "group %d: all its members have restarted, and only a region can show that they are not on a backup: "+
		"connect any relay that was up when they stopped, or all the relays of any one region", number)
}

// checkAgainstRegions reports true once every group is checked.
func (o *origin) checkAgainstRegions(ctx context.Context) bool {
	c := &o.checking
	// Since when some region, and every region, has been heard whole.
	var someAt, everyAt time.Duration
	since := func(at time.Duration, holds bool) time.Duration {
		if !holds {
			return 0
		} else if at == 0 {
			return clock.Now()
		}
		return at
	}
	for now := range clock.Ticks(ctx, group.TickEvery) {
		regions := o.watcher.Current().Regions
		unheard, someWhole := unheardRelays(regions, o.replica.Testifiers())
		someAt, everyAt = since(someAt, someWhole), since(everyAt, unheard == nil)
		c.noRegionWhole.Store(!someWhole)
		c.unheard.Store(&unheard)
		all := true
		o.groups.do(func(node *group.Node, _ time.Duration) {
			for number, l := range o.ledgers {
				refusals, waived := l.Refusals(), len(regions) < 2 && !c.needsEveryRelay(number)
				var passed bool
				if c.needsEveryRelay(number) {
					passed = everyAt != 0 && refusals.ReviewedAfter(everyAt) && !refusals.Contradicted()
				} else {
					passed = someAt != 0 && refusals.ReviewedAfter(someAt) || refusals.Borne(o.replica.Testimonies(number))
				}
				if waived || passed && refusals.Halted(now) == nil {
					node.SetChecked(number)
				}
				c.checked[number].Store(waived || node.Checked(number))
				all = all && node.Checked(number)
			}
		})
		if all {
			return true
		}
	}
	return false
}

func unheardRelays(regions []config.Region, heard map[string]bool) (unheard []string, someRegionWhole bool) {
	for _, region := range regions {
		missing := slices.DeleteFunc(slices.Clone(region.Relays.Names()), func(relay string) bool { return heard[relay] })
		unheard, someRegionWhole = append(unheard, missing...), someRegionWhole || len(missing) == 0
	}
	return unheard, someRegionWhole
}

// checkAndMark takes the folder for the original once the groups are checked. Until then, a copy stays one through any restart.
func (o *origin) checkAndMark(ctx context.Context, folder disk.FS) {
	for going := o.checkAgainstRegions(ctx); going; going = clock.Sleep(ctx, markOriginalEvery) {
		if err := disk.MarkOriginal(folder); err != nil {
			o.log.Warn("cannot mark the data folder as the one in use", "error", err)
		}
	}
}

// heldUp reports whether a group is unchecked for longer than any start takes.
func (o *origin) heldUp(number int) bool {
	return !o.checking.checked[number].Load() && clock.Now() >= time.Duration(o.hearingUntil.Load())
}

// awaitsRegion reports whether a group is held up, and no region has all its relays.
func (o *origin) awaitsRegion(number int) bool {
	return o.heldUp(number) && o.checking.noRegionWhole.Load() && !o.checking.needsEveryRelay(number)
}

// awaitedRelays names the relays that hold up a group which needs them all.
func (o *origin) awaitedRelays(number int) []string {
	unheard, refusals := o.checking.unheard.Load(), o.ledgers[number].Refusals()
	switch {
	case unheard == nil || !o.heldUp(number) || !o.checking.needsEveryRelay(number):
		return nil
	case *unheard == nil && len(refusals.Ahead(clock.Now())) == 0:
		return refusals.Suspects() // nothing else would name them
	}
	return *unheard
}
