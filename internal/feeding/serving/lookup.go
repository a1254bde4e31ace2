package serving

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
	"github.com/larkfeed/freshet/internal/storage/store"
)

const (
	// lockedRows is how many rows a lookup reads before it lets writers in.
	lockedRows = 128
	// lentRows is how many of those it hands over at once. They and their copies fit in a processor's nearest cache.
	lentRows = 16
)

// Reader looks up rows across a node's copies. A lookup mostly waits for memory,
// and has only a few rows in each partition. So it locks all that it touches,
// and waits for their rows together. A Reader is for one goroutine at a time.
type Reader struct {
	node *Node
	// model is that of the present lookup, which reads the copies of no other.
	model partition.Model
	// locked lists the partitions in use, and views has them by partition.
	locked []partition.ID
	views  []view
	// byRow points into views.
	byRow []*view
	// tableOf is for Lookup to call LookupMany with.
	tableOf []row.Table
	// expiry is that of the last lookup.
	expiry time.Duration
	// rows has those that are being handed over.
	rows [lentRows]row.Row
}

type view struct {
	copy *Copy
	// id is the table that was last asked for, and table its rows, or nil if the copy has none.
	id    row.Table
	table *rowset.Table
	// floor is the copy's, while it is locked.
	floor row.Version
}

// floor returns the lowest version that clients may be shown; see history.Resumes. The lock must be held.
func (c *Copy) floor() row.Version {
	rows := c.Partition.Rows
	return rows.History.Resumes.Floor(rows.Frontier)
}

// rowsOf is called under the copy's lock.
func (v *view) rowsOf(id row.Table) *rowset.Table {
	if v.id != id {
		v.id = id
		v.table = v.copy.Partition.Rows.Existing(id)
	}
	return v.table
}

// NewReader returns a reader, which is worth keeping for many lookups.
func (n *Node) NewReader() *Reader {
	return &Reader{node: n, views: make([]view, n.Options().Partitions)}
}

// Lookup calls found for each key in turn, with a row of the model that is good only during
// that call. A row that does not exist has a nil value, and still a version.
// now must include the jump that freeze.Detector.ForCaller gives for this lookup.
// If the error is not nil it is a *NotReady, and what was found must not be served.
func (r *Reader) Lookup(now func() time.Duration, model partition.Model, id row.Table, keys []row.Key, found func(i int, r row.Row)) error {
	r.tableOf = r.tableOf[:0]
	for range keys {
		r.tableOf = append(r.tableOf, id)
	}
	return r.LookupMany(now, model, r.tableOf, keys, func(first int, rows []row.Row) {
		for i := range rows {
			found(first+i, rows[i])
		}
	})
}

// LookupMany is Lookup with a table for each key. It gives found several rows at a time, and the number of the first.
// They are checked only after that call, so a checksum that it makes of them is that of the rows as they were stored.
func (r *Reader) LookupMany(now func() time.Duration, model partition.Model, tableOf []row.Table, keys []row.Key, found func(first int, rows []row.Row)) error {
	r.model = model
	r.expiry = NoExpiry
	for first := 0; first < len(keys); first += lockedRows {
		if err := r.lookUpSome(now, tableOf, keys[:min(first+lockedRows, len(keys))], first, found); err != nil {
			return err
		}
	}
	return nil
}

// LayerBytes adds up the present sizes of the dense layers among some keys whose versions are above known.
// It reads no value, and proves nothing: the layers may have been replaced by the time that they are looked up.
func (r *Reader) LayerBytes(model partition.Model, tableOf []row.Table, keys []row.Key, known row.Version) (bytes int) {
	for i, key := range keys {
		if !tableOf[i].Dense() {
			continue
		}
		if c := r.node.Copy(model.Copy(partition.Of(key, len(r.views)))); c != nil {
			bytes += c.valueBytes(tableOf[i], key, known)
		}
	}
	return bytes
}

func (c *Copy) valueBytes(id row.Table, key row.Key, known row.Version) int {
	c.RLock()
	defer c.RUnlock()
	table := c.Partition.Rows.Existing(id)
	if table == nil {
		return 0
	}
	slot, present := table.Find(key)
	if !present {
		return 0
	}
	if r := table.Row(slot).AtLeast(c.floor()); r.Version > known {
		return len(r.Value)
	}
	return 0
}

// Expiry returns when the rows of the last successful Lookup may pass the bound, or NoExpiry.
func (r *Reader) Expiry() time.Duration { return r.expiry }

