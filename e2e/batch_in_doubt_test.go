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
)

// oneWayCut loses all that arrives on a client's connections while it lasts, and breaks them when it ends.
type oneWayCut struct {
	// lostWrites, unless nil, makes it lose all that leaves too. It is closed once that is as much as a batch of 1,000 rows.
	lostWrites chan struct{}
	lostBytes  int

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

func (c connBehindCut) Write(data []byte) (int, error) {
	c.cut.mu.Lock()
	if !c.cut.lasts || c.cut.lostWrites == nil {
		c.cut.mu.Unlock()
		return c.Conn.Write(data)
	}
	defer c.cut.mu.Unlock()
	if c.cut.lostBytes < 8000 && c.cut.lostBytes+len(data) >= 8000 {
		close(c.cut.lostWrites)
	}
	c.cut.lostBytes += len(data)
	return len(data), nil
}

func TestALoadLeavesOutALaterBatchWhoseAnswerWasLost(t *testing.T) {
	loadBesideABatchInDoubt(t, new(oneWayCut))
}

func TestALoadSendsTheRowsOfALaterBatchThatWasLostOnItsWay(t *testing.T) {
	loadBesideABatchInDoubt(t, &oneWayCut{lostWrites: make(chan struct{})})
}

func loadBesideABatchInDoubt(t *testing.T, cut *oneWayCut) {
	c := start(t, smallest())
	publisher, err := client.NewPublisher(c.ctx, local.Addresses(c.Origins), "trainer", c.As(trust.Trainer), client.Dialer(cut.dial))
	c.must(err)
	defer publisher.Close()
	reader := c.reader("europe")
	c.publishNorm(publisher, 0, 1000, 1)

	load, later := usersOfNorm(0, 1000, 2), usersOfNorm(0, 1000, 3)
	load.Bulk, load.Paced = true, true
	goOn, hasBegun, loaded := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	var versions []uint64
	go func() {
		var err error
		versions, err = publisher.Publish(watchedContext{c.ctx, sync.OnceFunc(func() { close(hasBegun); <-goOn })}, load)
		loaded <- err
	}()
	<-hasBegun

	cut.begin()
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	_, err = publisher.Submit(ctx, later)
	c.must(err)
	winner := later
	if cut.lostWrites != nil {
		<-cut.lostWrites
		winner = load
	} else {
		c.awaitNorm(reader, 0, 1000, 3)
	}
	cancel()
	cut.end()

	close(goOn)
	c.must(<-loaded)
	rows, err := c.origin().Read(c.ctx, "users", later.IDs)
	c.must(err)
	var values []byte
	for i, row := range rows {
		values = append(values, row.Value...)
		if row.Version != versions[i] {
			t.Fatalf("id %d has the version %d, and the load returned %d", i, row.Version, versions[i])
		}
	}
	if !slices.Equal(values, winner.Values) {
		t.Errorf("the origin does not have the rows of the last batch that landed (is that the load? %t)", winner.Bulk)
	}
}
