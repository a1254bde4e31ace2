package e2e

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/port"
	"github.com/larkfeed/freshet/internal/network/trust"
)

// The Go client checks batches itself, so this test goes around it.
func TestBadPublishesChangeNothing(t *testing.T) {
	c := start(t, smallest())
	trainer := newTrainer(c.publisher("trainer"))
	origin := freshetv1.NewPublishServiceClient(c.dial(c.Origins[0].Address))
	good := client.Encode(nil, client.FP32, []float32{1, 2, 3, 4})
	after := func(weights ...float32) []byte { return client.Encode(slices.Clone(good), client.FP32, weights) }
	for want, rows := range map[string]*freshetv1.Rows{
		`"nothing"`:     {Table: "nothing", Ids: []uint64{5}, Values: good},
		"send 32":       {Table: "users", Ids: []uint64{5, 6}, Values: after(1)},
		"NaN":           {Table: "users", Ids: []uint64{5, 6}, Values: after(1, 2, 3, float32(math.NaN()))},
		"Inf":           {Table: "users", Ids: []uint64{5, 6}, Values: after(float32(math.Inf(-1)), 2, 3, 4)},
		"appears twice": {Table: "users", Ids: []uint64{5}, Values: good, Deletes: []uint64{5}},
		"over":          {Table: "tower", Ids: []uint64{5}, Values: make([]byte, 64<<20+4)},
	} {
		request, err := firstRequest(c.ctx, origin, "by-hand", rows)
		c.must(err)
		_, err = publishByHand(c.ctx, origin, request)
		if status.Code(err) != codes.InvalidArgument || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an invalid argument that says %s", err, want)
		}
	}
	c.must(trainer.step(c.ctx))
	c.awaitEqual(trainer)
}

func TestMalformedBytesHarmNoNode(t *testing.T) {
	c := start(t, smallest())
	noise := make([]byte, 1<<16)
	rand.NewChaCha8([32]byte{}).Read(noise)
	openings := []string{"", string([]byte{port.FeedByte}), string([]byte{port.FeedByte, 255, 255, 255, 255}), "\x16\x03\x01", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"}
	for _, node := range c.Processes() {
		for _, opening := range openings {
			connection, err := net.Dial("tcp", node.Address)
			c.must(err)
			deadline, _ := c.ctx.Deadline()
			c.must(connection.SetDeadline(deadline))
			connection.Write(append([]byte(opening), noise...)) // the node may hang up first
			if _, err := io.Copy(io.Discard, connection); errors.Is(err, os.ErrDeadlineExceeded) {
				t.Fatalf("%s kept a connection that began with %q and noise", node.Name, opening)
			}
			connection.Close()
		}
	}
	trainer := newTrainer(c.publisher("trainer"))
	c.must(trainer.step(c.ctx))
	c.awaitEqual(trainer)
}

func TestAHostRefusesWhileItCannotProveFreshness(t *testing.T) {
	plan := smallest()
	plan.Settings += "\nstaleness: {target: 4s, bound: 8s}"
	c := start(t, plan)
	host, reader := c.Hosts[0], c.reader("europe")
	health := grpc_health_v1.NewHealthClient(c.dial(host.Address))
	awaitServing := func(want bool) {
		t.Helper()
		c.await(func() error {
			_, err := reader.Lookup(c.ctx, "users", []uint64{1})
			_, refused := errors.AsType[*client.NotReadyError](err)
			code, _ := c.get(c.Credentials(trust.Monitor), host.Address, "/readyz")
			checked, _ := health.Check(c.ctx, &grpc_health_v1.HealthCheckRequest{})
			serving := checked.GetStatus() == grpc_health_v1.HealthCheckResponse_SERVING
			if (err == nil) != want || refused == want || (code == http.StatusOK) != want || serving != want {
				return fmt.Errorf("lookup: %v; /readyz: %d; health: %v", err, code, checked)
			}
			return nil
		})
	}
	awaitServing(true)

	// One origin node of three can vouch for nothing, but can still tell what is wrong.
	c.Origins[0].Kill()
	c.Origins[1].Kill()
	awaitServing(false)
	c.await(func() error {
		warnings := c.status().Warnings
		for _, code := range []string{"origin_down", "no_leader", "bound_passed", "hosts_not_ready", "rows_unserved"} {
			if !slices.ContainsFunc(warnings, func(w *freshetv1.Warning) bool { return w.Code == code }) {
				return fmt.Errorf("no %s among %v", code, warnings)
			}
		}
		return nil
	})
	c.must(c.Origins[0].Start())
	c.must(c.Origins[1].Start())
	awaitServing(true)

	for _, node := range c.Processes() {
		if _, metrics := c.get(c.Credentials(trust.Monitor), node.Address, "/metrics"); !strings.Contains(metrics, "freshet_rows ") {
			t.Errorf("%s has no metrics of its rows:\n%s", node.Name, metrics)
		}
	}
}
