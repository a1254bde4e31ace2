package lifecycle

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/freshet/client"
)

// Every release of both models has tables of the same names, shapes and ids, so that nothing but its values shows a row in the wrong one.
const (
	items  = "items"
	recent = "recent" // It has a ttl.
	tower  = "tower"  // It has one dense layer.

	dimension = 4
	mostRows  = 200
	ttl       = 5 * time.Second
)

var tableNames = []string{items, recent, tower}

// Tables is the value of `tables` for both models, in the configuration.
var Tables = tablesWith(false)

func tablesWith(itemsRetired bool) string {
	return fmt.Sprintf("[{name: items, format: fp32, dimension: %d, precision: exact, retired: %t}, "+
		"{name: recent, format: fp32, dimension: %[1]d, precision: exact, ttl: %[3]v, max_expiry_share: 1}, "+
		"{name: tower, format: fp32, dense: true}]", dimension, itemsRetired, ttl)
}

// idsOf returns every id that a table can have.
func idsOf(table string) (ids []uint64) {
	if table == tower {
		return []uint64{0}
	}
	for id := range uint64(mostRows) {
		ids = append(ids, id)
	}
	return ids
}

// rows has the bytes of a table's live rows, by id.
type rows map[uint64]string

// tables has a release's rows, by the table's bare name.
type tables map[string]rows

func emptyTables() tables { return tables{items: {}, recent: {}, tower: {}} }

func (t tables) clone() tables {
	clone := tables{}
	for name, held := range t {
		clone[name] = maps.Clone(held)
	}
	return clone
}

func (t tables) equal(other tables) bool { return maps.EqualFunc(t, other, maps.Equal) }

// lacksRowsOf reports whether going from other to t would delete a row.
func (t tables) lacksRowsOf(other tables) bool {
	for name, held := range other {
		for id := range held {
			if t[name][id] == "" {
				return true
			}
		}
	}
	return false
}

type stage string

const (
	loading stage = "loading"
	standby stage = "complete, and live nowhere"
	live    stage = "live"
	gone    stage = "retired or aborted"
)

// A release is what one must hold.
type release struct {
	name, model string
	stage       stage
	tables      tables
	dropped     time.Time // When one of its tables last was.
	filled      time.Time // When it was last imported into while live nowhere.
	receipts    wholeness
	// loads counts those that have ended, with rollbacks.
	loads int
}

// servedName is a table's name for hosts, and for `freshet drop`.
func (r *release) servedName(table string) string { return table + "@" + r.name }

// fullName is its name at the origin, and in exports.
func (r *release) fullName(table string) string {
	return strings.TrimSuffix(r.servedName(table), "@base")
}

func (r *release) noteImport() {
	r.loads++
	if r.stage != live {
		r.filled = time.Now()
	}
}

func in(stages ...stage) func(*release) bool {
	return func(r *release) bool { return slices.Contains(stages, r.stage) }
}

var (
	isServed = in(standby, live)
	exists   = in(loading, standby, live)
)

// A snapshot has copies of the releases that existed at one moment, by name.
type snapshot struct {
	at       time.Time
	releases map[string]*release
}

func (o *operator) snapshot(at time.Time) snapshot {
	s := snapshot{at, map[string]*release{}}
	for _, r := range o.releases {
		if exists(r) {
			then := *r
			then.tables = r.tables.clone()
			s.releases[r.name] = &then
		}
	}
	return s
}

// differs reports whether a release existed then and does now, with other rows.
func (s snapshot) differs(r *release) bool {
	then := s.releases[r.name]
	return then != nil && exists(r) && !then.tables.equal(r.tables)
}

// mayBePartial reports whether Freshet cannot tell that the snapshot has all of a release, so that it may ask before it deletes the rest.
func (s snapshot) mayBePartial(r *release) bool {
	then := s.releases[r.name]
	return (r.stage == loading || r.filled.After(s.at) || then.receipts == open || then.receipts == unsure) && then.tables.lacksRowsOf(r.tables)
}

// wouldCutBack reports whether going back would delete items, to a moment at which they surely had no receipt. That must be refused at first.
func (s snapshot) wouldCutBack(r *release) bool {
	then := s.releases[r.name]
	return (then.receipts == open || then.receipts == unvouched) && then.tables.lacksRowsOf(tables{items: r.tables[items]})
}

// drawRows returns new values for about half of a table's ids, or for its dense layer.
func (o *operator) drawRows(table string) rows {
	drawn := rows{}
	for _, id := range idsOf(table) {
		if table != tower && o.random.IntN(2) == 0 {
			continue
		}
		weights := make([]float32, dimension)
		for i := range weights {
			weights[i] = 1 + o.random.Float32()
		}
		drawn[id] = string(client.Encode(nil, client.FP32, weights))
	}
	return drawn
}

// flatten returns the ids in order, and their values end to end.
func (r rows) flatten() (ids []uint64, values []byte) {
	ids = slices.Sorted(maps.Keys(r))
	for _, id := range ids {
		values = append(values, r[id]...)
	}
	return ids, values
}

// compare names the first row that is not as wanted.
func (r rows) compare(want rows) error {
	all := maps.Clone(want)
	maps.Copy(all, r)
	wrong := slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(id uint64) bool { return r[id] == want[id] })
	if len(wrong) == 0 {
		return nil
	}
	return fmt.Errorf("%d rows differ, such as %d, which is %s and should be %s", len(wrong), wrong[0], describe(r[wrong[0]]), describe(want[wrong[0]]))
}

func describe(value string) string {
	if value == "" {
		return "absent"
	}
	return fmt.Sprintf("%x", value)
}
