package simulation

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// without returns a frame less the messages that have one kind of body.
func without[Body any](encoded []byte, body func(*wire.Message) *Body) []byte {
	var frame wire.Frame
	_ = proto.Unmarshal(encoded, &frame) // it has just been made
	frame.Messages = slices.DeleteFunc(frame.Messages, func(message *wire.Message) bool { return body(message) != nil })
	encoded, _ = proto.Marshal(&frame)
	return encoded
}

// Every other node is held to the published rows at each step, those of other regions too.
func TestALyingHostCostsOnlyTime(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed)
		w.run(time.Second)
		w.publish(w.rows)
		w.run(target, w.train)
		w.converge()
		w.run(target)
		liar := w.named("east-host-0")
		w.unchecked = liar
		w.diverge(liar)
		if w.chance(0.5) {
			w.stalling = liar
		}
		for range 2 {
			for _, name := range []string{"east-relay-0", "east-relay-1", "east-host-1"} {
				w.wipe(name)
			}
			w.run(w.between(bound, 3*bound), w.train)
		}
		w.nodes = slices.DeleteFunc(w.nodes, func(n *node) bool { return n == liar }) // it stays connected
		defer w.stop(liar)
		w.converge()
		published := w.leader.replica.Copy(partition.BaseModel.Copy(0)).Status(0).Rows
		for _, n := range w.withRole(replica.Relay, replica.Host) {
			if held := n.replica.Copy(partition.BaseModel.Copy(0)).Status(0).Rows; held != published {
				w.fatalf("%s has %d rows, and the origin %d", n.Name, held, published)
			}
		}
	})
}
