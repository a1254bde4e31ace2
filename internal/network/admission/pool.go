package admission

import (
	"container/list"
	"sync"
)

// Pool limits how many of something clients may hold, such as connections or streams.
// When it is full it takes the newcomer, and evicts the member that was least recently used.
//
// To refuse the newcomer would let one client fill the pool and sit there. A quota for each
// client would not help, since a node cannot tell clients apart: they share certificates and
// addresses, and one may open any number of connections.
//
// A Pool is safe for concurrent use.
type Pool[T any] struct {
	limit int
	evict func(T)

	mu      sync.Mutex
	members list.List // of T, the least recently used first
}

// NewPool returns an empty pool. It calls evict with no lock held, after removing the member.
func NewPool[T any](limit int, evict func(T)) *Pool[T] {
	return &Pool[T]{limit: limit, evict: evict}
}

// Slot is a member's place in a Pool. Its methods do nothing once the member is gone, or if the Slot is zero.
type Slot[T any] struct {
	pool    *Pool[T]
	element *list.Element
}

// Add makes room for a member if need be, and adds it as the most recently used.
func (p *Pool[T]) Add(member T) Slot[T] {
	p.mu.Lock()
	slot := Slot[T]{p, p.members.PushBack(member)}
	if p.members.Len() <= p.limit {
		p.mu.Unlock()
		return slot
	}
	oldest := p.members.Remove(p.members.Front()).(T)
	p.mu.Unlock()
	p.evict(oldest)
	return slot
}

// Members lists the members, the least recently used first.
func (p *Pool[T]) Members() []T {
	p.mu.Lock()
	defer p.mu.Unlock()
	members := make([]T, 0, p.members.Len())
	for element := p.members.Front(); element != nil; element = element.Next() {
		members = append(members, element.Value.(T))
	}
	return members
}

// Touch marks the member as the most recently used.
func (s Slot[T]) Touch() {
	if s.pool != nil {
		s.pool.mu.Lock()
		defer s.pool.mu.Unlock()
		s.pool.members.MoveToBack(s.element)
	}
}

// Release removes the member without evicting it.
func (s Slot[T]) Release() {
	if s.pool != nil {
		s.pool.mu.Lock()
		defer s.pool.mu.Unlock()
		s.pool.members.Remove(s.element)
	}
}
