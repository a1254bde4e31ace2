package admission

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/peer"
)

var limits = Limits{Turns: 2, QueueRows: 1000, UnsentBytes: 1 << 20}

type client struct{ evicted bool }

func (*client) AuthType() string { return "test" }
func (c *client) Evict(Excess)   { c.evicted = true }

func enter(t *testing.T, ctl *Controller, from *client) *Call {
	return From(ctl.Enter(peer.NewContext(t.Context(), &peer.Peer{AuthInfo: from})))
}

func TestAFullPoolEvictsTheLeastRecentlyUsed(t *testing.T) {
	var evicted []string
	pool := NewPool(3, func(name string) { evicted = append(evicted, name) })
	a, b, c := pool.Add("a"), pool.Add("b"), pool.Add("c")
	a.Touch()
	pool.Add("d")
	b.Touch() // it is gone, so these do nothing
	b.Release()
	c.Release()
	pool.Add("e")
	if members := pool.Members(); !slices.Equal(members, []string{"a", "d", "e"}) || !slices.Equal(evicted, []string{"b"}) {
		t.Errorf("the pool has %q, and evicted %q", members, evicted)
	}
}

func work(call *Call, rows int) error {
	if err := call.TakeTurn(); err != nil {
		return err
	}
	defer call.EndTurn()
	_, err := call.Begin(rows, 0)
	return err
}

func TestACallBehindTooMuchWorkIsRefused(t *testing.T) {
	ctl := New(limits)
	queue := []*Call{enter(t, ctl, new(client)), enter(t, ctl, new(client)), enter(t, ctl, new(client))}
	for i, want := range []error{nil, nil, ErrQueue} {
		if err := work(queue[i], 600); !errors.Is(err, want) {
			t.Errorf("call %d got %v", i, err)
		}
	}
	if err := work(enter(t, ctl, new(client)), 5000); err != nil {
		t.Errorf("a call that did not wait got %v", err)
	}
}

// hoard takes buffers until it is refused.
func hoard(t *testing.T, ctl *Controller, from *client) (buffers []*Buffer) {
	for {
		call := enter(t, ctl, from)
		if _, err := call.Begin(1, 4<<10); err != nil {
			return buffers
		}
		buffers = append(buffers, call.Buffer)
	}
}

func TestClientsThatDoNotReadLeaveRoomForOthers(t *testing.T) {
	ctl := New(limits)
	all := hoard(t, ctl, new(client))
	if len(all) != 128 {
		t.Errorf("a client by itself got %d buffers, want half of 256", len(all))
	}
	var clients []*client
	for i := range 20 {
		clients = append(clients, new(client))
		buffers := hoard(t, ctl, clients[i])
		if len(buffers) == 0 || ctl.Unsent() > limits.UnsentBytes {
			t.Fatalf("client %d got %d buffers, and %d bytes are out", i, len(buffers), ctl.Unsent())
		}
		all = append(all, buffers...)
	}
	if !clients[0].evicted {
		t.Error("a hoarder's room was lent again, and it keeps its connection")
	}
	for _, b := range all {
		b.Put(nil)
	}
	if ctl.Unsent() != 0 || len(ctl.room.held) != 0 {
		t.Errorf("%d bytes of %d clients are still out", ctl.Unsent(), len(ctl.room.held))
	}
}

func TestAmongEqualsOnlyAClientThatHasStalledIsEvicted(t *testing.T) {
	ctl := New(limits)
	clients := make([]client, 257)
	var buffers []*Buffer
	for i := range 256 {
		buffers = append(buffers, ctl.room.take(&clients[i], 4<<10))
		ctl.room.held[&clients[i]].moved = time.Now().Add(time.Hour) // however slowly this test runs
	}
	if ctl.room.take(&clients[256], 4<<10) != nil {
		t.Error("room was taken from a client that is reading")
	}
	ctl.room.held[&clients[7]].moved = time.Now().Add(-2 * stalledAfter)
	if ctl.room.take(&clients[256], 4<<10) == nil || !clients[7].evicted {
		t.Error("a client that has stalled keeps its room")
	}
	runtime.KeepAlive(buffers)
}

func TestBuffersThatAreDroppedFreeTheirRoom(t *testing.T) {
	ctl := New(limits)
	for _, b := range hoard(t, ctl, new(client))[:50] {
		b.Put(nil)
	}
	for deadline := time.Now().Add(time.Minute); ctl.Unsent() != 0; runtime.GC() {
		if time.Now().After(deadline) {
			t.Fatalf("%d bytes are still out", ctl.Unsent())
		}
	}
}

func TestEachClassHasOneSizeThatFits(t *testing.T) {
	sizes := map[int]int{}
	for length := 0; length < 1<<27; length += 1 + length/100 {
		class, size := sizeClass(length)
		if size < length || size > max(length+length/8, leastBuffer) || sizes[class] != 0 && sizes[class] != size {
			t.Fatalf("%d bytes get %d, in a class of %d", length, size, sizes[class])
		}
		sizes[class] = size
	}
}

func TestOnlyAFewCallsHaveATurnAndNoneWhoseCallerHasGone(t *testing.T) {
	ctl := New(limits)
	late := enter(t, ctl, new(client))
	late.GoneAt = time.Now()
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for _, call := range []*Call{late, From(ctl.Enter(ended))} {
		if err := call.TakeTurn(); !errors.Is(err, ErrCallerGone) {
			t.Fatalf("a call whose caller has gone got %v", err)
		}
	}
	for range limits.Turns {
		if err := enter(t, ctl, new(client)).TakeTurn(); err != nil {
			t.Fatal(err)
		}
	}
	brief, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if err := From(ctl.Enter(brief)).TakeTurn(); !errors.Is(err, ErrCallerGone) {
		t.Errorf("a call that found every turn taken got %v", err)
	}
}

// gRPC can keep a broken connection's buffers for as long as it likes.
func TestBuffersOfEvictedClientsCountUntilTheyAreCollected(t *testing.T) {
	const size = 8 << 20
	ctl := New(Limits{UnsentBytes: size})
	var kept []*Buffer
	for range 100 {
		if b := ctl.room.take(new(client), size/8); b != nil {
			kept = append(kept, b)
		}
		for _, account := range ctl.room.held {
			account.moved = time.Now().Add(-2 * stalledAfter)
		}
	}
	if len(kept) != 8*stockFactor {
		t.Errorf("there are %d buffers, each of an eighth of the room", len(kept))
	}
	for deadline := time.Now().Add(time.Minute); ctl.room.take(new(client), size/8) == nil; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("buffers that are garbage still count")
		}
	}
}
