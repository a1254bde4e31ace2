package admission

import (
	"context"
	"errors"
	"runtime"
	"testing"
	"time"

	"google.golang.org/grpc/peer"
)

var limits = Limits{Calls: 100, QueueRows: 1000, UnsentBytes: 1 << 20}

func enter(t *testing.T, g *Gate, client *peer.Peer) *Call {
	t.Helper()
	ctx, end := context.WithCancel(peer.NewContext(t.Context(), client))
	defer end()
	ctx, err := g.Enter(ctx)
	if err != nil {
		t.Fatal(err)
	}
	return From(ctx)
}

func TestCallsCountUntilTheyEnd(t *testing.T) {
	g := New(limits)
	for range 3 {
		ctx, end := context.WithCancel(t.Context())
		for i := range limits.Calls + 1 {
			if _, err := g.Enter(ctx); errors.Is(err, ErrCalls) != (i == limits.Calls) {
				t.Fatalf("call %d got %v", i, err)
			}
		}
		end()
	}
}

func TestACallBehindTooMuchWorkIsRefused(t *testing.T) {
	g := New(limits)
	queue := []*Call{enter(t, g, nil), enter(t, g, nil), enter(t, g, nil)}
	for i, want := range []error{nil, nil, ErrQueue} {
		if _, err := queue[i].Begin(600, 0); !errors.Is(err, want) {
			t.Errorf("call %d got %v", i, err)
		}
	}
	if _, err := enter(t, g, nil).Begin(5000, 0); err != nil {
		t.Errorf("a call that did not wait got %v", err)
	}
}

// hoard takes buffers until it is refused.
func hoard(t *testing.T, g *Gate) (buffers []*Buffer) {
	for client := new(peer.Peer); ; {
		call := enter(t, g, client)
		if _, err := call.Begin(1, 4<<10); err != nil {
			return buffers
		}
		buffers = append(buffers, call.Buffer)
	}
}

func TestClientsThatDoNotReadLeaveRoomForOthers(t *testing.T) {
	g := New(limits)
	var all []*Buffer
	for _, want := range []int{128, 64, 32, 16, 8, 4, 2, 1, 1, 0} {
		buffers := hoard(t, g)
		if all = append(all, buffers...); len(buffers) != want {
			t.Errorf("a client got %d buffers, want %d", len(buffers), want)
		}
	}
	for _, b := range all {
		b.Put(nil)
	}
	if g.Unsent() != 0 || len(g.room.held) != 0 {
		t.Errorf("%d bytes of %d clients are still out", g.Unsent(), len(g.room.held))
	}
}

func TestBuffersThatAreDroppedFreeTheirRoom(t *testing.T) {
	g := New(limits)
	for _, b := range hoard(t, g)[:50] {
		b.Put(nil)
	}
	for deadline := time.Now().Add(time.Minute); g.Unsent() != 0; runtime.GC() {
		if time.Now().After(deadline) {
			t.Fatalf("%d bytes are still out", g.Unsent())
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
