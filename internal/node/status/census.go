package status

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status/report"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// Each host chooses one relay to count it, and a host that dies with that relay cannot choose again. So there is also a census.
// A host reports to every relay of its shard's first partition. Each of those says how many such hosts it hears, and how
// many more it has known. As many are missing as the relay that has known most has over the relay that hears most.
// What a relay has known outlives it, in its folder and in the memory of the origin nodes.

// rosterFile keeps a relay's roster, so that hosts are missed even if all their relays have restarted.
// servingFile keeps those of its hosts that may be serving; see unheard.go.
const rosterFile, servingFile = "hosts", "serving-hosts"

// roster has the first partition of each host's shard, by the host's name.
type roster map[string]partition.ID

// roster returns the plain hosts that the relay has lately known, in this run or the last. The caller holds r.mu.
func (r *Relay) roster(now time.Duration) roster {
	known := roster{}
	if now-r.recalledAt <= rememberLost {
		maps.Copy(known, r.recalled)
	}
	for name, m := range r.hosts {
		if name != r.node.Self.Name && !m.namesake {
			known[name], _ = m.shard().Span(r.partitions)
		}
	}
	return known
}

// census covers the hosts whose first partition is among those held. The caller holds r.mu.
func (r *Relay) census(now time.Duration, held []uint32) map[uint32]*report.Census {
	census, known := map[uint32]*report.Census{}, r.roster(now)
	for _, name := range slices.Sorted(maps.Keys(known)) {
		first := uint32(known[name])
		if !slices.Contains(held, first) {
			continue
		}
		if census[first] == nil {
			census[first] = &report.Census{Example: abridge(name)}
		}
		switch count, m := census[first], r.hosts[name]; {
		case m != nil && !m.lost(now):
			count.Heard++
		case m == nil && now-r.recalledAt <= staleReport: // it has had no time to call
		default:
			count.Missed++
			count.Example = abridge(name)
		}
	}
	r.mayServe.countUnheard(now, held, census)
	return census
}

func knownIn(count *report.Census) uint32 { return count.GetHeard() + count.GetMissed() }

// fullest returns, for each partition, the census that has known the most hosts. Of equals it takes one that can name a missed host.
func fullest(all ...map[uint32]*report.Census) map[uint32]*report.Census {
	best := map[uint32]*report.Census{}
	for _, census := range all {
		for first, count := range census {
			if cmp.Or(cmp.Compare(knownIn(count), knownIn(best[first])), cmp.Compare(count.GetMissed(), best[first].GetMissed())) > 0 {
				best[first] = count
			}
		}
	}
	return best
}

// missedHosts returns those that one of a region's relays has lately known, and that none hears.
// It leaves out the partitions of which no relay reports, since their hosts may well be running.
func (m *merger) missedHosts(region config.Region) *report.Trouble {
	var known, former map[uint32]*report.Census
	heard, restarted := map[uint32]uint32{}, map[uint32]bool{}
	for _, node := range region.Relays {
		if relay := m.relays[node.Name]; relay != nil {
			known, former = fullest(known, relay.Census), fullest(former, relay.FormerCensus)
			for _, first := range relay.Partitions {
				heard[first] = max(heard[first], relay.Census[first].GetHeard())
				restarted[first] = restarted[first] || len(relay.FormerCensus) > 0
			}
		}
	}
	missed, _ := shortfall(known, heard)
	// A former census has no names, so any host that is new to a shard may be one that another shard misses.
	maps.DeleteFunc(heard, func(first, _ uint32) bool { return !restarted[first] })
	formerly, newcomers := shortfall(former, heard)
	if formerly.Count > missed.Count+newcomers {
		formerly.Count -= missed.Count + newcomers
		addTrouble(missed, formerly)
	}
	return missed
}

// shortfall sums, shard by shard, how many fewer hosts are heard than a census has known, and how many more.
func shortfall(known map[uint32]*report.Census, heard map[uint32]uint32) (missed *report.Trouble, more uint32) {
	missed = &report.Trouble{}
	for _, first := range slices.Sorted(maps.Keys(heard)) {
		count := known[first]
		if knownIn(count) <= heard[first] {
			more += heard[first] - knownIn(count)
			continue
		}
		example := count.Example
		if count.Missed == 0 && heard[first] > 0 {
			example = fmt.Sprint("one that held partition ", first)
		}
		addTrouble(missed, &report.Trouble{Count: knownIn(count) - heard[first], Example: example})
	}
	return missed, more
}

// RememberHosts recalls the hosts of the relay's last run, and keeps the present ones in its folder until ctx ends.
// Only status and the readiness of releases rest on that, so a file that cannot be read or written is done without.
func (r *Relay) RememberHosts(ctx context.Context, folder disk.FS) {
	saved, _ := r.readRoster(folder, rosterFile)
	savedServing, isKnown := r.readRoster(folder, servingFile)
	if !isKnown {
		savedServing = saved
	}
	r.mu.Lock()
	r.recalled, r.recalledAt = saved, clock.Now()
	for name, first := range savedServing {
		r.mayServe[name] = servingHost{first, r.recalledAt - staleReport} // so that it is unheard until it calls
	}
	r.mu.Unlock()
	for range clock.Ticks(ctx, observeEvery) {
		r.mu.Lock()
		known, serving := r.roster(clock.Now()), r.mayServe.roster()
		r.mu.Unlock()
		if maps.Equal(known, saved) && maps.Equal(serving, savedServing) {
			continue
		}
		if errors.Join(r.writeRoster(folder, servingFile, serving), r.writeRoster(folder, rosterFile, known)) == nil {
			saved, savedServing = known, serving
		}
	}
}

func (r *Relay) readRoster(folder disk.FS, name string) (saved roster, isKnown bool) {
	if checkpoint.Read(folder, name, r.node.Self.Site, func(file io.Reader) error { return json.NewDecoder(file).Decode(&saved) }) != nil {
		return nil, false
	}
	return saved, true
}

func (r *Relay) writeRoster(folder disk.FS, name string, hosts roster) error {
	return checkpoint.Write(folder, name, r.node.Self.Site, func(file io.Writer) error { return json.NewEncoder(file).Encode(hosts) })
}
