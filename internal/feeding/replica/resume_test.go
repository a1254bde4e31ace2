package replica_test

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

func TestANewSessionGoesOnWithThePartOfALayerThatHasArrived(t *testing.T) {
	const size = 2 << 20
	for _, mishap := range []string{"none", "the layer changes", "the part is damaged"} {
		t.Run(mishap, func(t *testing.T) {
			p := newPair(t)
			origin, relay := p.origin.Copy(partition.BaseModel.Copy(0)), p.relay.Copy(partition.BaseModel.Copy(0))
			var value []byte
			publish := func(version row.Version) {
				value = bytes.Repeat([]byte{byte(version)}, size)
				origin.Commit(p.now, version, []exporter.Write{{Table: layers, Key: 3, Value: value}})
				origin.Confirm(version, p.now)
			}
			crossed := 0
			count := func(encoded []byte) []byte {
				var frame wire.Frame
				if err := proto.Unmarshal(encoded, &frame); err != nil {
					t.Fatal(err)
				}
				for _, message := range frame.Messages {
					data := message.GetPiece().GetData()
					if mishap == "the part is damaged" && crossed == 0 && len(data) > 0 {
						data[0]++
					}
					crossed += len(data)
				}
				encoded, _ = proto.Marshal(&frame)
				return encoded
			}
			publish(5)
			p.run(t, 5, count)
			wasted := crossed
			if crossed == 0 || crossed >= size {
				t.Fatalf("%d of %d bytes had crossed when the session was to end", crossed, size)
			}
			relay.RemoteInbound().Unsubscribe()
			switch mishap {
			case "none":
				wasted = 0
			case "the layer changes":
				publish(6)
			case "the part is damaged":
				wasted = size
			}
			p.run(t, 30, count)

			table := relay.Partition.Rows.Table(layers)
			if slot, present := table.Find(3); !present || !bytes.Equal(table.Row(slot).Value, value) {
				t.Error("the relay does not have the layer as it was last published")
			}
			const inFlight = 256 << 10
			if crossed > size+wasted+inFlight {
				t.Errorf("%d bytes crossed for a layer of %d", crossed, size)
			}
		})
	}
}
