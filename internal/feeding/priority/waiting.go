package priority

// waiting is a row in a scheduler. It takes 32 bytes. The zero value is a ticket that is not waiting.
type waiting struct {
	table uint32
	born  uint32 // the low bits of a tick
	bytes uint32 // never zero
	// drift is how far the row has moved from the receiver's value, by its measure.
	drift float32
	// writes and reads are copies from the meters, so that a look at its turn needs nothing else of the row.
	writes, reads window
	cohort        cohortID
	step          uint8 // the size class of its first write
	measure       measure
	place         place
}

// place says where a waiting row is filed: the low bits of its turn, or inRecovery plus its heat bucket.
type place uint32

const inRecovery place = 1 << 31

func placeOfTurn(turn tick) place { return place(turn) % inRecovery }

// filedAt is the inverse of placeOfTurn.
func (q *scheduler) filedAt(p place) tick {
	latest := tick(q.turns.latest)
	return latest - tick(placeOfTurn(latest-tick(p)))
}

func (q *scheduler) born(row *waiting) tick { return q.now - tick(uint32(q.now)-row.born) }

// row returns a ticket's row, or nil if it is not waiting.
func (q *scheduler) row(ticket Ticket) *waiting {
	if row := q.rows.Find(uint32(ticket)); row != nil && row.bytes != 0 {
		return row
	}
	return nil
}

// byTurn, byBirth and byHeat are the scheduler as the owner of each of its calendars.
type (
	byTurn  struct{ *scheduler }
	byBirth struct{ *scheduler }
	byHeat  struct{ *scheduler }
)

func (q byTurn) key(ticket Ticket) (int64, bool) {
	if row := q.row(ticket); row != nil && row.place < inRecovery {
		return int64(q.filedAt(row.place)), true
	}
	return 0, false
}

func (q byBirth) key(ticket Ticket) (int64, bool) {
	if row := q.row(ticket); row != nil && row.place < inRecovery {
		return periodOf(q.born(row)), true
	}
	return 0, false
}

func (q byHeat) key(ticket Ticket) (int64, bool) {
	if row := q.row(ticket); row != nil && row.place >= inRecovery {
		return int64(row.place - inRecovery), true
	}
	return 0, false
}
