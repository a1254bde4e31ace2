package backlog

// Copy enters another backlog's entry, with its base, for a row that is not pending here.
func (b *Backlog) Copy(from *Backlog, ticket Ticket) Ticket {
	if from.pool == b.pool {
		return b.join(ticket)
	}
	entry := from.At(ticket)
	return b.Add(&entry, from.Base(&entry))
}

// someBase stands for any base that is kept.
const someBase Base = 1

// Add enters a row that is not pending. value is what the receiver holds of it, or nil if that is not to be a base.
// If another backlog has the same entry, the two share its record.
func (b *Backlog) Add(entry *Entry, value []byte) Ticket {
	if value != nil && b.mayKeepBase(entry) {
		entry.Base = someBase
		if ticket, found := b.findTwin(entry); found {
			return b.join(ticket)
		}
		if base, kept := b.keepBase(entry, value); kept {
			entry.Base = base
			return b.join(b.pool.create(entry))
		}
	}
	return b.AddHashed(entry, value)
}

// AddHashed is Add, but keeps no more than a hash of the value.
func (b *Backlog) AddHashed(entry *Entry, value []byte) Ticket {
	entry.Base = NoBase
	if value != nil {
		entry.Base = hashedBase
	}
	ticket, found := b.findTwin(entry)
	if found {
		return b.join(ticket)
	}
	ticket = b.pool.create(entry)
	if value != nil {
		*b.pool.hashes.At(uint32(ticket)) = hashOf(value)
	}
	return b.join(ticket)
}

// isLate reports whether the receiver lacks an overdue row, once it lacks this one.
func (b *Backlog) isLate(entry *Entry) bool { return b.floors.Lowest(entry.Floor) < b.store.overdue }

// mayKeepBase leaves the last of the memory to the receivers that keep up.
func (b *Backlog) mayKeepBase(entry *Entry) bool {
	return !b.isLate(entry) || pressureOf(b.store.account) == relaxed
}

// keepBase copies a value. If there is no room, a receiver that keeps up takes that of an overdue base.
func (b *Backlog) keepBase(entry *Entry, value []byte) (base Base, kept bool) {
	base, kept = b.store.bases.keep(entry.Table, value)
	if !kept && !b.isLate(entry) && b.pool.evict(entry.Table) {
		return b.store.bases.keep(entry.Table, value)
	}
	return base, kept
}

// findTwin looks for a record of another backlog that says the same as an entry.
func (b *Backlog) findTwin(entry *Entry) (ticket Ticket, found bool) {
	for ticket, r := range b.pool.chain(entry.Ref) {
		if isTwin(r, entry) {
			return ticket, true
		}
	}
	return 0, false
}

// isTwin never gives a base to an entry that has none: it may be there because the receiver could not decode against that base.
func isTwin(r *record, entry *Entry) bool {
	if r.floor != entry.Floor || r.held != entry.Held {
		return false
	}
	sameBase := r.base == entry.Base || r.base.Kept() && entry.Base.Kept()
	sameState := (r.packed&deletedBit != 0) == entry.HeldDeleted
	return sameBase && sameState
}

// join makes a record an entry of this backlog.
func (b *Backlog) join(ticket Ticket) Ticket {
	r := b.pool.at(ticket)
	r.counters[b.lane] = guard(uint32(b.floors.Add(r.floor)))
	for int(r.ref.Table) >= len(b.tableRows) {
		b.tableRows = append(b.tableRows, 0)
	}
	b.tableRows[r.ref.Table]++
	if r.base == hashedBase {
		b.spilled++
	}
	b.rows++
	b.bytes += int64(r.bytes())
	if !r.intact() { // afterwards, so that the floor which was counted is the right one
		b.store.damaged = true
	}
	return ticket
}
