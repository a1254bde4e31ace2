package traffic

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/lab/tally"
	"github.com/larkfeed/freshet/lab/workload"
)

const (
	// probeShare is the rows probed for each row that readers look up. It is
	// small because Freshet learns from probes too which rows are wanted.
	probeShare = 0.01
	// shortestProbeGap is a real time. At low speeds the gap is a model second.
	shortestProbeGap = 50 * time.Millisecond
	// probeGapForEachHost, a real time too, spaces out the probes of a region with many hosts.
	probeGapForEachHost = 2 * time.Millisecond
	// probeGapForEachSlice does the same where many slices probe each host. They take turns.
	probeGapForEachSlice = 15 * time.Millisecond
	// scanEvery is how often each host is scanned, unless the bound is longer.
	scanEvery = 15 * time.Minute
	// scanSilence is for how much real time a scan may bring nothing.
	scanSilence = 10 * time.Second
)

var errUnserved = errors.New("the host said that it was ready, and then did not serve")

// host keeps its name and number through restarts, lost disks and new addresses.
type host struct {
	name, region string
	number       uint32
	// client is guarded by Traffic.mu, and nil unless the host has been added.
	client  Host
	probing atomic.Bool
}

// AddHost has a host probed and scanned, and expects it to converge.
func (t *Traffic) AddHost(region, name string, client Host) {
	h := t.host(region, name)
	t.mu.Lock()
	defer t.mu.Unlock()
	h.client = client
}

// RemoveHost ends the probes of a host that leaves for good. Readers still check whatever it answers them.
func (t *Traffic) RemoveHost(name string) {
	h := t.host("", name)
	t.mu.Lock()
	wasAdded := h.client != nil
	h.client = nil
	t.mu.Unlock()
	// This waits for the probe under way, and keeps any other from starting.
	for wasAdded && !h.probing.CompareAndSwap(false, true) {
		time.Sleep(time.Millisecond)
	}
}

// host finds a host by name. A reader may meet one before it is added.
func (t *Traffic) host(region, name string) *host {
	if h, ok := t.named.Load(name); ok {
		return h.(*host)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	h, known := t.named.LoadOrStore(name, &host{name: name, region: region, number: uint32(len(t.hosts))})
	if !known {
		t.hosts = append(t.hosts, h.(*host))
	}
	return h.(*host)
}

// member is a host that has been added.
type member struct {
	*host
	Host
}

func (m member) asker(source tally.Source) asker {
	return asker{source: source, region: m.region, reader: m.Host, host: m.host}
}

func (t *Traffic) members(r *region) []member {
	t.mu.Lock()
	defer t.mu.Unlock()
	var members []member
	for _, h := range t.hosts {
		if h.client != nil && h.region == r.name {
			members = append(members, member{h, h.client})
		}
	}
	return members
}

// probe asks each host of a region for a few rows, drawn uniformly, again and again.
func (t *Traffic) probe(ctx context.Context, r *region, length time.Duration) {
	slices := max(t.options.Slice.Count, 1)
	realGap := max(shortestProbeGap, probeGapForEachHost*time.Duration(len(t.members(r))), probeGapForEachSlice*time.Duration(slices))
	gap := max(time.Second, time.Duration(float64(realGap)*t.options.Speed))
	rowsPerRound := probeShare * t.options.ReadRate * gap.Seconds() / float64(slices)
	random := rand.New(rand.NewPCG(t.options.Seed, xxh3.HashString(r.name)))
	var probes sync.WaitGroup
	defer probes.Wait()
	firstTurn := gap * time.Duration(t.options.Slice.Index) / time.Duration(slices)
	for due := firstTurn; due < length; due += gap {
		if _, ok := t.sleepUntil(ctx, due); !ok {
			return
		}
		members := t.members(r)
		for i, m := range members {
			if realGap > shortestProbeGap {
				t.sleepUntil(ctx, due+gap*time.Duration(i)/time.Duration(len(members)))
			}
			if m.probing.CompareAndSwap(false, true) {
				rows := t.drawHeld(random, m, min(max(int(rowsPerRound)/len(members), 1), workload.LookupRows))
				probes.Go(func() { t.probeHost(ctx, m, rows) })
			}
		}
	}
}

// drawHeld draws up to count of a host's rows uniformly.
func (t *Traffic) drawHeld(random *rand.Rand, m member, count int) []int {
	const tries = 10_000
	var rows []int
	for try := 0; len(rows) < count && try < tries; try++ {
		if row := random.IntN(t.model.Rows()); m.Holds(t.model.Name(row)) {
			rows = append(rows, row)
		}
	}
	return rows
}

// probeHost counts a host as ready only if it both says so and serves. It asks
// for rows either way: a host that is not ready must not serve stale ones.
func (t *Traffic) probeHost(ctx context.Context, m member, rows []int) {
	defer m.probing.Store(false)
	sent := t.now()
	call, cancel := context.WithTimeout(ctx, lookupTimeout)
	failure := m.Ready(call)
	cancel()
	for _, rows := range t.batches(rows, workload.LookupRows) {
		for _, answer := range t.lookUp(ctx, m.asker(tally.Sample), rows) {
			if answer.Failed && failure == nil {
				failure = errUnserved
			}
		}
	}
	t.update(func(r *tally.Result) {
		if ctx.Err() == nil {
			r.Probed(m.region, m.name, sent, t.now(), failure)
		}
	})
}

// batches cuts rows into lookups, each of one table.
func (t *Traffic) batches(rows []int, size int) [][]int {
	var batches [][]int
	open := map[string]int{}
	for _, row := range rows {
		table, _ := t.model.Name(row)
		if i, ok := open[table]; !ok || len(batches[i]) == size {
			open[table] = len(batches)
			batches = append(batches, nil)
		}
		batches[open[table]] = append(batches[open[table]], row)
	}
	return batches
}
