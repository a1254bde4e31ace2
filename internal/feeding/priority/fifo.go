package priority

import "unsafe"

// fifo is a first-in, first-out queue of rows, in chunks. The zero value is empty.
type fifo struct {
	head, tail *chunk
	// filled is a copy of tail.to, so that a push only writes to its chunk and need not wait for it.
	filled uint8
}

// chunk holds tickets[from:to], which is never empty. The state of tickets[from:asked] has been prefetched.
type chunk struct {
	next            *chunk
	from, asked, to uint8
	tickets         [60]Ticket
}

const chunkBytes = int64(unsafe.Sizeof(chunk{}))

// chunks hands out chunks, and keeps a few spare so that a steady stream of rows allocates nothing.
type chunks struct {
	spare        *chunk
	spares, used int
}

func (c *chunks) take() *chunk {
	c.used++
	taken := c.spare
	if taken == nil {
		return new(chunk)
	}
	c.spare = taken.next
	c.spares--
	taken.next, taken.from, taken.asked, taken.to = nil, 0, 0, 0
	return taken
}

func (c *chunks) release(released *chunk) {
	const mostSpares = 64
	c.used--
	if c.spares < mostSpares {
		released.next = c.spare
		c.spare = released
		c.spares++
	}
}

func (q *fifo) empty() bool { return q.head == nil }

func (q *fifo) push(ticket Ticket, supply *chunks) {
	switch {
	case q.empty():
		q.head = supply.take()
		q.tail, q.filled = q.head, 0
	case int(q.filled) == len(q.tail.tickets):
		q.tail.next = supply.take()
		q.tail, q.filled = q.tail.next, 0
	}
	q.filled++
	q.tail.to = q.filled
	q.tail.tickets[q.filled-1] = ticket
}

// pop removes and returns the first row. The queue must not be empty.
func (q *fifo) pop(supply *chunks) Ticket {
	head := q.head
	ticket := head.tickets[head.from]
	head.from++
	if head.from == head.to {
		q.head = head.next
		if q.empty() {
			q.tail = nil
		}
		supply.release(head)
	}
	return ticket
}

// takeAll moves all of another queue to the end of this one.
func (q *fifo) takeAll(other *fifo) {
	switch {
	case other.empty():
	case q.empty():
		*q = *other
	default:
		q.tail.next = other.head
		q.tail, q.filled = other.tail, other.filled
	}
	*other = fifo{}
}

// all yields the rows in order.
func (q *fifo) all(yield func(Ticket) bool) {
	for c := q.head; c != nil; c = c.next {
		for _, ticket := range c.tickets[c.from:c.to] {
			if !yield(ticket) {
				return
			}
		}
	}
}
