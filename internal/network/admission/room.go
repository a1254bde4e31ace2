package admission

import (
	"math/bits"
	"runtime"
	"sync"
	"time"

	"google.golang.org/grpc/peer"
)

const (
	// leastBuffer is above the size under which gRPC does not put a buffer back.
	leastBuffer = 2 << 10
	// Buffers come in 1<<stepBits sizes for each power of two.
	stepBits     = 3
	collectEvery = time.Second
)

// room lends the buffers of answers. Allocating them would have the collector
// run all the time, given how little headroom a host has.
//
// A client gets another only while it holds less than is still free. So one that
// stops reading takes half, the next at most half the rest, and others are still served.
type room struct {
	pools [bits.UintSize << stepBits]sync.Pool // by size class

	mu        sync.Mutex
	free      int64
	held      map[*peer.Peer]int64 // none is zero
	collected time.Time
}

// Buffer holds one answer until it has been sent. It is not cleared between answers.
type Buffer struct {
	bytes []byte
	class int
	*debt
}

// debt is what a client is charged for a Buffer. It is apart, so that it can be repaid once the Buffer is garbage.
type debt struct {
	room   *room
	client *peer.Peer
	bytes  int64 // zero once repaid
}

// sizeClass rounds a length up by at most an eighth.
func sizeClass(length int) (class, size int) {
	last := max(length, leastBuffer) - 1
	shift := bits.Len(uint(last)) - stepBits - 1
	return shift<<stepBits + last>>shift, (last>>shift + 1) << shift
}

// take returns nil if the client has had its share.
func (r *room) take(client *peer.Peer, length int) *Buffer {
	class, size := sizeClass(length)
	if !r.lend(client, int64(size)) {
		return nil
	}
	b, reused := r.pools[class].Get().(*Buffer)
	if !reused {
		b = &Buffer{bytes: make([]byte, size), class: class, debt: &debt{room: r}}
		// When a connection breaks, gRPC drops its buffers without putting them back.
		runtime.AddCleanup(b, (*debt).repay, b.debt)
	}
	b.client, b.debt.bytes = client, int64(size)
	return b
}

func (r *room) lend(client *peer.Peer, bytes int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.held[client] >= r.free {
		// Only a collection finds the buffers of broken connections, and a host that refuses makes little garbage.
		if time.Since(r.collected) > collectEvery {
			r.collected = time.Now()
			go runtime.GC()
		}
		return false
	}
	r.held[client] += bytes
	r.free -= bytes
	return true
}

func (d *debt) repay() {
	r := d.room
	r.mu.Lock()
	defer r.mu.Unlock()
	r.free += d.bytes
	if r.held[d.client] -= d.bytes; r.held[d.client] == 0 {
		delete(r.held, d.client)
	}
	d.client, d.bytes = nil, 0
}

// Get makes a Buffer a mem.BufferPool of one, so that gRPC calls Put once the bytes have left.
func (b *Buffer) Get(length int) *[]byte { return new(b.bytes[:length]) }

// Put gives the buffer back.
func (b *Buffer) Put(*[]byte) {
	b.repay()
	b.room.pools[b.class].Put(b)
}
