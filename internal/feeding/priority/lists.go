package priority

import "github.com/larkfeed/freshet/internal/storage/paged"

// lists is a fixed number of first-in, first-out lists of tickets, at 8 bytes
// a ticket. A ticket is in one list at most. Every operation takes constant time.
//
// The lists are circular. Node 0 means none, the next count nodes are the
// lists' heads, and the rest are tickets.
type lists struct {
	count uint32
	nodes paged.Array[node]
}

type node struct{ previous, next uint32 }

func newLists(count int) lists {
	l := lists{count: uint32(count)}
	for head := uint32(1); head <= l.count; head++ {
		*l.nodes.At(head) = node{head, head}
	}
	return l
}

func (l *lists) node(ticket Ticket) uint32 { return uint32(ticket) + l.count + 1 }

func (l *lists) holds(ticket Ticket) bool { return l.nodes.At(l.node(ticket)).next != 0 }

// first returns the ticket that has been longest in a list.
func (l *lists) first(list int) (Ticket, bool) {
	next := l.nodes.At(uint32(list) + 1).next
	return Ticket(next - l.count - 1), next > l.count
}

// push appends a ticket that is in no list.
func (l *lists) push(list int, ticket Ticket) {
	index, head := l.node(ticket), l.nodes.At(uint32(list)+1)
	*l.nodes.At(index) = node{head.previous, uint32(list) + 1}
	l.nodes.At(head.previous).next = index
	head.previous = index
}

// remove takes a ticket out of its list, and reports whether it was in one.
func (l *lists) remove(ticket Ticket) bool {
	n := l.nodes.At(l.node(ticket))
	if n.next == 0 {
		return false
	}
	l.nodes.At(n.previous).next = n.next
	l.nodes.At(n.next).previous = n.previous
	*n = node{}
	return true
}

// splice moves all of one list to the end of another.
func (l *lists) splice(from, to int) {
	if _, found := l.first(from); !found {
		return
	}
	source, head := l.nodes.At(uint32(from)+1), l.nodes.At(uint32(to)+1)
	l.nodes.At(source.next).previous = head.previous
	l.nodes.At(head.previous).next = source.next
	l.nodes.At(source.previous).next = uint32(to) + 1
	head.previous = source.previous
	*source = node{uint32(from) + 1, uint32(from) + 1}
}

// trim frees the nodes of tickets from end on, which must be in no list.
func (l *lists) trim(end Ticket) { l.nodes.Trim(l.node(end)) }

func (l *lists) prefetch(ticket Ticket) { l.nodes.Prefetch(l.node(ticket)) }

// after returns the ticket that follows in the same list.
func (l *lists) after(ticket Ticket) (Ticket, bool) {
	next := l.nodes.Get(l.node(ticket)).next
	return Ticket(next - l.count - 1), next > l.count
}

// prefetchNeighbours prepares for a remove.
func (l *lists) prefetchNeighbours(ticket Ticket) {
	n := l.nodes.Get(l.node(ticket))
	l.nodes.Prefetch(n.previous)
	l.nodes.Prefetch(n.next)
}
