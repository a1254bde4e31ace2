package feed

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// A Digests is about one table. With a thousand tables of a few rows in each partition, a comparison would be all
// round trips. So the questions about small tables that come next ride along, in Digests.More. Each is asked
// and answered just as if it had a message of its own, but it takes no place among the maxUnanswered.

const (
	// riderBytes is about what such a question takes on the wire, and riderRows is its work apart from its rows.
	riderBytes = 32
	riderRows  = 2
)

// appendDigests appends a comparison's next question with its riders, after any rows that a fill sends ahead of those.
func (s *Sender) appendDigests(now time.Duration, c *comparison, pace Pace, scratch *Scratch, out []*wire.Message) []*wire.Message {
	rows := maxDigestRows
	if pace.Serving || c.filling() {
		rows = firstRangeRows
	}
	first, isSmall := c.nextSmallTable()
	rows -= first
	digests := c.ask(s.feed, pace)
	for isSmall && len(digests.More) < min(pace.Bytes/riderBytes, maxRanges) {
		next, nextIsSmall := c.nextSmallTable()
		rows -= next
		if !nextIsSmall || rows < 0 {
			break
		}
		if !c.todo[len(c.todo)-1].askable() {
			out = s.appendFill(now, pace, scratch, out)
		}
		if !c.todo[len(c.todo)-1].askable() {
			break
		}
		rider := c.ask(s.feed, pace)
		rider.Scope = nil
		digests.More = append(digests.More, rider)
		c.unanswered[len(c.unanswered)-1].rides = true
		c.riders++
	}
	return append(out, &wire.Message{Body: &wire.Message_Digests{Digests: digests}})
}

// nextSmallTable reports whether the next question is about a whole table in one range, and returns its work in rows.
// A wide row counts as several, and no dense table is small.
func (c *comparison) nextSmallTable() (rows int, isSmall bool) {
	const usualWidth = 256
	if len(c.todo) == 0 {
		return 0, false
	}
	next := c.todo[len(c.todo)-1]
	id := next.table.ID()
	rows = max(next.table.Len(), next.theirRows) * max(id.Width()/usualWidth, 1)
	return riderRows + rows, next.bits == 0 && !id.Dense()
}

// answerDigests answers a question and its riders.
func (r *Receiver) answerDigests(context Context, digests *wire.Digests) (*wire.Differences, error) {
	if len(digests.More) > maxRanges {
		return nil, errMalformed
	}
	reply, err := r.answerQuestion(context, digests)
	if err != nil {
		return nil, err
	}
	context.Local = false // riders are many, so each gets only a short listing
	for _, rider := range digests.More {
		rider.Scope = digests.Scope
		answer, err := r.answerQuestion(context, rider)
		if err != nil {
			return nil, err
		}
		reply.More = append(reply.More, answer)
	}
	return reply, nil
}

func (r *Receiver) answerQuestion(context Context, digests *wire.Digests) (*wire.Differences, error) {
	table, err := r.partition.tableNamed(digests.Table)
	if err != nil {
		return nil, err
	}
	r.audited = digests.Scope.GetValues()
	if r.audited && r.Verifying() {
		r.verifiedTables[table.ID()] = true
	}
	return r.compare(context, table, digests)
}

// HandleDifferences takes the receiver's reply to a Digests.
func (s *Sender) HandleDifferences(now time.Duration, reply *wire.Differences) error {
	err := s.takeAnswer(now, reply)
	for i := 0; i < len(reply.More) && err == nil && !s.feed.partition.Rows.Damaged(); i++ {
		err = s.takeAnswer(now, reply.More[i])
	}
	return err
}
