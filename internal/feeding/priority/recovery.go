package priority

// heatBuckets holds the overdue rows of a receiver that is past the bound.
//
// Nobody reads that receiver until the last of them has arrived, so all that
// counts is to finish soon. A row that is sent early and changes again may have
// to be sent twice, so the order is: least likely to change, for the link time
// that it takes. The hottest rows go last, and so arrive fresh.
type heatBuckets struct {
	calendar
	count int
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
func (q *scheduler) nextInRecovery() (ticket Ticket, found bool) {
	buckets := &q.heatBuckets
	for moves := 0; moves < maxMoves && q.deadlines.mayBePastLastCall(q.now); moves++ {
		ticket, born, found := q.oldest()
		age := q.now - born
		if !found || age < q.deadlines.lastCall() || age < q.deadlines.bound && buckets.count == 0 {
			break
		}
		row := q.row(ticket)
		q.deadlines.resize(born, -int64(row.bytes))
		buckets.count++
		q.putInBucket(ticket, row)
	}
	if buckets.count == 0 {
		return 0, false
	}
	q.price = price{} // no turns are being taken, so nothing steers it
	ticket, found = buckets.first()
	if !found {
		q.damaged = true
		return 0, false
	}
	buckets.dropFirst()
	return ticket, true
}

// mayBePastLastCall spares most calls a look at the oldest row.
func (d *deadlines) mayBePastLastCall(now tick) bool {
	return d.bound > 0 && (!d.older.empty() || d.cursor <= periodOf(now-d.lastCall()))
}

// putInBucket files a row by its heat.
func (q *scheduler) putInBucket(ticket Ticket, row *waiting) {
	heat := q.forecast.rates(q.now, row).writes / float32(row.bytes)
	bucket := place(within(bucketsInOctave*(log2(heat)-coldestBucket), 0, bucketCount-1))
	if row.place != inRecovery+bucket {
		row.place = inRecovery + bucket
		q.heatBuckets.add(ticket, int64(bucket), q.count)
	}
}
