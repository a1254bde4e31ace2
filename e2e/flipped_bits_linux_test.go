package e2e

import (
	"bytes"
	"context"
	byteorder "encoding/binary"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// flipIndex flips one bit in a user's entry of a node's index: 32 bits of slot and parity, and then the key's leading 32.
// Go may have left dead copies of the entry behind, which are flipped too.
func (c cluster) flipIndex(node *local.Process, id uint64, bit int) {
	c.t.Helper()
	prefix := byteorder.LittleEndian.AppendUint32(nil, uint32(usersTable.Key(id)>>32))
	addresses, err := search(node.ID(), append([]byte{0, 0, 0}, prefix...)) // no slot is above 255
	c.must(err)
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", node.ID()), os.O_RDWR, 0)
	c.must(err)
	defer memory.Close()
	addresses = slices.DeleteFunc(addresses, func(address int64) bool { return address%8 != 1 })
	if len(addresses) == 0 {
		c.t.Fatalf("%s has no such entry", node.Name)
	}
	for _, address := range addresses {
		at, old := address-1+int64(bit/8), []byte{0}
		_, err := memory.ReadAt(old, at)
		c.must(err)
		_, err = memory.WriteAt([]byte{old[0] ^ 1<<(bit%8)}, at)
		c.must(err)
	}
}

// lowestSetBit is the lowest bit of a user's entry that is set, within the key.
func lowestSetBit(id uint64) (bit int) {
	for bit = 32; usersTable.Key(id)>>bit&1 == 0; bit++ {
	}
	return bit
}

func TestAFlippedBitInAHostsIndexHidesNoRow(t *testing.T) {
	t.Parallel()
	for name, bit := range map[string]int{"slot": 0, "another slot": 1, "key": lowestSetBit(7)} {
		t.Run(name, func(t *testing.T) {
			c, trainer := startWithUsers(t)
			host, want := c.Hosts[0], trainer.latest(rowName{"users", 7})
			c.flipIndex(host, 7, bit)
			ask := func(when string) uint64 {
				rows := c.awaitUsers(host, []uint64{7})
				if !bytes.Equal(rows.Value(0), want.value) {
					t.Errorf("%s: user 7 was published at version %d, but %s says found=%t as of %d", when, want.version, host.Name, rows.Found[0], rows.Versions[0])
				}
				return rows.Versions[0]
			}
			first := ask("after the flip")
			output, err := c.command("verify")
			t.Logf("verify says (%v):\n%s", err, output)
			if second := ask("after verify"); second < first {
				t.Errorf("%s went back from version %d to %d", host.Name, first, second)
			}
		})
	}
}

func TestAFlippedBitInALeadersIndexHidesNoRow(t *testing.T) {
	c, trainer := startWithUsers(t)
	leader, want := c.leaderOf(groupOfUser(7)), trainer.latest(rowName{"users", 7})
	c.flipIndex(leader, 7, 0)

	folder := t.TempDir()
	if _, err := c.command("export", folder); err == nil {
		if files := strings.Join(slices.Collect(maps.Values(c.contents(folder))), ""); !strings.Contains(files, string(want.value)) {
			t.Error("an export succeeded, and lacks user 7")
		}
	}
	c.startEmpty(c.Serving("europe")...)
	for _, node := range c.Serving("europe") {
		if rows := c.awaitUsers(node, []uint64{7}); !bytes.Equal(rows.Value(0), want.value) {
			t.Errorf("user 7 was published at version %d, but %s says found=%t as of %d", want.version, node.Name, rows.Found[0], rows.Versions[0])
		}
	}
}

func groupOfUser(id uint64) int { return int(uint64(usersTable.Key(id)) % 6 % 3) }

// The bit flips while the entry waits for its quorum. The leader's log, and both other members, have the right value.
func TestABitThatFlipsInALeadersEntryIsNotServed(t *testing.T) {
	c, trainer := startWithUsers(t)
	leader := c.leaderOf(groupOfUser(7))
	followers := slices.DeleteFunc(slices.Clone(c.Origins), func(node *local.Process) bool { return node == leader })
	value := client.Encode(nil, client.FP32, []float32{1234.5, 6789.25, 1357.75, 2468.125})
	// An entry has the row's key just before its value.
	inEntry := append(byteorder.LittleEndian.AppendUint64(nil, uint64(usersTable.Key(7))), value...)

	for _, node := range followers {
		c.must(node.Signal(syscall.SIGSTOP))
	}
	acknowledged := make(chan error, 1)
	go func() {
		acknowledged <- trainer.publish(c.ctx, client.Batch{Table: "users", IDs: []uint64{7}, Values: value})
	}()
	time.Sleep(200 * time.Millisecond)
	c.must(leader.Signal(syscall.SIGSTOP))
	addresses, err := search(leader.ID(), inEntry)
	c.must(err)
	c.must(c.flipAt(storedRow{leader, inEntry, addresses}, 64+30)) // which also wakes the leader
	for _, node := range followers {
		c.must(node.Signal(syscall.SIGCONT))
	}
	c.must(<-acknowledged)

	// New hosts are filled by whoever leads then, which is the first seat again.
	for _, when := range []string{"as it arrived", "after the region was refilled"} {
		time.Sleep(5 * time.Second)
		for _, node := range c.Serving("europe") {
			rows := c.awaitUsers(node, []uint64{7})
			if trainer.checkPublished(rowName{"users", 7}, state{rows.Versions[0], rows.Value(0)}) != nil {
				t.Errorf("%s, %s serves %v, where %v was published", when, node.Name, client.Decode(nil, client.FP32, rows.Value(0)), client.Decode(nil, client.FP32, value))
			}
		}
		if t.Failed() {
			output, _ := c.command("verify")
			t.Logf("verify says:\n%s", output)
			return
		}
		c.startEmpty(c.Serving("europe")...)
	}
}

// flippingStream flips one bit of the first row that is published, after the client has made its request.
type flippingStream struct {
	grpc.ClientStream
	flipped *atomic.Bool
}

func (s flippingStream) SendMsg(message any) error {
	if request, ok := message.(*freshetv1.PublishToGroupRequest); ok && len(request.GetRows().GetValues()) > 0 && !s.flipped.Swap(true) {
		request = proto.CloneOf(request)
		request.Rows.Values[2] ^= 0x40
		message = request
	}
	return s.ClientStream.SendMsg(message)
}

// The interceptor stands for every buffer between the client's request and the leader's log, none of which TLS covers.
func TestABitThatFlipsBeforeTheLogIsNotAcknowledged(t *testing.T) {
	c := start(t, smallest())
	var flipped atomic.Bool
	flip := grpc.WithChainStreamInterceptor(func(ctx context.Context, d *grpc.StreamDesc, cc *grpc.ClientConn, method string, next grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		stream, err := next(ctx, d, cc, method, options...)
		if err != nil {
			return nil, err
		}
		return flippingStream{stream, &flipped}, nil
	})
	publisher, err := client.NewPublisher(c.ctx, local.Addresses(c.Origins), "trainer", c.As(trust.Trainer), flip)
	c.must(err)
	defer publisher.Close()
	trainer := newTrainer(publisher)
	refused := trainer.publish(c.ctx, client.Batch{Table: "users", IDs: []uint64{7}, Values: planted(4)})
	if !flipped.Load() {
		t.Fatal("no bit was flipped")
	}
	if refused != nil {
		return
	}
	c.expectNothingToRepair()
	if rows := c.awaitUsers(c.Hosts[0], []uint64{7}); rows.Found[0] && !bytes.Equal(rows.Value(0), planted(4)) {
		t.Errorf("[1 2 3 4] was acknowledged, and after a clean verify the host serves %v", client.Decode(nil, client.FP32, rows.Value(0)))
	}
}
