package e2e

import (
	"net"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/knownbug"
)

// A trainer is given two of the three origin nodes, as in the README. It reaches all three, and nothing is wrong with any.
// Whether it was given their addresses as the file has them, or their host names, must make no difference.
func TestATrainerThatIsGivenHostNamesMakesNoOriginNodeSick(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	for _, host := range []string{"127.0.0.1", "localhost"} {
		t.Run(host, func(t *testing.T) {
			plan := smallest()
			plan.Settings += quickToJudge
			c := start(t, plan)
			var given []string
			for _, node := range c.Origins[:2] {
				_, port, err := net.SplitHostPort(node.Address)
				c.must(err)
				given = append(given, net.JoinHostPort(host, port))
			}
			publisher, err := client.NewPublisher(c.ctx, given, "trainer", c.As(trust.Trainer))
			c.must(err)
			defer publisher.Close()
			batch := client.Batch{Table: "users"}
			for id := range uint64(64) { // some for every group
				batch.IDs, batch.Values = append(batch.IDs, id), client.Encode(batch.Values, client.FP32, []float32{1, 2, 3, 4})
			}
			for began := time.Now(); time.Since(began) < 50*time.Second; time.Sleep(time.Second) {
				_, err := publisher.Publish(c.ctx, batch)
				c.must(err)
				for _, warning := range c.status().Warnings {
					if warning.Code == "node_sick" {
						t.Fatalf("after %v, with every publish acknowledged: %s %s", time.Since(began).Round(time.Second), warning.Subject, warning.Text)
					}
				}
			}
		})
	}
}
