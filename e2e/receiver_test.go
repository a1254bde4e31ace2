package e2e

import (
	"bufio"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// impostor speaks the feed protocol to a real node, with a stolen certificate.
type impostor struct {
	cluster
	connection net.Conn
	frames     *bufio.Reader
}

func (c cluster) impersonate(identity replica.Identity, credentials string, to *local.Process) impostor {
	c.t.Helper()
	i := impostor{cluster: c, connection: c.secure(to, credentials, c.hello(identity, true))}
	i.frames = bufio.NewReader(i.connection)
	_, err := i.connection.Write(c.hello(identity, false))
	c.must(err)
	var head [3]byte
	_, err = io.ReadFull(i.frames, head[:])
	c.must(err)
	_, err = i.frames.Discard(int(head[1])<<8 + int(head[2]))
	c.must(err)
	return i
}

// subscribe sends a frame with a subscription added, and waits until the node has accepted or refused that.
func (i impostor) subscribe(frame *wire.Frame, p uint32, request *wire.Subscribe) {
	i.t.Helper()
	frame.Messages = []*wire.Message{{Partition: p, Session: 1, Body: &wire.Message_Subscribe{Subscribe: request}}}
	_, err := protodelim.MarshalTo(i.connection, feed.SumFrame(frame))
	i.must(err)
	for answered := false; !answered; {
		var answer wire.Frame
		i.must(protodelim.UnmarshalFrom(i.frames, &answer))
		answered = slices.ContainsFunc(answer.Messages, func(m *wire.Message) bool {
			return m.Partition == p && (m.GetStart() != nil || m.GetEnd() != nil)
		})
	}
}

// largestFile returns the size of the largest file in a node's folder.
func (c cluster) largestFile(node *local.Process) (size int64) {
	files, err := os.ReadDir(node.Data)
	c.must(err)
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			size = max(size, info.Size())
		}
	}
	return size
}

func TestAHostPlantsNoTablesInItsRelays(t *testing.T) {
	plan := smallest()
	plan.Regions = []string{"europe", "asia"}
	c := start(t, plan)
	// With the cluster's own five, these fill all the room that a partition has for tables.
	var planted []uint64
	for i := range 1<<16 - 5 {
		planted = append(planted, uint64(row.NewTable(fmt.Sprint("planted-", i), row.FP32, 4)))
	}
	ghost := fmt.Appendf(nil, `{"Tables": {"ghost": %d}, "Revision": 99}`, row.NewTable("ghost", row.FP32, 4))
	for _, relay := range c.Relays["europe"] {
		thief := c.impersonate(replica.Identity{Role: replica.Host, Site: "europe", Name: "thief"}, c.Credentials(trust.Host, "europe"), relay)
		thief.subscribe(&wire.Frame{Catalog: ghost}, 0, &wire.Subscribe{Tables: planted})
		thief.connection.Close()
	}
	trainer := newTrainer(c.publisher("trainer"))
	c.must(trainer.step(c.ctx))
	c.awaitEqual(trainer)
	c.checkShapes(c.shapes(c.Origins[0]))

	// A relay saves its rows as it stops, and subscribes again as it starts.
	for _, relay := range c.Relays["europe"] {
		c.must(relay.Stop())
		if size := c.largestFile(relay); size > int64(8*len(planted)) {
			t.Errorf("%s has saved a file of %d bytes", relay.Name, size)
		}
		c.must(relay.Start())
		c.awaitReadyz(relay)
	}
	c.restartEdited(slices.Concat(c.Origins, c.Relays["europe"], c.Relays["asia"]), "tables:", "tables:\n  - {name: shops, format: bf16, dimension: 1}")
	c.awaitStatus("All is well")
	trainer.publisher = c.publisher("trainer")
	c.must(trainer.step(c.ctx))
	c.awaitEqual(trainer)
}

func TestOneRegionsRelayCannotStopAnother(t *testing.T) {
	plan := smallest()
	plan.Regions = []string{"europe", "asia"}
	c := start(t, plan)
	stolen := c.Relays["asia"][1]
	stolen.Kill()
	for _, origin := range c.Origins {
		thief := c.impersonate(replica.Identity{Role: replica.Relay, Site: "asia", Name: stolen.Name}, c.Credentials(trust.Relay, stolen.Name), origin)
		// Each sender is set aside a part of every budget, and this says how many the origin has.
		c.inBackground(func() error {
			_, err := protodelim.MarshalTo(thief.connection, &wire.Frame{Senders: math.MaxUint32})
			return err
		})
		go io.Copy(io.Discard, thief.frames)
	}
	trainer := newTrainer(c.publisher("trainer"))
	for range 5 {
		c.must(trainer.step(c.ctx))
		c.awaitEqualOn(trainer, append(c.Serving("europe"), c.Relays["asia"][0], c.Hosts[1]))
	}
}
