package snapshot

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/larkfeed/freshet/client"
)

// Under TorchRec's managed collisions a matrix has a row for each slot, and three tensors say which raw id has which slot.
// Each rank's last slot is shared by its ids that have none. An import publishes what a mirror does (python/src/freshet/slots.py):
// each id's row, and the shared row of rank n under the id freeSlot - n.

// freeSlot is TorchRec's id for a slot that no id has.
const freeSlot = math.MaxInt64

// mostRanks is how many ids, from freeSlot down, are kept for shared rows.
const mostRanks = 1 << 16

// isSharedRow reports whether an id is that of some rank's shared row. Rankers count the ranks by these rows.
func isSharedRow(id uint64) bool { return freeSlot-id < mostRanks }

// tablesOfSlots returns those that the files have under managed collisions.
func (c *contents) tablesOfSlots() map[client.Table]bool {
	tables := map[client.Table]bool{}
	for _, s := range c.sources {
		for _, b := range s.blocks {
			tables[b.table] = tables[b.table] || b.hasSlots
		}
	}
	return tables
}

// slotTensors are the ids in ascending order, the slot of each, and the slots at which the ranks begin and end.
var slotTensors = []string{"_mch_sorted_raw_ids", "_mch_remapped_ids_mapping", "_output_segments_tensor"}

// resolveSlots turns each matrix of slots whose map is in the files into rows and ids. checkUnwrapped refuses the others.
func (a *assignment) resolveSlots() error {
	var managers []string
	for _, b := range a.blocks {
		collection, _, isManaged := strings.Cut(b.weights.Name, "_embedding_module.")
		if !isManaged || b.ids != nil || len(b.weights.Shape) != 2 {
			continue
		}
		manager := collection + "_managed_collision_collection._managed_collision_modules." + lastPart(stemOf(b.weights)) + "."
		parts := a.slotMapOf(b, manager)
		if len(parts) < len(slotTensors) {
			continue
		}
		if err := b.keyByRawID(parts); err != nil {
			return err
		}
		managers = append(managers, manager)
	}
	// A manager's other tensors only choose what to evict.
	for _, manager := range managers {
		a.foreign = slices.DeleteFunc(a.foreign, func(t *tensor) bool { return strings.HasPrefix(t.Name, manager) })
	}
	return nil
}

// slotMapOf returns those of slotTensors that were saved with a matrix, in that order.
func (a *assignment) slotMapOf(b *block, manager string) (parts []*tensor) {
	for _, name := range slotTensors {
		at := slices.IndexFunc(a.foreign, func(t *tensor) bool {
			return t.Name == manager+name && t.source().save() == b.source.save() && holdsIDs(t)
		})
		if at >= 0 {
			parts = append(parts, a.foreign[at])
		}
	}
	return parts
}

func (b *block) keyByRawID(parts []*tensor) error {
	var numbers [][]uint64
	for _, t := range parts {
		packed, err := t.readAll()
		if err != nil {
			return t.errorf("cannot be read: %w", err)
		}
		numbers = append(numbers, widen(t.Type, packed))
	}
	bounds, found := rankBounds(parts[0], numbers[0], numbers[2])
	if !found {
		return b.errorf("has a row for each slot, and %s is of another number of ranks than %s, as after a resume on fewer: "+
			"save the sharded model with torch.distributed.checkpoint, in its own format", parts[2].Name, parts[0].Name)
	}
	slots, ids, err := usedSlots(b.weights.Shape[0], numbers[0], numbers[1], bounds)
	if err != nil {
		return b.errorf("has a row for each slot, and %s %w: save the model again", parts[0].Name, err)
	}
	b.weights, b.hasSlots = someRows(b.weights, slots), true
	b.ids = &tensor{Name: parts[0].Name, Type: "I64", Shape: b.weights.Shape[:1], Bytes: 8 * int64(len(ids)), shards: parts[0].shards}
	b.ids.derive = func(first, count int64) ([]byte, error) {
		return binary.Append(nil, binary.LittleEndian, ids[first:first+count])
	}
	return nil
}

// rankBounds returns the slots at which the ranks end. After a resume on fewer ranks TorchRec goes on recording the earlier
// run's, so the shards of the ids come first. Either counts only if each rank's ids ascend to a free slot.
func rankBounds(sorted *tensor, rawIDs, recorded []uint64) (ends []uint64, found bool) {
	fit := func(ends []uint64) bool {
		start := uint64(0)
		for _, end := range ends {
			if end <= start || end > uint64(len(rawIDs)) || rawIDs[end-1] != freeSlot ||
				!slices.IsSortedFunc(rawIDs[start:end], func(a, b uint64) int { return cmp.Compare(int64(a), int64(b)) }) {
				return false
			}
			start = end
		}
		return true
	}
	for _, part := range sorted.shards {
		ends = append(ends, uint64(part.corner[0]+part.Shape[0]))
	}
	ends = slices.Compact(slices.Sorted(slices.Values(ends)))
	// The first bound is 0, and the list is padded with -1.
	recorded = slices.DeleteFunc(recorded, func(bound uint64) bool { return int64(bound) <= 0 })
	switch {
	case !fit(ends): // the ranks' parts were gathered
		return recorded, fit(recorded)
	case sorted.source().isDistributed(), slices.Equal(ends, recorded):
		return ends, true
	default:
		return ends, !fit(recorded)
	}
}

// usedSlots returns the slots that are published, in ascending order, and the id of each.
func usedSlots(rows int64, rawIDs, slotOf, bounds []uint64) (slots []int64, ids []uint64, err error) {
	if int64(len(rawIDs)) != rows || int64(len(slotOf)) != rows {
		return nil, nil, errors.New("is for another number of slots")
	}
	idOf, listed, used := make([]uint64, rows), make([]bool, rows), make([]bool, rows)
	for i, slot := range slotOf {
		if slot >= uint64(rows) || listed[slot] {
			return nil, nil, errors.New("does not give each slot one entry")
		}
		idOf[slot], listed[slot], used[slot] = rawIDs[i], true, rawIDs[i] != freeSlot
	}
	// The first bound is 0, and the list is padded with -1.
	ends := slices.DeleteFunc(bounds, func(bound uint64) bool { return int64(bound) <= 0 })
	if len(ends) == 0 || slices.Max(ends) != uint64(rows) {
		return nil, nil, errors.New("has ranks that do not cover the slots")
	}
	for rank, end := range ends {
		if used[end-1] {
			return nil, nil, errors.New("gives an id the last slot of a rank")
		}
		idOf[end-1], used[end-1] = freeSlot-uint64(rank), true
	}
	for slot := range rows {
		if used[slot] {
			slots, ids = append(slots, slot), append(ids, idOf[slot])
		}
	}
	return slots, ids, nil
}

// someRows returns the matrix that has only these rows of another. They must be in ascending order.
func someRows(whole *tensor, rows []int64) *tensor {
	width := whole.Bytes / whole.Shape[0]
	some := *whole
	some.Shape, some.Bytes = []int64{int64(len(rows)), whole.Shape[1]}, width*int64(len(rows))
	some.derive = func(first, count int64) ([]byte, error) {
		values := make([]byte, 0, count*width)
		for wanted := rows[first : first+count]; len(wanted) > 0; {
			start := wanted[0]
			end := min(start+count, whole.Shape[0])
			span, err := whole.readRows(start, end-start)
			if err != nil {
				return nil, err
			}
			for ; len(wanted) > 0 && wanted[0] < end; wanted = wanted[1:] {
				values = append(values, span[(wanted[0]-start)*width:][:width]...)
			}
		}
		return values, nil
	}
	return &some
}
