package e2e

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
	"github.com/larkfeed/freshet/knownbug"
)

// oneWayCut loses all that arrives on a client's connections while it lasts, and breaks them when it ends.
type oneWayCut struct {
	mu    sync.Mutex
	lasts bool
	conns []net.Conn
}

type connBehindCut struct {
	net.Conn
	cut *oneWayCut
}

func (c *oneWayCut) dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.conns = append(c.conns, conn)
	return connBehindCut{conn, c}, nil
}

func (c *oneWayCut) begin() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lasts = true
}

func (c *oneWayCut) end() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, conn := range c.conns {
		conn.Close()
	}
	c.lasts = false
}

func (c connBehindCut) Read(data []byte) (int, error) {
	for {
		n, err := c.Conn.Read(data)
		c.cut.mu.Lock()
		isLost := c.cut.lasts
		c.cut.mu.Unlock()
		if err != nil || !isLost {
			return n, err
		}
	}
}

func TestALoadLeavesOutALaterBatchWhoseAnswerWasLost(t *testing.T) {
	if knownbug.StillFails(t, "the load has replaced the later batch's row") {
		return
	}
	c, cut := start(t, smallest()), new(oneWayCut)
	publisher, err := client.NewPublisher(c.ctx, local.Addresses(c.Origins), "trainer", c.As(trust.Trainer), client.Dialer(cut.dial))
	c.must(err)
	defer publisher.Close()
	reader := c.reader("europe")
	c.publishNorm(publisher, 0, 1, 1)

	load, later := usersOfNorm(0, 1, 2), usersOfNorm(0, 1, 3)
	load.Bulk, load.Paced = true, true
	goOn, hasBegun, loaded := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	go func() {
		_, err := publisher.Publish(watchedContext{c.ctx, sync.OnceFunc(func() { close(hasBegun); <-goOn })}, load)
		loaded <- err
	}()
	<-hasBegun

	cut.begin()
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	_, err = publisher.Submit(ctx, later)
	c.must(err)
	c.awaitNorm(reader, 0, 1, 3)
	cancel()
	cut.end()

	close(goOn)
	c.must(<-loaded)
	rows, err := c.origin().Read(c.ctx, "users", later.IDs)
	c.must(err)
	if !slices.Equal(rows[0].Value, later.Values) {
		t.Error("the load has replaced the later batch's row, which hosts had served")
	}
}
