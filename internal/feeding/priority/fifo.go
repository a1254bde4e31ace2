package priority

import (
	"iter"
	"unsafe"

	"github.com/larkfeed/freshet/internal/storage/paged"
)

// fifo is a first-in, first-out queue of rows, in chunks. The zero value is empty.
type fifo struct {
	head, tail chunkID
	// filled is a copy of the tail's to, so that a push only writes to its chunk and need not wait for it.
	filled uint8
}

// chunk holds tickets[from:to], which is never empty. The state of tickets[from:asked] has been prefetched.
type chunk struct {
	next            chunkID
	from, asked, to uint8
	tickets         [chunkTickets]Ticket
}

// chunkID is one more than a chunk's number, or zero for none. It is no pointer,
// since the garbage collector would follow every queue from chunk to chunk, at a cache miss for each.
type chunkID uint32

const (
	chunkTickets = 62
	chunkBytes   = int64(unsafe.Sizeof(chunk{}))
	pageChunks   = 16
)

// chunks hands out the lowest chunk that is free, so that the last pages fall out of use as a backlog shrinks.
type chunks struct {
	// Pages are slices: Go checks a pointer to an array by reading through it, which is a second cache miss.
	pages   [][]chunk
	numbers paged.Numbers
}

func (c *chunks) at(id chunkID) *chunk { return &c.pages[(id-1)/pageChunks][(id-1)%pageChunks] }

func (c *chunks) take() chunkID {
	number := c.numbers.Take()
	if int(number/pageChunks) == len(c.pages) {
		c.pages = append(c.pages, make([]chunk, pageChunks))
	}
	id := chunkID(number + 1)
	taken := c.at(id)
	taken.next, taken.from, taken.asked, taken.to = 0, 0, 0, 0
	return id
}

func (c *chunks) release(id chunkID) { c.numbers.Release(uint32(id - 1)) }

// trim frees the pages that have been of no use since the last call, and returns the size of the rest.
func (c *chunks) trim() (bytes int64) {
	kept := int(c.numbers.TakeRecentEnd()+pageChunks-1) / pageChunks
	clear(c.pages[kept:])
	c.pages = c.pages[:kept]
	return int64(kept) * pageChunks * chunkBytes
}

func (q *fifo) empty() bool { return q.head == 0 }

func (q *fifo) push(ticket Ticket, supply *chunks) {
	switch {
	case q.empty():
		q.head = supply.take()
		q.tail, q.filled = q.head, 0
	case q.filled == chunkTickets:
		next := supply.take()
		supply.at(q.tail).next = next
		q.tail, q.filled = next, 0
	}
	tail := supply.at(q.tail)
	tail.tickets[q.filled] = ticket
	q.filled++
	tail.to = q.filled
}

// appendEnd appends the places that the next push will write to, unless it begins a chunk.
func (q *fifo) appendEnd(places []*byte, supply *chunks) []*byte {
	if q.empty() || q.filled == chunkTickets {
		return places
	}
	tail := supply.at(q.tail)
	return append(places, &tail.to, (*byte)(unsafe.Pointer(&tail.tickets[q.filled])))
}

// pop removes and returns the first row. The queue must not be empty.
func (q *fifo) pop(supply *chunks) Ticket {
	head := supply.at(q.head)
	ticket := head.tickets[head.from]
	head.from++
	if head.from == head.to {
		supply.release(q.head)
		if q.head = head.next; q.empty() {
			q.tail = 0
		}
	}
	return ticket
}

// takeAll moves all of another queue to the end of this one.
func (q *fifo) takeAll(other *fifo, supply *chunks) {
	switch {
	case other.empty():
	case q.empty():
		*q = *other
	default:
		supply.at(q.tail).next = other.head
		q.tail, q.filled = other.tail, other.filled
	}
	*other = fifo{}
}

// all yields the rows in order.
func (q *fifo) all(supply *chunks) iter.Seq[Ticket] {
	return func(yield func(Ticket) bool) {
		for id := q.head; id != 0; id = supply.at(id).next {
			c := supply.at(id)
			for _, ticket := range c.tickets[c.from:c.to] {
				if !yield(ticket) {
					return
				}
			}
		}
	}
}
