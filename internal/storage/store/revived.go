package store

// revivedOverhead is about what the map takes for each revived row.
const revivedOverhead = 20

// revivedRows holds the wide records of a table's revived rows. The zero value is empty.
//
// Nearly all of a table's rows may gather here while no slot may change. They must not take their memory twice when
// they move on. So they lie in a slab, which Compact empties from its end, and cuts short after each step.
type revivedRows struct {
	slab *Slab
	// numbers and owners are each other's inverse. A record counts only if both agree, so a flipped bit in either shows as a damaged row.
	numbers map[Slot]uint32
	owners  []Slot
	// leaving says that Compact has begun to move the rows, and so goes on until none is left.
	leaving bool
}

func (r *revivedRows) count() int { return len(r.numbers) }

func (r *revivedRows) bytes() int64 {
	if r.slab == nil {
		return 0
	}
	return r.slab.Bytes() + int64(4*cap(r.owners)+revivedOverhead*r.count())
}

func (r *revivedRows) number(slot Slot) (number uint32, found bool) {
	number, found = r.numbers[slot]
	return number, found && int(number) < len(r.owners) && r.owners[number] == slot
}

// record returns nil for a row that is not revived.
func (r *revivedRows) record(slot Slot) []byte {
	if number, found := r.number(slot); found {
		return r.slab.At(number)
	}
	return nil
}

// add returns a record for a row that has none.
func (r *revivedRows) add(slot Slot, width int) []byte {
	if r.slab == nil {
		r.slab, r.numbers = NewSlab(width), map[Slot]uint32{}
	}
	number := r.slab.Allocate()
	if int(number) == len(r.owners) {
		r.owners = append(r.owners, NoSlot)
	}
	r.numbers[slot], r.owners[number] = number, slot
	return r.slab.At(number)
}

// forget frees a row's record, if it has one. No other record moves.
func (r *revivedRows) forget(slot Slot) {
	if number, found := r.number(slot); found {
		r.owners[number] = NoSlot
		r.slab.Free(number)
	}
	if delete(r.numbers, slot); r.count() == 0 {
		r.close()
	}
}

// last returns the row of the highest record, or NoSlot. It drops the free records above that, so trim must follow before any add.
func (r *revivedRows) last() Slot {
	for ; len(r.owners) > 0; r.owners = r.owners[:len(r.owners)-1] {
		highest := len(r.owners) - 1
		if slot := r.owners[highest]; slot != NoSlot {
			if number, found := r.number(slot); found && int(number) == highest {
				return slot
			}
		}
	}
	return NoSlot
}

// trim ends a step of Compact, and returns the memory above the last row.
func (r *revivedRows) trim() {
	if r.last() == NoSlot {
		r.close()
		return
	}
	r.slab.nextFree, r.leaving = noRecord, true
	r.slab.Truncate(uint32(len(r.owners)))
}

func (r *revivedRows) close() {
	if r.slab != nil {
		r.slab.Close()
		*r = revivedRows{}
	}
}
