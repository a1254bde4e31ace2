package replica_test

import (
	"bytes"
	"log/slog"
	"math"
	"strings"
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/serving"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

func TestAHostCanMakeARelayHoldLittleMoreThanThePartition(t *testing.T) {
	const spareBytes = 1 << 20 // what a relay takes beyond the size of the partition
	wide := row.NewTable("wide", row.FP32, 256)
	for reason, table := range map[string]row.Table{"more than the partition holds": wide, "not known upstream": row.NewTable("other", row.FP32, 256)} {
		p, logged := newPair(t), new(bytes.Buffer)
		p.relay.Copy(partition.BaseModel.Copy(0)).Log = slog.New(slog.NewTextHandler(logged, nil))
		p.origin.Copy(partition.BaseModel.Copy(0)).Commit(p.now, 1, []exporter.Write{{Table: wide, Key: 1, Value: make([]byte, wide.Width())}})

		options := p.relay.Options()
		options.Self = replica.Identity{Name: "host", Site: "east", Role: replica.Host, Incarnation: 3}
		host := serving.NewHost(serving.HostOptions{Options: options, Relays: pairRelays})
		t.Cleanup(host.Close)
		var madeUp []exporter.Write
		for id := range uint64(8 * spareBytes / table.Width()) {
			madeUp = append(madeUp, exporter.Write{Table: table, Key: table.Key(id), Value: make([]byte, table.Width())})
		}
		fill(host.Hold(p.now, partition.BaseModel.Copy(0)), 2, madeUp)
		toHost, toRelay := p.relay.Connect(p.now, options.Self, func() {}), host.Connect(p.now, p.relay.Options().Self, func() {})

		sent := 0
		p.run(t, 60, func(frame []byte) []byte {
			p.origin.Copy(partition.BaseModel.Copy(0)).Confirm(1, p.now)
			host.Tick(p.now)
			for range 10 {
				fromHost := toRelay.Next(p.now, nil, math.Inf(1))
				sent += len(fromHost)
				if toHost.Receive(p.now, fromHost) != nil || toRelay.Receive(p.now, toHost.Next(p.now, nil, math.Inf(1))) != nil {
					t.Fatal("a frame was refused")
				}
			}
			return frame
		})
		status := p.relay.Copy(partition.BaseModel.Copy(0)).Status(p.now)
		if sent > 2*spareBytes || !strings.Contains(logged.String(), reason) || status.Rows != 1 || status.NotReady != nil {
			t.Errorf("the relay took %d bytes, and holds %d rows (%v). It logged:\n%s", sent, status.Rows, status.NotReady, logged)
		}
	}
}
