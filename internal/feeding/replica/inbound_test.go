package replica_test

import (
	"bytes"
	"log/slog"
	"math"
	"strings"
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/importer"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/route"
	"github.com/larkfeed/freshet/internal/model/partition"
)

func TestNoBlockIsReadAgainstARowThatTheSiblingHasReplaced(t *testing.T) {
	p, logged := newPair(t), new(bytes.Buffer)
	p.relay.Copy(partition.BaseModel.Copy(0)).Log = slog.New(slog.NewTextHandler(logged, nil))
	write := func(value byte) []exporter.Write {
		return []exporter.Write{{Table: items, Key: 1, Value: []byte{value, 0, 0, 0}}}
	}
	p.origin.Copy(partition.BaseModel.Copy(0)).Commit(p.now, 1, write(1))
	p.run(t, 5, untouched)

	options := p.relay.Options()
	options.Self.Name, options.Self.Incarnation = "sibling", 3
	nowhere := func(partition.ID, route.View) route.Choice { return route.Choice{} }
	sibling := importer.New(importer.Options{Options: options, Relays: pairRelays, Route: nowhere})
	defer sibling.Close()
	fill(sibling.Hold(p.now, partition.BaseModel.Copy(0)), 2, write(2)) // it was the importer a moment ago
	toSibling, fromSibling := p.relay.Connect(p.now, options.Self, func() {}), sibling.Connect(p.now, p.relay.Options().Self, func() {})
	p.relay.Tick(p.now)
	for range 10 {
		for _, ends := range [][2]*replica.Peer{{toSibling, fromSibling}, {fromSibling, toSibling}} {
			if err := ends[1].Receive(p.now, ends[0].Next(p.now, nil, math.Inf(1))); err != nil {
				t.Fatal(err)
			}
		}
	}
	toSibling.Close()

	p.origin.Copy(partition.BaseModel.Copy(0)).Commit(p.now, 2, write(2))
	p.origin.Copy(partition.BaseModel.Copy(0)).Commit(p.now, 3, write(1)) // which is sent as no change from version 1
	p.run(t, 5, untouched)
	if frontier := p.relay.Copy(partition.BaseModel.Copy(0)).Status(p.now).Frontier; frontier != 3 || strings.Contains(logged.String(), coding.ErrBase.Error()) {
		t.Errorf("the relay reached version %d, and logged:\n%s", frontier, logged)
	}
}
