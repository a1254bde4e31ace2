package feed

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
	"github.com/larkfeed/freshet/internal/storage/store"
)

var roundSeeds = flag.Uint64("round-seeds", 12, "how many seeds TestNoRoundLeavesAHole runs")

// roundModel is two relays and a host, with a record of every change. The host keeps leaving the log, and its rounds keep being disturbed.
type roundModel struct {
	*pairedRegion
	tables []row.Table
	// changes has each row's, in order.
	changes map[modelRow][]modelChange
	// rounds counts the turns that were part of one.
	rounds int
}

type modelRow struct {
	table row.Table
	key   row.Key
}

type modelChange struct {
	version row.Version
	deleted bool
}

const modelIDs = 1200

// A wrong stamp would be a silent hole, which the next change of its row would hide. So the host is checked whenever its frontier moves.
func TestNoRoundLeavesAHole(t *testing.T) {
	for seed := range *roundSeeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := &roundModel{pairedRegion: newPairedRegion(t), changes: map[modelRow][]modelChange{}}
			m.random = rand.New(rand.NewPCG(seed, 1))
			m.tables = []row.Table{row.NewTable("a", row.FP16, 128), row.NewTable("b", row.FP16, 128), row.NewTable("late", row.FP16, 128)}
			m.watchHost()
			for step := range 500 {
				m.step(step)
			}
			m.host.yields = false
			m.from.Rows.Advance(m.version)
			m.spread()
			m.host.drain()
			if m.rounds == 0 {
				t.Error("there was no round")
			}
		})
	}
}

func (m *roundModel) step(step int) {
	table := m.tables[m.random.IntN(2+min(step/200, 1))]
	relays := []*Partition{m.relay, m.sibling}
	switch choice := m.random.IntN(100); {
	case choice < 25:
		m.write(table, 1+m.random.IntN(60), 0.1)
	case choice < 28:
		m.write(table, modelIDs, float64(m.random.IntN(2))*0.8)
	case choice < 34:
		m.passTime(time.Duration(m.random.Float64()*m.random.Float64()*float64(2*keepFor)), relays...)
	case choice < 38:
		m.host.close()
		m.host = m.join(relays[m.random.IntN(2)], m.host.to)
		m.watchHost()
	case choice < 44:
		m.host.yields, m.host.narrow = m.random.IntN(2) == 0, m.random.IntN(2) == 0
	case choice < 48 && m.host.sender.readsLog():
		m.host.sender.leaveLog(outrunByLog)
	case choice < 53:
		m.freeSlots(relays[m.random.IntN(2)], table)
	case choice < 55:
		m.refill(table)
	case choice < 56:
		m.drop(table)
	case choice < 57:
		m.moveRowsThatAreMissed(table)
	case choice < 59:
		m.repair(relays[m.random.IntN(2)], table)
	default:
		if m.host.send(); m.host.sender.round != nil {
			m.rounds++
		}
		if m.random.IntN(3) > 0 {
			m.host.deliver()
		}
	}
}

func (m *roundModel) newRow(table row.Table, deletes float64) row.Row {
	r := row.Row{Key: table.Key(m.random.Uint64N(modelIDs)), Version: m.version}
	if m.random.Float64() >= deletes {
		weights := make([]float32, table.Dimension())
		weights[0] = float32(m.version)
		r.Value = weight.Pack(nil, row.FP16, weights)
	}
	name := modelRow{table, r.Key}
	if earlier := m.changes[name]; len(earlier) == 0 || earlier[len(earlier)-1].version < m.version {
		m.changes[name] = append(earlier, modelChange{m.version, r.Deleted()})
	}
	return r
}

// write publishes some rows. The frontier often lags, as on a full link, so that the stamps alone say what is new.
func (m *roundModel) write(table row.Table, rows int, deletes float64) {
	m.version++
	for range rows {
		m.from.Merge(m.from.Rows.Table(table), m.newRow(table, deletes), Arrival{})
	}
	if m.random.IntN(3) == 0 {
		m.from.Rows.Advance(m.version)
	}
	m.spread()
}

func (m *roundModel) spread() {
	for _, h := range []*hop{m.imported, m.there, m.back} {
		h.drain()
	}
}

