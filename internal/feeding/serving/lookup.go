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
	lockedRows = 256
	// wholeAhead is how many rows ahead of its reading a lookup asks for the whole of each.
	wholeAhead = 7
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
	// validUntil is that of the last lookup.
	validUntil time.Duration
	// lent is the row that is being handed to the caller.
	lent row.Row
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
	return r.LookupMany(now, model, r.tableOf, keys, func(i int, r *row.Row) { found(i, *r) })
}

// LookupMany is Lookup with a table for each key.
func (r *Reader) LookupMany(now func() time.Duration, model partition.Model, tableOf []row.Table, keys []row.Key, found func(i int, r *row.Row)) error {
	r.model = model
	r.validUntil = Forever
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

// ValidUntil returns when the rows of the last successful Lookup may pass the bound, or Forever.
func (r *Reader) ValidUntil() time.Duration { return r.validUntil }

func (r *Reader) lookUpSome(now func() time.Duration, tableOf []row.Table, keys []row.Key, first int, found func(int, *row.Row)) error {
	defer r.reset()
	if err := r.place(tableOf[first:], keys[first:]); err != nil {
		return err
	}
	r.lock()
	defer r.unlock()
	r.readTogether(tableOf, keys, first, found)
	afterwards := now() // so that a pause while reading cannot outlast the proof
	for _, p := range r.locked {
		if err := r.views[p].copy.ready(afterwards); err != nil {
			return err
		}
		r.validUntil = min(r.validUntil, r.views[p].copy.validUntil())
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
	r.locked, r.byRow, r.lent = r.locked[:0], r.byRow[:0], row.Row{}
}

// readTogether takes each step for all its rows before the next: index, the start of the row, and
// only then reading. Asking for whole rows sooner would fill the processor's queue with a few
// of them, each waiting for its page table.
func (r *Reader) readTogether(tableOf []row.Table, keys []row.Key, first int, found func(int, *row.Row)) {
	views, lent := r.byRow, &r.lent
	var slots [lockedRows]store.Slot
	var tables [lockedRows]*store.Table
	var sets [lockedRows]*rowset.Table
	for i, v := range views {
		sets[i] = v.rowsOf(tableOf[first+i])
		if sets[i] != nil {
			tables[i] = sets[i].Table
		}
	}
	store.Locate(slots[:len(views)], tables[:len(views)], keys[first:])
	asked := 0
	for i, v := range views {
		for ; asked < min(i+wholeAhead, len(views)); asked++ {
			if slots[asked] != store.NoSlot {
				tables[asked].PrefetchRow(slots[asked], true)
			}
		}
		rows, key := v.copy.Partition.Rows, keys[first+i]
		switch {
		case slots[i] == store.NoSlot:
		case tables[i].Holds(slots[i], key):
			stored := rows.Borrow(sets[i], slots[i], lent)
			lent.Version = max(lent.Version, v.floor)
			found(first+i, lent)
			rows.Return(sets[i], slots[i], stored)
			continue
		default:
			rows.Read(sets[i], slots[i]) // it may be the row that is wanted, with a damaged key
		}
		rows.LendKey(sets[i], key, func(answer row.Row) {
			*lent = answer.AtLeast(v.floor)
			found(first+i, lent)
		})
	}
}

// Scan is Lookup for up to limit rows and tombstones, in order of key, from a
// key on. If there are more it returns where to go on. It is not counted as reads. validUntil is as for [Reader.ValidUntil].
func (c *Copy) Scan(now func() time.Duration, id row.Table, from, last row.Key, limit int, found func(row.Row)) (next row.Key, more bool, validUntil time.Duration, err error) {
	c.RLock()
	defer c.RUnlock()
	floor := c.floor()
	next, more = c.ScanRows(id, from, last, limit, func(r row.Row) { found(r.AtLeast(floor)) })
	return next, more, c.validUntil(), c.ready(now())
}
