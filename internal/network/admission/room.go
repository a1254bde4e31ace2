package admission

import (
	"cmp"
	"math/bits"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// leastBuffer is above the size under which gRPC does not put a buffer back.
	leastBuffer = 2 << 10
	// Buffers come in 1<<stepBits sizes for each power of two.
	stepBits     = 3
	collectEvery = time.Second
	// A client that has taken no answer for stalledAfter is evicted if another needs its room.
	stalledAfter = time.Second
	// So is one that holds hoardFactor times what the other would.
	hoardFactor = 8
	// A client that holds one part in modestParts of the room, or more, evicts nobody.
	modestParts = 16
)

// room lends the buffers of answers. Allocating them would have the collector
// run all the time, given how little headroom a host has.
//
// A client gets another only while it holds less than is still free. So one that
// stops reading takes half, the next at most half the rest, and others are still served.
// But twenty connections would take it all that way. So a client that holds little, and would be
// refused, first evicts those that have stalled or hold far more than it asks for.
type room struct {
	size int64
	// pools has the idle buffers below leastLarge, by size class.
	pools [bits.UintSize << stepBits]sync.Pool
	large stock

	mu        sync.Mutex
	free      int64
	held      map[Client]*account // none is empty
	collected time.Time
}

// account is what one client holds.
type account struct {
	client Client
	bytes  int64
	// moved is when it last took an answer, or began to hold one.
	moved time.Time
	// evicted says that its bytes have been written off.
	evicted bool
}

// Buffer holds one answer until it has been sent. It is not cleared between answers.
type Buffer struct {
	bytes []byte
	class int
	// idleRank is zero while a large buffer is lent, and higher the later it came back; see stock.
	idleRank atomic.Uint64
	*debt
}

// debt is what a client is charged for a Buffer. It is apart, so that it can be repaid once the Buffer is garbage.
type debt struct {
	room    *room
	account *account // nil once repaid
	bytes   int64
}

// sizeClass rounds a length up by at most an eighth.
func sizeClass(length int) (class, size int) {
	last := max(length, leastBuffer) - 1
	shift := bits.Len(uint(last)) - stepBits - 1
	return shift<<stepBits + last>>shift, (last>>shift + 1) << shift
}

// take returns nil if the client has had its share.
func (r *room) take(client Client, length int) *Buffer {
	class, size := sizeClass(length)
	borrower, evicted := r.lend(client, int64(size))
	for _, hoarder := range evicted {
		hoarder.Evict(UnreadAnswers)
	}
	if borrower == nil {
		return nil
	}
	charge := debt{room: r, account: borrower, bytes: int64(size)}
	var b *Buffer
	if size >= leastLarge {
		b = r.large.take(class, size, stockFactor*r.size)
	} else if b, _ = r.pools[class].Get().(*Buffer); b == nil {
		b = newBuffer(class, size)
	}
	if b == nil {
		charge.repay()
		return nil
	}
	*b.debt = charge
	return b
}

func newBuffer(class, size int) *Buffer {
	b := &Buffer{bytes: make([]byte, size), class: class, debt: new(debt)}
	// When a connection breaks, gRPC drops its buffers without putting them back.
	runtime.AddCleanup(b, (*debt).repay, b.debt)
	return b
}

// lend returns the account that it has charged, or nil, and the clients to evict.
func (r *room) lend(client Client, bytes int64) (borrower *account, evicted []Client) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	borrower = r.held[client]
	if borrower == nil {
		borrower = &account{client: client, moved: now}
	}
	for borrower.bytes >= r.free {
		// Only a collection frees the buffers of broken connections, and a host that refuses makes little garbage.
		if time.Since(r.collected) > collectEvery {
			r.collected = time.Now()
			go runtime.GC()
		}
		hoarder := r.worstHoarder(now, borrower, bytes)
		if hoarder == nil {
			return nil, evicted
		}
		hoarder.evicted = true
		r.free += hoarder.bytes
		delete(r.held, hoarder.client)
		evicted = append(evicted, hoarder.client)
	}
	r.held[client] = borrower
	borrower.bytes += bytes
	r.free -= bytes
	return borrower, evicted
}

// worstHoarder returns whom to evict so that a client can borrow, or nil.
func (r *room) worstHoarder(now time.Time, borrower *account, bytes int64) *account {
	if borrower.bytes >= r.size/modestParts {
		return nil
	}
	var slowest, largest *account
	for _, other := range r.held {
		if other == borrower {
			continue
		}
		if now.Sub(other.moved) > stalledAfter && (slowest == nil || other.moved.Before(slowest.moved)) {
			slowest = other
		}
		if other.bytes > hoardFactor*(borrower.bytes+bytes) && (largest == nil || other.bytes > largest.bytes) {
			largest = other
		}
	}
	return cmp.Or(slowest, largest)
}

func (d *debt) repay() {
	r := d.room
	r.mu.Lock()
	defer r.mu.Unlock()
	borrower := d.account
	d.account = nil
	if borrower == nil || borrower.evicted {
		return
	}
	r.free += d.bytes
	borrower.bytes -= d.bytes
	borrower.moved = time.Now()
	if borrower.bytes == 0 {
		delete(r.held, borrower.client)
	}
}

// Get makes a Buffer a mem.BufferPool of one, so that gRPC calls Put once the bytes have left.
func (b *Buffer) Get(length int) *[]byte { return new(b.bytes[:length]) }

// Put gives the buffer back.
func (b *Buffer) Put(*[]byte) {
	b.repay()
	if len(b.bytes) >= leastLarge {
		b.room.large.put(b)
	} else {
		b.room.pools[b.class].Put(b)
	}
}
