package replica_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Each fault stands for a bug that nobody has found yet. The connection stays up throughout.
func TestASessionThatMakesNoProgressIsOpenedAgain(t *testing.T) {
	expectStalledSessionsToEnd(t)
}

// The layer is always waiting, and its pieces go on crossing.
func TestASessionWhoseRowsHaveStoppedIsOpenedAgainBesideABusyLayer(t *testing.T) {
	tower := row.NewTable("tower", row.FP32, 0)
	expectStalledSessionsToEnd(t, exporter.Write{Table: tower, Key: tower.Key(0), Value: make([]byte, 4000)})
}

// The feed has no room for bases, and an older layer holds the frontier back.
func TestSpilledRowsThatWaitForALayerEndNoSession(t *testing.T) {
	origin := chainOptions("origin", "training", replica.Origin)
	origin.FeedMemory = 1
	c := newChainFrom(t, origin, "relay")
	for c.now < chainTarget/10 {
		c.step()
	}
	session := c.origin.Copy(partition.BaseModel.Copy(0)).Outbound[0]
	tower, weights := row.NewTable("tower", row.FP32, 0), make([]byte, 1_200_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(weights)
	c.extra = []exporter.Write{{Table: tower, Key: tower.Key(0), Value: weights}}
	c.step()
	c.extra = nil
	written := row.Version(c.now / chainStep)
	for c.relay.Copy(partition.BaseModel.Copy(0)).Partition.Rows.Frontier <= written {
		if c.step(); session.Sender == nil || c.now > 10*chainTarget {
			t.Fatalf("after %v the layer has not arrived, and that the session has ended is %t", c.now, session.Sender == nil)
		}
	}
}

func expectStalledSessionsToEnd(t *testing.T, extra ...exporter.Write) {
	for name, fault := range map[string]func(*replica.Outbound){
		"control: none":                  nil,
		"its messages reach no receiver": func(out *replica.Outbound) { out.Number++ },
		"its queue has lost its rows":    func(out *replica.Outbound) { out.Feed.StandBy() },
	} {
		t.Run(name, func(t *testing.T) {
			c := newChain(t, "relay")
			c.extra = extra
			for c.now < 2*chainTarget {
				c.step()
			}
			before := c.origin.Copy(partition.BaseModel.Copy(0)).Outbound[0]
			if fault != nil {
				fault(before)
			}
			var oldest time.Duration
			for c.now < 4*chainTarget {
				c.step()
				oldest = max(oldest, c.relay.Copy(partition.BaseModel.Copy(0)).Status(c.now).Age)
			}
			if oldest > chainTarget*14/10 {
				t.Errorf("the frontier became %v old. The target is %v, and the bound half as much again", oldest, chainTarget)
			}
			if ended := before.Sender == nil; ended != (fault != nil) {
				t.Errorf("that the session has ended is %t", ended)
			}
		})
	}
}
