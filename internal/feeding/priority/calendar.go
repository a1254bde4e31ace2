package priority

import (
	"math"
	"unsafe"

	"github.com/larkfeed/freshet/internal/storage/prefetch"
)

// calendar orders rows by a whole number, their key, and those with equal keys by arrival.
// It is one plain queue for each of the last size keys up to the latest that it was given.
// Rows with earlier keys share one more queue, which comes first.
//
// Nothing is ever taken out of the middle of a queue, since that costs cache misses which cannot be
// prefetched. The owner knows each row's present key, and an entry under any other key is stale: it is
// dropped when it comes first. So a row that is added at 70 and again at 40 leaves at 40, and its entry at 70 is skipped.
type calendar struct {
	owner  keyed
	queues []fifo
	older  fifo
	size   int64 // a power of two
	latest int64
	cursor int64 // latest-size < cursor <= latest, and the queues before it are empty

	supply chunks
	// arrivals are entries that have yet to be put in their queues; see settle. earliest is their lowest key.
	arrivals []arrival
	earliest int64
	// entries counts the stale ones too.
	entries int
	// swept is the queue, counted back from the latest, that sweep is at. It has sweepLeft more entries to look at there.
	swept     int64
	sweepLeft int
}

type arrival struct {
	ticket Ticket
	key    int64
}

// keyed is the owner of a calendar.
type keyed interface {
	// key returns the key with which a row was last added, if the row is still in the calendar.
	key(ticket Ticket) (key int64, present bool)
	// Prefetch prepares for that.
	Prefetch(tickets []Ticket)
}

const longAgo = -1 << 60

func newCalendar(owner keyed, size int) calendar {
	return calendar{owner: owner, size: int64(size), latest: longAgo, cursor: longAgo}
}

// place returns where a key's queue is among the queues.
func (c *calendar) place(key int64) int { return int(key & (c.size - 1)) }

func (c *calendar) isOlder(key int64) bool { return key <= c.latest-c.size }

func (c *calendar) queue(key int64) *fifo {
	if c.isOlder(key) {
		return &c.older
	}
	return &c.queues[c.place(key)]
}

// add files a row under the key that the owner now gives for it. rows is how many the owner has.
func (c *calendar) add(ticket Ticket, key int64, rows int) {
	if c.queues == nil {
		c.queues = make([]fifo, c.size)
	}
	if key > c.latest {
		c.advance(key)
	}
	if !c.isOlder(key) {
		c.cursor = min(c.cursor, key)
	}
	if len(c.arrivals) == 0 || key < c.earliest {
		c.earliest = key
	}
	if c.arrivals = append(c.arrivals, arrival{ticket, key}); len(c.arrivals) == prefetch.Batch {
		c.settle()
	}
	c.entries++
	const mostEntriesPerRow, few = 8, 4096
	if c.entries > mostEntriesPerRow*rows+few {
		c.sweep()
	}
}

// settle puts the arrivals in their queues. It must precede any look at a queue that one of them may belong in.
// A queue and the end of its last chunk are seldom in the cache, so it asks for each of those for all arrivals together.
func (c *calendar) settle() {
	queues, ends := make([]*fifo, 0, prefetch.Batch), make([]*byte, 0, 2*prefetch.Batch)
	for _, a := range c.arrivals {
		queues = append(queues, c.queue(a.key))
	}
	prefetch.Each(queues, 1)
	for _, queue := range queues {
		ends = queue.appendEnd(ends, &c.supply)
	}
	prefetch.Each(ends, 1)
	for i, a := range c.arrivals {
		queues[i].push(a.ticket, &c.supply)
	}
	c.arrivals = c.arrivals[:0]
}

// awaits reports whether an arrival has a key up to the given one.
func (c *calendar) awaits(key int64) bool { return len(c.arrivals) > 0 && c.earliest <= key }

// advance makes a key the latest, and moves the queues that are then too early to the shared one.
func (c *calendar) advance(key int64) {
	for ; c.cursor <= min(c.latest, key-c.size); c.cursor++ {
		c.older.takeAll(&c.queues[c.place(c.cursor)], &c.supply)
	}
	if c.cursor > c.latest {
		c.cursor = key
	}
	c.latest = key
}

// isLive reports whether an entry in the queue of a key is not stale.
func (c *calendar) isLive(ticket Ticket, filed int64) bool {
	key, present := c.owner.key(ticket)
	return present && (key == filed || c.isOlder(key) && c.isOlder(filed))
}

// first returns the first row.
func (c *calendar) first() (ticket Ticket, found bool) {
	ticket, _, found = c.firstWithin(math.MaxInt)
	return ticket, found
}

// firstWithin returns the first row and its key, which is longAgo for the shared queue.
// It gives up after dropping so many stale entries.
func (c *calendar) firstWithin(mostStale int) (ticket Ticket, key int64, found bool) {
	for ; c.entries > 0 && mostStale > 0; mostStale-- {
		key = c.firstKey()
		head := c.supply.at(c.queue(key).head)
		c.lookAhead(head)
		if ticket = head.tickets[head.from]; c.isLive(ticket, key) {
			return ticket, key, true
		}
		c.dropFirst()
	}
	return 0, 0, false
}

// firstKey returns the key of the first queue that has an entry. There must be one.
func (c *calendar) firstKey() int64 {
	if c.awaits(c.cursor) {
		c.settle()
	}
	if !c.older.empty() {
		return longAgo
	}
	for c.cursor < c.latest && c.queues[c.place(c.cursor)].empty() {
		if c.cursor++; c.awaits(c.cursor) {
			c.settle()
		}
	}
	return c.cursor
}

// lookAhead prefetches the next rows of a chunk, several at a time so that their waits overlap.
func (c *calendar) lookAhead(head *chunk) {
	const least, most = 6, 24
	if head.asked >= min(head.from+least, head.to) {
		return
	}
	end := min(head.from+most, head.to)
	c.owner.Prefetch(head.tickets[max(head.asked, head.from):end])
	head.asked = end
}

// dropFirst removes the entry that first has just returned.
func (c *calendar) dropFirst() {
	c.queue(c.firstKey()).pop(&c.supply)
	c.entries--
}

// sweep bounds the stale entries of a calendar whose rows come and go without ever being first.
// It looks at a few entries, and puts those that are live back at the end of their queue.
func (c *calendar) sweep() {
	const looks = 8
	c.settle()
	for range looks {
		key := c.latest - c.swept
		queue := c.queue(key)
		if queue.empty() || c.sweepLeft == 0 {
			c.swept = (c.swept + 1) % (c.size + 1)
			c.sweepLeft = looks
			continue
		}
		if ticket := queue.pop(&c.supply); c.isLive(ticket, key) {
			queue.push(ticket, &c.supply)
			c.sweepLeft--
		} else {
			c.entries--
			c.sweepLeft = looks // it stays with a queue for as long as that pays
		}
	}
}

// clear drops every entry.
func (c *calendar) clear() {
	if c.entries > 0 {
		clear(c.queues)
		c.older, c.entries, c.supply, c.arrivals = fifo{}, 0, chunks{}, nil
	}
}

// trim frees what has fallen out of use, and returns the size of the rest.
func (c *calendar) trim() (bytes int64) {
	if bytes = c.supply.trim(); c.entries == 0 {
		return 0
	}
	return bytes + c.size*int64(unsafe.Sizeof(fifo{}))
}
