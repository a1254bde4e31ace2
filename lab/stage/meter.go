package stage

import (
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/larkfeed/freshet/lab/network"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/window"
)

const sampleEvery = 10 * time.Millisecond

// egress stands for all the links that leave the training site.
var egress = network.Link{From: scenario.TrainingSite, To: "*"}

// meter records the kernel's byte counters, and the budgets that bind them.
// Its times are real, and count from the start of the run.
type meter struct {
	setting scenario.Setting
	start   time.Time
	// These are written only by record, and read once the run is over.
	samples map[network.Link][]window.Sample
	dropped uint64

	mutex   sync.Mutex
	budgets map[network.Link][]window.Budget
}

func newMeter(setting scenario.Setting, start time.Time) *meter {
	m := &meter{setting: setting, start: start, samples: map[network.Link][]window.Sample{}, budgets: map[network.Link][]window.Budget{}}
	m.setBudgets(setting.Budgets(m.links(), 1))
	return m
}

// links lists all that has a budget.
func (m *meter) links() []network.Link {
	if m.setting.Topology == scenario.SharedEgress {
		return append(m.setting.Links(), egress)
	}
	return m.setting.Links()
}

func (m *meter) setBudgets(budgets scenario.Budgets) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for link, bitsPerSecond := range budgets {
		m.budgets[link] = append(m.budgets[link], window.Budget{From: time.Since(m.start), BitsPerSecond: bitsPerSecond})
	}
}

// record charges Freshet for all that it offered, whatever the shaper made of it.
// A peer has no budget of its own, so for it the shaper's output counts.
func (m *meter) record(reading network.Reading) {
	add := func(link network.Link, bytes uint64) {
		if earlier := m.samples[link]; len(earlier) > 0 {
			// The kernel reads the parts of a counter one by one, and may miss a packet that moves between them.
			bytes = max(bytes, earlier[len(earlier)-1].Bytes)
		}
		m.samples[link] = append(m.samples[link], window.Sample{Before: reading.Before, After: reading.After, Bytes: bytes})
	}
	var leaving, dropped uint64
	for link, counter := range reading.Counters {
		bytes := counter.Offered()
		if m.setting.System != scenario.Freshet {
			bytes = counter.Sent
		}
		add(link, bytes)
		if link.From == scenario.TrainingSite {
			leaving += bytes
		}
		dropped += counter.Dropped
	}
	add(egress, leaving)
	m.dropped = dropped
}

// bytes returns what the links that pass a test carried from one real time to another.
func (m *meter) bytes(from, to time.Duration, test func(network.Link) bool) (sum float64) {
	for _, link := range slices.DeleteFunc(m.setting.Links(), func(link network.Link) bool { return !test(link) }) {
		sum += m.carried(link, from, to)
	}
	return sum
}

func (m *meter) carried(link network.Link, from, to time.Duration) float64 {
	samples := m.samples[link]
	at := func(moment time.Duration) uint64 {
		return samples[sort.Search(len(samples)-1, func(i int) bool { return samples[i].After >= moment })].Bytes
	}
	return float64(at(to) - at(from))
}

// load returns a link's bytes over what its budget allowed: the highest in force meanwhile.
func (m *meter) load(link network.Link, from, to time.Duration) float64 {
	var highest float64
	for i, budget := range m.budgets[link] {
		if i == 0 || budget.From <= from {
			highest = budget.BitsPerSecond
		} else if budget.From < to {
			highest = max(highest, budget.BitsPerSecond)
		}
	}
	return m.carried(link, from, to) / (highest / 8 * (to - from).Seconds())
}
