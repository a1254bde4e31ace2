package route

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/larkfeed/freshet/internal/model/partition"
)

const origin = "origin"

// mesh has regions r0, r1 and so on. budget gives each link's, with -1 for the origin.
func mesh(regions int, egress float64, budget func(from, to int) float64) Topology {
	t := Topology{Partitions: 24, Groups: 6, Target: 10 * time.Minute, Origin: origin, Nodes: 3, Egress: egress}
	for to := range regions {
		region := Region{Name: fmt.Sprint("r", to), Relays: 2, Inbound: map[string]float64{origin: budget(-1, to)}}
		for from := range regions {
			if b := budget(from, to); from != to && b > 0 {
				region.Inbound[fmt.Sprint("r", from)] = b
			}
		}
		t.Regions = append(t.Regions, region)
	}
	return t
}

func even(_, _ int) float64 { return 1e9 }

type hop struct{ from, to string }

// world plays every region's choices for every partition, with offers made as a relay makes them.
type world struct {
	*Plan
	now    time.Duration
	cut    map[hop]bool
	age    map[string]time.Duration
	copies []map[string]*importer // by partition, then region
	// mostCopies is the most regions that have taken one partition from the origin at once.
	mostCopies int
}

type importer struct {
	source, next string
	since        time.Duration
	hops         int // zero while nothing arrives
}

func newWorld(t Topology) *world {
	w := &world{Plan: NewPlan(t), cut: map[hop]bool{}, age: map[string]time.Duration{}}
	for range t.Partitions {
		importers := map[string]*importer{}
		for _, region := range t.Regions {
			importers[region.Name] = &importer{}
		}
		w.copies = append(w.copies, importers)
	}
	w.run()
	return w
}

func (w *world) run() {
	for end := w.now + 20*time.Second; w.now < end; w.now += 250 * time.Millisecond {
		for p, importers := range w.copies {
			views := map[string]View{} // all look before any moves
			for _, region := range w.topology.Regions {
				views[region.Name] = w.view(importers, region)
			}
			copies := 0
			for name, i := range importers {
				if i.follow(w.now, w.Choose(name, partition.ID(p), views[name]), views[name].Offers); i.hops == 1 && !w.cut[hop{origin, name}] {
					copies++
				}
			}
			w.mostCopies = max(w.mostCopies, copies)
		}
	}
}

func (w *world) view(importers map[string]*importer, region Region) View {
	view := View{Age: w.age[region.Name], PastBound: w.age[region.Name] > w.topology.Target*3/2, Source: importers[region.Name].source}
	for from := range region.Inbound {
		switch other := importers[from]; {
		case w.cut[hop{from, region.Name}]:
		case from == origin:
			view.Offers = append(view.Offers, Offer{Site: origin})
		case other.hops > 0 && other.hops < MaxHops:
			view.Offers = append(view.Offers, Offer{Site: from, Hops: other.hops, Age: w.age[from]})
		}
	}
	return view
}

func (i *importer) follow(now time.Duration, choice Choice, offers []Offer) {
	if choice.Site != i.next {
		i.next, i.since = choice.Site, now
	}
	if now-i.since >= choice.Wait {
		i.source = choice.Site
	}
	if at := slices.IndexFunc(offers, func(o Offer) bool { return o.Site == i.source }); at >= 0 {
		i.hops = offers[at].Hops + 1
	} else if i.source != origin {
		i.hops = 0
	}
}

func (w *world) sever(a, b string) { w.cut[hop{a, b}], w.cut[hop{b, a}] = true, true }

// carried counts the partitions on each link, of those that keep returns true for.
func (w *world) carried(keep func(partition.ID) bool) map[hop]int {
	counts := map[hop]int{}
	for p, importers := range w.copies {
		for name, i := range importers {
			if i.hops > 0 && keep(partition.ID(p)) {
				counts[hop{i.source, name}]++
			}
		}
	}
	return counts
}

func all(partition.ID) bool { return true }

func (w *world) expect(t *testing.T, what string, keep func(partition.ID) bool, want func(hop) int) {
	t.Helper()
	got := w.carried(keep)
	for _, region := range w.topology.Regions {
		for from := range region.Inbound {
			if link := (hop{from, region.Name}); want(link) >= 0 && got[link] != want(link) {
				t.Errorf("%s: %v carries %d partitions, want %d", what, link, got[link], want(link))
			}
		}
	}
}

func TestWithOnlyDirectLinksAllComesFromTheOrigin(t *testing.T) {
	w := newWorld(mesh(3, 1e9, func(from, _ int) float64 { return float64(max(0, -from)) }))
	w.expect(t, "direct", all, func(hop) int { return 24 })
}

func TestAnEvenMeshLoadsEveryShareEvenly(t *testing.T) {
	for _, egress := range []float64{0, 1e9} {
		w := newWorld(mesh(4, egress, even))
		w.expect(t, "in all", all, func(hop) int { return 6 })
		for g := range 6 {
			w.expect(t, "one group", func(p partition.ID) bool { return p.Group(6) == g }, func(hop) int { return 1 })
		}
		w.expect(t, "one relay", func(p partition.ID) bool { return p.Relays(6, 2)[0] == 0 }, func(hop) int { return 3 })
		if w.mostCopies != 1 {
			t.Errorf("a partition left the origin %d times", w.mostCopies)
		}
	}
}