func (r *Reader) lookUpSome(now func() time.Duration, tableOf []row.Table, keys []row.Key, first int, found func(int, []row.Row)) error {
	defer r.reset()
	if err := r.place(tableOf[first:], keys[first:]); err != nil {
		return err
	}
	r.lock()
	defer r.unlock()
	if c := r.readTogether(tableOf, keys, first, found); c != nil {
		return &NotReady{Copy: c.ID, Reason: Repairing, Age: c.Age(now())}
	}
	afterwards := now() // so that a pause while reading cannot outlast the proof
	for _, p := range r.locked {
		if err := r.views[p].copy.ready(afterwards); err != nil {
			return err
		}
		r.expiry = min(r.expiry, r.views[p].copy.expiry())
	}
	return nil
}

// place finds the copy of each key, and has it count the lookup.
func (r *Reader) place(tableOf []row.Table, keys []row.Key) error {
	draw := uint64(tableOf[0].Key(r.node.lookups.Add(1))) // a key is a number scrambled
	for i, key := range keys {
		p := partition.Of(key, len(r.views))
		v := &r.views[p]
		if v.copy == nil {
			v.copy = r.node.Copy(r.model.Copy(p))
			if v.copy == nil {
				return &NotReady{Copy: r.model.Copy(p), Reason: Stopped, Age: replica.UnknownAge}
			}
			r.locked = append(r.locked, p)
		}
		v.copy.sampler.Observe(tableOf[i], key, draw+uint64(i))
		r.byRow = append(r.byRow, v)
	}
	return nil
}

func (r *Reader) lock() {
	slices.Sort(r.locked)
	for _, p := range r.locked {
		v := &r.views[p]
		v.copy.RLock()
		v.floor = v.copy.floor()
	}
}

func (r *Reader) unlock() {
	for _, p := range r.locked {
		r.views[p].copy.RUnlock()
	}
}

func (r *Reader) reset() {
	for _, p := range r.locked {
		r.views[p] = view{}
	}
	clear(r.rows[:]) // or an idle reader would keep replaced layers in memory
	r.locked, r.byRow = r.locked[:0], r.byRow[:0]
}

// readTogether takes each step for all its rows before the next: index, the start of the row, and
// only then reading. Asking for whole rows sooner would fill the processor's queue with a few
// of them, each waiting for its page table. If a bit flips in what it has handed over, it returns that row's copy.
func (r *Reader) readTogether(tableOf []row.Table, keys []row.Key, first int, found func(int, []row.Row)) (flipped *Copy) {
	var slots [lockedRows]store.Slot
	var tables [lockedRows]*store.Table
	var sets [lockedRows]*rowset.Table
	views := r.byRow
	for i, v := range views {
		if sets[i] = v.rowsOf(tableOf[first+i]); sets[i] != nil {
			tables[i] = sets[i].Table
		}
	}
	store.Locate(slots[:len(views)], tables[:len(views)], keys[first:])
	var loans [lentRows]rowset.Loan
	for start, asked := 0, 0; start < len(views); start += lentRows {
		rows := r.rows[:min(lentRows, len(views)-start)]
		for j := range rows {
			i, loan := start+j, &loans[j]
			for ; asked <= min(i+lentRows, len(views)-1); asked++ {
				if slots[asked] != store.NoSlot {
					tables[asked].PrefetchRow(slots[asked], true)
				}
			}
			loan.Set, loan.Table, loan.Key, loan.Floor, loan.Slot = views[i].copy.Partition.Rows, sets[i], keys[first+i], views[i].floor, slots[i]
			loan.Borrow(&rows[j])
		}
		found(first+start, rows)
		for j := range rows {
			if !loans[j].Return(&rows[j]) {
				return views[start+j].copy
			}
		}
	}
	return nil
}

// Scan is Lookup for up to limit rows and tombstones, in order of key, from a
// key on. If there are more it returns where to go on. It is not counted as reads. The expiry is as for [Reader.Expiry].
func (c *Copy) Scan(now func() time.Duration, id row.Table, from, last row.Key, limit int, found func(row.Row)) (next row.Key, more bool, expiry time.Duration, err error) {
	c.RLock()
	defer c.RUnlock()
	floor := c.floor()
	next, more = c.ScanRows(id, from, last, limit, func(r row.Row) { found(r.AtLeast(floor)) })
	return next, more, c.expiry(), c.ready(now())
}
