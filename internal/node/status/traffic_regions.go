package status

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

// Only a region knows how many lookups found nothing, and what its relays send to other regions. Both ride on the
// reports that go up anyway. A report names only tables that were used in the last trendSpan, and only a few of them.

const (
	mostTablesFromHost  = 32
	mostTablesFromRelay = 8
	// Each of a relay's two lists takes at most tablesShare of a connection to an origin node, at about tableBytes a table.
	tablesShare = 0.01
	tableBytes  = 24
	// rememberLookups is how long a table's figure stands while a relay's reports have room only for other tables.
	rememberLookups = 10 * time.Minute
)

// drawLookups reports up to most tables. It draws them at random, so each gets through however many reports are skipped.
func drawLookups(rates totals, most int, partial bool) *report.Lookups {
	if len(rates) == 0 {
		return nil
	}
	tables := encodeTotals(rates)
	rand.Shuffle(len(tables), func(i, j int) { tables[i], tables[j] = tables[j], tables[i] })
	return &report.Lookups{Tables: tables[:min(len(tables), most)], Partial: partial || len(tables) > most}
}

// largest returns the totals with the largest sums.
func largest(rates totals, most int) []*report.TableTotal {
	tables := encodeTotals(rates)
	slices.SortFunc(tables, func(a, b *report.TableTotal) int { return cmp.Compare(b.Sum, a.Sum) })
	return tables[:min(len(tables), most)]
}

// roomForTables returns how many tables a relay may list, if its report has to fit so many bytes a second.
func roomForTables(bytesPerSecond float64) int {
	return int(min(bytesPerSecond*tablesShare/tableBytes, mostTablesFromRelay))
}

// addTraffic adds to a relay's report its own lookups, those of the hosts that it counts, and what it sends to other regions.
func (r *Relay) addTraffic(now time.Duration, said *report.Relay, lookups, sent totals) {
	room := mostTablesFromRelay
	for _, peer := range r.node.Replica.Peers() {
		if peer.Remote.Role == replica.Origin {
			room = min(room, roomForTables(peer.Rate()))
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	partial := false
	for _, host := range r.hosts {
		if !host.lost(now) && host.report.CountedBy == r.node.Self.Name {
			addTotals(lookups, host.report.Lookups.GetTables())
			partial = partial || host.report.Lookups.GetPartial()
		}
	}
	said.Lookups = drawLookups(lookups, room, partial)
	said.Sent = largest(sent, room)
}

// heardLookups is an origin node's latest figure for each table, from each relay that it hears.
// Its zero value is ready, and it is safe for concurrent use.
type heardLookups struct {
	mu      sync.Mutex
	byRelay map[string]map[uint64]heardTotal
}

type heardTotal struct {
	at    time.Duration
	total *report.TableTotal
}

func (h *heardLookups) hear(now time.Duration, relays []*report.Relay) {
	h.mu.Lock()
	defer h.mu.Unlock()
	before := h.byRelay
	h.byRelay = map[string]map[uint64]heardTotal{}
	for _, relay := range relays {
		tables := before[relay.Sender.GetName()]
		if tables == nil || !relay.Lookups.GetPartial() {
			tables = map[uint64]heardTotal{}
		}
		maps.DeleteFunc(tables, func(_ uint64, heard heardTotal) bool { return now-heard.at > rememberLookups })
		for _, total := range relay.Lookups.GetTables() {
			tables[total.Table] = heardTotal{now, total}
		}
		// A longer list is no honest relay's, and remembering such lists would take memory without limit.
		if len(relay.Lookups.GetTables()) <= mostTablesFromRelay {
			h.byRelay[relay.Sender.GetName()] = tables
		}
	}
}

func (h *heardLookups) describe() map[string]*report.Lookups {
	h.mu.Lock()
	defer h.mu.Unlock()
	byRelay := map[string]*report.Lookups{}
	for relay, tables := range h.byRelay {
		lookups := &report.Lookups{}
		for _, heard := range tables {
			lookups.Tables = append(lookups.Tables, heard.total)
		}
		byRelay[relay] = lookups
	}
	return byRelay
}