func TestLinksAreLoadedInProportionToTheirBudgets(t *testing.T) {
	ring := [6]int{1: 1, 5: 1}
	for name, budget := range map[string]func(from, to int) float64{
		"wide from the origin": func(from, _ int) float64 { return 1 + 2*float64(max(0, -from)) },
		"one wide pair": func(from, to int) float64 {
			return 2 + float64(map[[2]int]int{{0, 1}: 1, {1, 0}: 1, {-1, 0}: 1, {-1, 1}: 1}[[2]int{from, to}])
		},
		"a ring": func(from, to int) float64 { return float64(max(-from, ring[(from-to+12)%6])) },
	} {
		topology := mesh(6, 0, budget)
		topology.Partitions = 96
		carried := newWorld(topology).carried(all)
		for _, region := range topology.Regions {
			var total float64
			for _, b := range region.Inbound {
				total += b
			}
			for from, b := range region.Inbound {
				if got, due := float64(carried[hop{from, region.Name}]), 96*b/total; got > math.Ceil(1.2*due) {
					t.Errorf("%s: %s to %s carries %v partitions, where %.1f are due", name, from, region.Name, got, due)
				}
			}
		}
	}
}

func TestALostRegionIsReplacedAndReturnsWithoutTakingEgress(t *testing.T) {
	for _, egress := range []float64{0, 1e9} {
		w := newWorld(mesh(4, egress, even))
		planned := w.carried(all)
		for from := range w.topology.Regions[1].Inbound {
			w.sever(from, "r1")
		}
		w.run()
		without := func(returned func(hop) int) func(hop) int {
			return func(link hop) int {
				switch {
				case link.from == "r1":
					return 0
				case link.to == "r1":
					return returned(link)
				}
				return 8
			}
		}
		w.expect(t, "during the cut", all, without(func(hop) int { return 0 }))
		if w.mostCopies != 1 {
			t.Errorf("a partition left the origin %d times", w.mostCopies)
		}

		clear(w.cut)
		w.age["r1"] = 30 * time.Minute
		w.run()
		w.expect(t, "while it catches up", all, without(func(link hop) int {
			switch {
			case egress == 0:
				return 6
			case link.from == origin:
				return 0
			}
			return 8
		}))

		clear(w.age)
		if w.run(); !maps.Equal(w.carried(all), planned) {
			t.Errorf("afterwards the links carry %v", w.carried(all))
		}
	}
}

func TestAReturningRegionWaitsForItsPlannedSources(t *testing.T) {
	w := newWorld(mesh(4, 0, even))
	for p := range w.copies {
		planned := w.copies[p]["r0"].source
		for site, hops := range map[string]int{origin: 0, "r1": 1, "r2": 1, "r3": 1} {
			choice := w.Choose("r0", partition.ID(p), View{Age: time.Hour, Offers: []Offer{{Site: site, Hops: hops}}})
			if choice.Site != site || (choice.Wait == 0) != (site == planned) {
				t.Errorf("partition %d, planned from %s and offered by %s alone: %+v", p, planned, site, choice)
			}
		}
	}
}

func TestOneCutLinkCostsNoEgress(t *testing.T) {
	for _, from := range []string{origin, "r0"} {
		w := newWorld(mesh(4, 1e9, even))
		w.sever(from, "r2")
		if w.run(); w.mostCopies != 1 {
			t.Errorf("with %s to r2 cut, a partition left the origin %d times", from, w.mostCopies)
		}
	}
}

// Whatever is cut, a region that still has its own link, or a neighbour that has, gets every partition.
func TestRoutesSettleWithoutLoopsAndReturnToThePlan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		regions := rapid.IntRange(1, 6).Draw(t, "regions")
		budgets := rapid.SliceOfN(rapid.SampledFrom([]float64{0, 1, 1, 4}), 49, 49).Draw(t, "budgets")
		topology := mesh(regions, rapid.SampledFrom([]float64{0, 1}).Draw(t, "egress"), func(from, to int) float64 {
			return max(float64(-from), budgets[7*(min(from, to)+1)+max(from, to)])
		})
		topology.Partitions = 6
		w := newWorld(topology)
		planned := w.carried(all)
		for _, region := range topology.Regions {
			for _, from := range slices.Sorted(maps.Keys(region.Inbound)) {
				if rapid.IntRange(0, 3).Draw(t, "cut") == 0 {
					w.sever(from, region.Name)
				}
			}
		}
		w.run()
		for _, region := range topology.Regions {
			reachable := slices.ContainsFunc(slices.Collect(maps.Keys(region.Inbound)), func(from string) bool {
				return !w.cut[hop{from, region.Name}] && !w.cut[hop{origin, from}]
			})
			for p, importers := range w.copies {
				at := region.Name
				for hops := 0; hops < MaxHops && at != origin && at != ""; hops++ {
					at = importers[at].source
				}
				if reachable && at != origin {
					t.Fatalf("partition %d does not reach %s", p, region.Name)
				}
			}
		}
		clear(w.cut)
		if w.run(); !maps.Equal(w.carried(all), planned) {
			t.Fatalf("the links carry %v, and the plan is %v", w.carried(all), planned)
		}
	})
}

func BenchmarkNewPlan(b *testing.B) {
	topology := mesh(8, 1e9, even)
	topology.Partitions, topology.Groups = 1024, 64
	for b.Loop() {
		NewPlan(topology)
	}
}