// refill gives the relays a row that is in no block.
func (m *roundModel) refill(table row.Table) {
	m.version++
	r := m.newRow(table, 0)
	m.from.Merge(m.from.Rows.Table(table), r, Arrival{From: m.feed})
	m.relay.Merge(m.relay.Rows.Table(table), r, Arrival{})
	m.spread()
}

// freeSlots drops tombstones, mostly only those that the host has had, and compacts. New rows then take the slots that are left free.
func (m *roundModel) freeSlots(relay *Partition, table row.Table) {
	upTo := min(m.relay.Rows.Frontier, m.sibling.Rows.Frontier)
	if m.random.IntN(8) > 0 {
		upTo = min(upTo, m.host.to.Rows.Frontier)
	}
	relay.DropTombstones(relay.Rows.Table(table), row.Range{}, upTo)
	for relay.Compact(m.now, store.Ample) {
	}
	if m.host.sender.BelowHorizon() {
		m.moveHost(m.host.from, func() {})
		m.watchHost()
	}
}

// moveRowsThatAreMissed has rows that the host lacks compacted into the slots of tombstones that it has.
func (m *roundModel) moveRowsThatAreMissed(table row.Table) {
	m.write(table, 2*modelIDs, 0.6)
	m.from.Rows.Advance(m.version)
	m.spread()
	m.host.yields = false
	m.host.drain()
	m.passTime(2*time.Second, m.relay, m.sibling)
	if m.host.sender.readsLog() {
		m.host.sender.leaveLog(outrunByLog)
	}
	m.write(table, modelIDs/4, 0.1)
	m.freeSlots(m.host.from, table)
}

// repair has a relay lose a row from below its frontier, and get it back from an audit.
func (m *roundModel) repair(relay *Partition, id row.Table) {
	table := relay.Rows.Table(id)
	slot, present := table.Find(id.Key(m.random.Uint64N(modelIDs)))
	if !present || table.Row(slot).Deleted() || table.Row(slot).Version > relay.Rows.Frontier {
		return
	}
	lost := table.Row(slot)
	lost.Value = slices.Clone(lost.Value)
	table.Remove(slot)
	relay.repair(table, lost, lost.Sum(id), relay.Rows.Frontier, true)
}

// drop ends every session, and deletes a table's rows everywhere.
func (m *roundModel) drop(table row.Table) {
	m.version++
	for name := range m.changes {
		if name.table == table {
			m.changes[name] = append(m.changes[name], modelChange{m.version, true})
		}
	}
	for _, h := range []*hop{m.imported, m.there, m.back, m.host} {
		h.close()
	}
	for _, p := range []*Partition{m.from, m.relay, m.sibling, m.host.to} {
		p.DropTable(p.Rows.Table(table), m.version)
	}
	m.feed = m.from.NewFeed(Options{Policy: priority.OldestFirst, Delta: true})
	m.imported = m.connect(m.feed, m.relay, m.relay.AskToRejoin)
	m.there, m.back, m.host = m.join(m.relay, m.sibling), m.join(m.sibling, m.relay), m.join(m.host.from, m.host.to)
	m.there.back, m.back.back = m.back.sender.feed, m.there.sender.feed
	m.watchHost()
	m.spread()
}

// watchHost has each hop check nothing but that the host holds every change up to its frontier.
func (m *roundModel) watchHost() {
	m.imported.check, m.there.check, m.back.check = func() {}, func() {}, func() {}
	rows, checked := m.host.to.Rows, m.host.to.Rows.Frontier
	m.host.check = func() {
		if rows.Frontier == checked {
			return
		}
		checked = rows.Frontier
		for name, changes := range m.changes {
			var due modelChange
			for _, change := range changes {
				if change.version <= checked {
					due = change
				}
			}
			held, last := rows.Get(rows.Existing(name.table), name.key), changes[len(changes)-1]
			if !held.Deleted() && held.Version < due.version || held.Deleted() && due == last && !due.deleted {
				m.Fatalf("under a frontier of %d, the host has row %x of %v at %d, and it was %+v", checked, name.key, name.table, held.Version, due)
			}
		}
	}
}
