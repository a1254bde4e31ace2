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
// So does one of which two have.
// How much that takes depends on what the folders show:
//
//   - If the member's own is a copy, or was empty, or both the others' may be, there is no reason to believe in the log. Every relay must speak, and none against it. Or the operator overrides.
//   - Any other group has most likely been through a restart or a loss of power, which no region that is cut off may prolong. One relay that
//     bears the log out will do, or all the relays of any one region. An only region is not waited for.

// markOriginalEvery is the age from which a backup shows even if it is written over the files that it was made from.
const markOriginalEvery = time.Minute

// checking is how far the groups have got with that.
type checking struct {
	// copied says that the folder is a copy, or has been empty, and has not been checked since.
	copied atomic.Bool
	// checked has group.Node.Checked for each group, and overridden says that this node has overridden it since the start.
	// onCopies says that some voter's folder is a copy, and that another's may be. seatless has group.Node.Seatless.
	checked, overridden, onCopies, seatless []atomic.Bool
	// noRegionWhole says that every region has a relay which is not connected, or has made no claim. unheard names all such relays.
	noRegionWhole atomic.Bool
	unheard       atomic.Pointer[[]string]
}

func (c *checking) needsEveryRelay(number int) bool {
	return (c.copied.Load() || c.onCopies[number].Load()) && !c.overridden[number].Load()
}

func (o *origin) setCopied(copied bool) {
	o.checking.copied.Store(copied)
	o.groups.do(func(node *group.Node, _ time.Duration) { node.SetCopied(copied) })
}

func (o *origin) checkChecked(number int) error {
	switch {
	case o.checking.checked[number].Load(), o.checking.seatless[number].Load(): // without a seat it can only name the leader
		return nil
	case o.checking.needsEveryRelay(number):
		return status.Errorf(codes.Unavailable, "group %d: %s or another member has started on a copied or empty folder, and only the relays can show that nothing is lost: "+
			"start and connect them all, or see `freshet status`", number, o.self.Name)
	}
	return status.Errorf(codes.Unavailable, "group %d: its members have restarted, and only a region can show that they are not on a backup: "+
		"connect any relay that was up when they stopped, or all the relays of any one region", number)
}

// checkAgainstRegions runs for the node's life, since it may be given a seat, and a group may cease to be checked.
// It closes settled once every group in which the node has a seat has been checked.
func (o *origin) checkAgainstRegions(ctx context.Context, settled chan<- struct{}) {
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
	// A node that has kept running has old connections, and the claims on those may be old too. It waits for newer ones.
	lapsedUntil := make([]time.Duration, len(o.ledgers))
	for now := range clock.Ticks(ctx, group.TickEvery) {
		regions := o.watcher.Current().Regions
		unheard, someWhole := unheardRelays(regions, o.replica.Testifiers())
		someAt, everyAt = since(someAt, someWhole), since(everyAt, unheard == nil)
		c.noRegionWhole.Store(!someWhole)
		c.unheard.Store(&unheard)
		all := true
		o.groups.do(func(node *group.Node, _ time.Duration) {
			for number, l := range o.ledgers {
				if c.checked[number].Load() && !node.Checked(number) {
					lapsedUntil[number] = now + hearRelaysWithin
					c.overridden[number].Store(false)
				}
				if !node.Checked(number) {
					originals, someCopy := node.Originals(now, number)
					c.onCopies[number].Store(someCopy && !originals)
					believed := !c.needsEveryRelay(number) && (originals || c.overridden[number].Load())
					refusals := l.Refusals()
					passed := everyAt != 0 && refusals.ReviewedAfter(everyAt) && !refusals.Contradicted() ||
						believed && (someAt != 0 && refusals.ReviewedAfter(someAt) || refusals.Borne(o.replica.Testimonies(number)))
					if believed && len(regions) < 2 || passed && now >= lapsedUntil[number] && refusals.Halted(now) == nil {
						node.SetChecked(number)
					}
				}
				c.checked[number].Store(node.Checked(number))
				c.seatless[number].Store(node.Seatless(number))
				all = all && (node.Checked(number) || node.Seatless(number))
			}
		})
		if all && settled != nil {
			o.setCopied(false)
			close(settled)
			settled = nil
		}
	}
}

func unheardRelays(regions []config.Region, heard map[string]bool) (unheard []string, someRegionWhole bool) {
	for _, region := range regions {
		missing := slices.DeleteFunc(slices.Clone(region.Relays.Names()), func(relay string) bool { return heard[relay] })
		unheard, someRegionWhole = append(unheard, missing...), someRegionWhole || len(missing) == 0
	}
	return unheard, someRegionWhole
}

// markOriginal takes the folder for the original once its groups are checked. Until then, a copy stays one through any restart.
func (o *origin) markOriginal(ctx context.Context, folder disk.FS, settled <-chan struct{}) {
	select {
	case <-ctx.Done():
		return
	case <-settled:
	}
	for going := true; going; going = clock.Sleep(ctx, markOriginalEvery) {
		if err := disk.MarkOriginal(folder); err != nil {
			o.log.Warn("cannot mark the data folder as the one in use", "error", err)
		}
	}
}

// heldUp reports whether a group is unchecked for longer than any start takes.
func (o *origin) heldUp(number int) bool {
	return !o.checking.checked[number].Load() && !o.checking.seatless[number].Load() && clock.Now() >= time.Duration(o.hearingUntil.Load())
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
