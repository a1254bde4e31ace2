package priority

// heatBuckets holds the overdue rows of a receiver that is past the bound.
//
// Nobody reads that receiver until the last of them has arrived, so all that
// counts is to finish soon. A row that is sent early and changes again may have
// to be sent twice, so the order is: least likely to change, for the link time
// that it takes. The hottest rows go last, and so arrive fresh.
type heatBuckets struct {
	lists *lists // shared with turns, since no row is in both
	first int
	count int
	// lowest is at or below the lowest bucket in use.
	lowest int
}

const (
	bucketCount     = 128
	bucketsInOctave = 4
	// coldestBucket is log2 of the lowest writes for each byte, in a target, that is told apart.
	coldestBucket = -20
)

// nextInRecovery returns the next row if the receiver is past the bound.
//
// Recovery begins at the bound, and takes in every row past the last call.
// So when it ends the receiver has a margin, and does not drop out again.
func (q *scheduler) nextInRecovery() (Ticket, bool) {
	s := &q.heatBuckets
	for moves := 0; moves < maxMoves && q.deadlines.bound > 0 && s.count < q.count; moves++ {
		ticket := q.deadlines.oldest()
		row := q.row(ticket)
		if age := q.now - q.born(row); age < q.deadlines.lastCall() || age < q.deadlines.bound && s.count == 0 {
			break
		}
		q.deadlines.remove(ticket, q.born(row), row.bytes)
		s.count++
		q.putInBucket(ticket, row)
	}
	if s.count == 0 {
		return 0, false
	}
	q.price = price{} // no turns are being taken, so nothing steers it
	for ; ; s.lowest++ {
		if ticket, found := s.lists.first(s.first + s.lowest); found {
			return ticket, true
		}
	}
}

func (q *scheduler) putInBucket(ticket Ticket, row *waiting) {
	heat := q.forecast.rates(q.now, row).writes / float32(row.bytes)
	bucket := int(within(bucketsInOctave*(log2(heat)-coldestBucket), 0, bucketCount-1))
	s := &q.heatBuckets
	s.lists.remove(ticket)
	s.lists.push(s.first+bucket, ticket)
	s.lowest = min(s.lowest, bucket)
}
