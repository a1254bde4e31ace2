package plan

import (
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

func TestARelaysMemoryCountsItsLog(t *testing.T) {
	model := Model{Bytes: 3e12, Format: row.FP16, Dimension: 128, Churn: 0.06, Per: time.Minute, Skew: 1.05, Head: 0.00005}
	shape := Shape{Groups: 480, Partitions: 480, Shards: 24}
	// Raw rows fill the link, of which a shard has a 24th.
	full := model.Shard(shape, 10e9)
	if minute := 60 * payload * 10e9 / 8 / 24; full.Log < minute || full.Log > 1.05*minute || full.LogSpan.Round(time.Second) != time.Minute {
		t.Errorf("a minute of the link is %.3g bytes, and the shard takes %+v", minute, full)
	}
	// The relay stops within 3% and 32 MiB of its limit, and warns within 5% of its rows.
	if math.Abs(0.97*full.Relay-32<<20-relayProcess-full.Log-(1.22+0.05*1.16)*125e9) > 1e6 {
		t.Errorf("the log is not added to the rows: %+v", full)
	}
	model.Churn = 0.9
	if busy := model.Shard(shape, 1e15); math.Abs(busy.Log-125e9*2/3) > 1e6 || busy.LogSpan >= time.Minute {
		t.Errorf("the log is not held to half of feeds.memory: %+v", busy)
	}
}
