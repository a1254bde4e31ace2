package fitness_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/budget"
	"github.com/larkfeed/freshet/internal/publishing/fitness"
)

// path is what lies between one origin node and one relay.
type path int

const (
	sound path = iota
	// losesLargePackets stalls once rows or probes are sent. The connection then breaks, and is made again.
	losesLargePackets
	slow
	cut
)

// racks is a site whose one region has 24 shards of two relays. Only the paths to shard 0 are ever bad.
type racks struct {
	*site
	holders []fitness.Holders
	// paths is by node, and by relay of shard 0.
	paths  [3][2]path
	probed [3][]string
}

// newRacks puts the partitions of shard 0 in the given groups. The other shards have some in every group.
func newRacks(t *testing.T, groupsOfShard0 ...int) *racks {
	r := &racks{site: newSite(t)}
	for shard := range 24 {
		relays := []string{fmt.Sprint("eu-", shard, "a"), fmt.Sprint("eu-", shard, "b")}
		r.holders = append(r.holders, fitness.Holders{Region: "europe", Relays: relays, Groups: everyGroup})
	}
	r.holders[0].Groups = groupsOfShard0
	return r
}

var everyGroup = []int{0, 1, 2, 3, 4, 5}

func (r *racks) run(span time.Duration) {
	for end := r.now + span; r.now < end; r.now += time.Second {
		heard := map[string]*fitness.Report{}
		for _, n := range r.nodes {
			heard[n.name] = n.report
		}
		for i, led := range r.groupsLed() {
			n, others := r.nodes[i], maps.Clone(heard)
			delete(others, n.name)
			report := n.judge.Step(r.now+time.Second, r.measure(i, led), others)
			if report.State == sick && n.report.State != sick {
				n.verdicts++
			}
			n.report, n.probing, r.probed[i] = report, fitness.ShouldProbe(report, others), fitness.RelaysToProbe(report, others)
		}
	}
}

func (r *racks) measure(i int, led []int) fitness.Vitals {
	n := r.nodes[i]
	sample := n.sample
	sample.Groups, sample.Share = led, float64(len(led))/groups
	for at := 50 * time.Millisecond; at <= time.Second; at += 50 * time.Millisecond {
		n.recorder.Add(r.now+at, sample)
	}
	var connections []budget.Progress
	for shard, holders := range r.holders {
		for j, relay := range holders.Relays {
			const pingBytes, probeBytes = 200, 5000
			progress := budget.Progress{Peer: relay, Open: time.Second, Delivered: pingBytes}
			if slices.ContainsFunc(led, func(group int) bool { return slices.Contains(holders.Groups, group) }) {
				progress.Delivered, progress.Waiting = uint64(0.95*sample.Share*linkBytes/48), time.Second
			} else if n.probing || slices.Contains(r.probed[i], relay) {
				progress.Delivered = probeBytes
			}
			switch p := r.paths[i][j]; {
			case shard > 0:
			case p == cut:
				continue
			case p == slow && progress.Delivered > probeBytes:
				progress.Delivered, progress.Stalled = progress.Delivered/5, time.Second
			case p == losesLargePackets && (int(r.now/time.Second)+i)%5 == 0:
				progress.Open, progress.Delivered = 600*time.Millisecond, 2000
			case p == losesLargePackets && progress.Delivered > pingBytes:
				progress.Delivered, progress.Waiting, progress.Stalled = 0, time.Second, time.Second
			}
			connections = append(connections, progress)
		}
	}
	vitals := n.recorder.Take(map[string][]budget.Progress{"europe": connections}, map[string]float64{"europe": 8 * linkBytes}, 0)
	vitals.Holders = r.holders
	return vitals
}

func TestANodeThatCannotFeedOneShardHandsOverOnce(t *testing.T) {
	for name, c := range map[string]struct {
		paths  [2]path
		groups []int
	}{
		"large packets":                     {[2]path{losesLargePackets, losesLargePackets}, everyGroup},
		"cut":                               {[2]path{cut, cut}, everyGroup},
		"one of each":                       {[2]path{cut, losesLargePackets}, everyGroup},
		"no other node has rows for it":     {[2]path{losesLargePackets, losesLargePackets}, []int{1}},
		"cut, and no other has rows for it": {[2]path{cut, cut}, []int{1}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRacks(t, c.groups...)
			r.paths[1] = c.paths
			r.run(2 * symptomTimeout)
			r.expect(healthy, sick, healthy)
			if got := r.nodes[1].report.Evidence; !strings.Contains(got, "eu-0a and eu-0b in europe") {
				t.Errorf("the evidence is %q", got)
			}
			r.run(60 * symptomTimeout)
			r.expectVerdicts(0, 1, 0)
			r.paths[1] = [2]path{}
			r.run(10 * symptomTimeout)
			r.expect(healthy, healthy, healthy)
		})
	}
}

func TestANodeThatFeedsOneShardSlowlyIsTriedMoreAndMoreRarely(t *testing.T) {
	r := newRacks(t, everyGroup...)
	r.paths[1] = [2]path{slow, slow}
	r.run(2 * symptomTimeout)
	r.expect(healthy, sick, healthy)
	r.run(60 * symptomTimeout)
	r.expectVerdicts(0, min(r.nodes[1].verdicts, 4), 0)
}

func TestABadRelayOrShardIsNoOriginNodesFault(t *testing.T) {
	for _, bad := range []path{losesLargePackets, slow, cut} {
		for name, paths := range map[string][3][2]path{
			"one relay, for one node": {1: {bad, sound}},
			"one relay, for all":      {{bad, sound}, {bad, sound}, {bad, sound}},
			"both relays, for all":    {{bad, bad}, {bad, bad}, {bad, bad}},
		} {
			for _, inGroups := range [][]int{everyGroup, {1}} {
				t.Run(fmt.Sprint(name, ", path ", bad, ", groups ", inGroups), func(t *testing.T) {
					r := newRacks(t, inGroups...)
					r.paths = paths
					r.run(10 * symptomTimeout)
					r.expectVerdicts(0, 0, 0)
				})
			}
		}
	}
}

func TestARelayWhoseSiblingIsDeadCanKeepOnlyOneNodeFromLeading(t *testing.T) {
	r := newRacks(t, everyGroup...)
	r.paths = [3][2]path{{cut, cut}, {sound, cut}, {sound, cut}}
	r.run(4 * symptomTimeout)
	r.expect(sick, healthy, healthy)
	r.paths[1][0] = cut
	r.run(10 * symptomTimeout)
	r.expectVerdicts(1, 0, 0)
}
