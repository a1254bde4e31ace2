package port

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"

	"github.com/larkfeed/freshet/internal/network/cork"
	"github.com/larkfeed/freshet/internal/network/trust"
)

// handshakeTurns has an element for each handshake that is computing.
//
// Go shares the cores equally among the goroutines that can run. Behind hundreds of handshakes, a heartbeat would wait for
// a millisecond of each, and its group would lose its leader. So only a few compute at a time, and the others cannot run.
// A handshake has no turn while it reads or writes, so a client that is slow or silent holds up no other.
type handshakeTurns chan struct{}

func newHandshakeTurns() handshakeTurns {
	return make(handshakeTurns, max(runtime.GOMAXPROCS(0)/2, 1))
}

// run answers the handshake of a connection that is secured over below.
func (turns handshakeTurns) run(ctx context.Context, secured *tls.Conn, below *cork.Conn) (trust.Identity, error) {
	conn := &inTurns{Conn: below.Conn, ctx: ctx, turns: turns}
	below.Conn = conn
	defer conn.endTurn()
	holder, err := trust.Handshake(ctx, secured)
	if err == nil { // or TLS may be closing it
		below.Conn = conn.Conn
	}
	return holder, err
}

// inTurns is a connection whose user has a turn from the end of each successful read until it next reads or writes.
type inTurns struct {
	net.Conn
	ctx     context.Context
	turns   handshakeTurns
	hasTurn bool
}

func (c *inTurns) Read(into []byte) (int, error) {
	c.endTurn()
	n, err := c.Conn.Read(into)
	if err != nil {
		return n, err
	}
	select {
	case c.turns <- struct{}{}:
		c.hasTurn = true
		runtime.Gosched() // or it would run next, and one handshake after another would keep the core
		return n, nil
	case <-c.ctx.Done():
		return n, c.ctx.Err()
	}
}

func (c *inTurns) Write(data []byte) (int, error) {
	c.endTurn()
	return c.Conn.Write(data)
}

func (c *inTurns) endTurn() {
	if c.hasTurn {
		c.hasTurn = false
		<-c.turns
	}
}
