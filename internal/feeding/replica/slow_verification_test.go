package replica_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Rows are deleted all the while, and the result takes three bounds to come.
func TestAVerificationCountsHoweverLongItTook(t *testing.T) {
	p := newPair(t)
	origin, relay := p.origin.Copy(partition.BaseModel.Copy(0)), p.relay.Copy(partition.BaseModel.Copy(0))
	p.publish(5)
	p.run(t, 5, untouched)
	relay.Partition.Unverified = true

	var results []*wire.Message
	holding := true
	holdResults := func(encoded []byte) []byte {
		var frame wire.Frame
		if err := proto.Unmarshal(encoded, &frame); err != nil {
			t.Fatal(err)
		}
		frame.Messages = slices.DeleteFunc(frame.Messages, func(message *wire.Message) bool {
			if message.GetVerified() != nil {
				results = append(results, message)
			}
			return message.GetVerified() != nil
		})
		isFromOrigin := slices.ContainsFunc(frame.Messages, func(message *wire.Message) bool { return message.GetProgress() != nil })
		if !holding && isFromOrigin {
			frame.Messages, holding = append(frame.Messages, results...), true
		}
		encoded, _ = proto.Marshal(&frame)
		return encoded
	}
	for minute := range row.Version(6) {
		key, version := row.Key(100+minute), 10+2*minute
		origin.Commit(p.now, version, []exporter.Write{{Table: items, Key: key, Value: make([]byte, 4)}})
		origin.Commit(p.now, version+1, []exporter.Write{{Table: items, Key: key}})
		origin.Confirm(version+1, p.now)
		p.run(t, 60, holdResults)
		relay.Saved(version + 1)
	}
	if len(results) != 1 || !relay.Unverified() {
		t.Fatalf("%d results were held back, and that the relay is unverified is %v", len(results), relay.Unverified())
	}
	holding = false
	p.run(t, 60, holdResults)
	if relay.Unverified() {
		t.Error("the verification was thrown away")
	}
	if relay.Partition.Rows.Horizon == 0 {
		t.Error("no tombstone has been dropped since")
	}
}
