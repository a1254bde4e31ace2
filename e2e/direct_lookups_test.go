package e2e

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/answer"
	"github.com/larkfeed/freshet/internal/network/direct"
	"github.com/larkfeed/freshet/internal/network/trust"
)

func lookupOfUser7(table string, times int) *freshetv1.LookupManyRequest {
	return &freshetv1.LookupManyRequest{Tables: []string{table}, Counts: []uint32{uint32(times)}, Ids: answer.Pack(slices.Repeat([]uint64{7}, times))}
}

func TestDirectLookupsAreAnsweredAndRefusedAsByGRPC(t *testing.T) { testDirectLookups(t, true) }
func TestDirectLookupsWorkWithoutTLS(t *testing.T)                { testDirectLookups(t, false) }

func testDirectLookups(t *testing.T, secure bool) {
	plan := smallest()
	plan.TLS = secure
	c := start(t, plan)
	published := client.Encode(nil, client.FP32, []float32{1, 2, 3, 4})
	_, err := c.publisher("trainer").Publish(c.ctx, client.Batch{Table: "users", IDs: []uint64{7}, Values: published})
	c.must(err)
	var clusterID atomic.Value
	clusterID.Store("")
	pool := direct.NewPool(direct.Target{
		Address: c.Hosts[0].Address, Region: "europe", Credentials: c.load(c.Credentials(trust.Reader)),
		ClusterID: func() string { return clusterID.Load().(string) },
	})
	defer pool.Close()
	expect := func(table string, times int, code codes.Code, text string) {
		c.await(func() error {
			pool.Grow("users")
			response, err := pool.LookupMany(c.ctx, lookupOfUser7(table, times))
			if status.Code(err) != code || !strings.Contains(status.Convert(err).Message(), text) {
				return errors.Join(errors.New("want "+code.String()), err)
			}
			if err == nil && !bytes.Equal(response.Values, bytes.Repeat(published, times)) {
				return errors.New("the row has not arrived")
			}
			return nil
		})
	}
	expect("users", 1, codes.OK, "")
	expect("users", freshetv1.MaxLookupRows, codes.OK, "")
	expect("unknown", 1, codes.NotFound, "is unknown")
	clusterID.Store(strings.Repeat("ab", 16))
	expect("users", 1, codes.Unavailable, "cluster")

	if !secure {
		return
	}
	request, err := direct.Finish(make([]byte, direct.HeaderBytes), lookupOfUser7("users", 1))
	c.must(err)
	for _, role := range []string{"nobody", "monitor", "host", "relay", "origin"} {
		if said := c.sendDirectly(c.holders()[role], request); bytes.Contains(said, published) {
			t.Errorf("%s was given a row", role)
		}
	}
	c.sendDirectly(c.holders()["reader"], []byte{0, 0, 0, 0, 0, 0, 16, 0}) // announces a request of 1 MiB
}

// sendDirectly returns all that a host says after a frame, and fails unless the host then hangs up. Without a folder it uses no TLS.
func (c cluster) sendDirectly(folder string, frame []byte) []byte {
	conn, err := net.Dial("tcp", c.Hosts[0].Address)
	c.must(err)
	defer conn.Close()
	c.must(conn.SetDeadline(time.Now().Add(time.Minute)))
	if folder != "" {
		config := c.load(folder).Config()
		config.ServerName = trust.Host.ServerName()
		config.NextProtos = []string{direct.Protocol}
		secured := tls.Client(conn, config)
		c.must(secured.Handshake())
		conn = secured
	}
	_, _ = conn.Write(append([]byte(direct.Preface), frame...)) // the host may have hung up already
	said, err := io.ReadAll(conn)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		c.t.Errorf("the host kept the connection of %q", folder)
	}
	return said
}
