package e2e

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// passesWithin repeats a check until it passes, and returns its last error if it does not in that time.
func (c cluster) passesWithin(limit time.Duration, check func() error) (err error) {
	for end := time.Now().Add(limit); ; time.Sleep(100 * time.Millisecond) {
		if err = check(); err == nil || time.Now().After(end) {
			return err
		}
	}
}

// lookUpOnce asks one host once.
func (c cluster) lookUpOnce(node *local.Process, table string, ids []uint64) (*client.Rows, error) {
	ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
	defer cancel()
	host, err := client.DialHost(ctx, node.Address, c.As(trust.Reader))
	if err != nil {
		return nil, err
	}
	defer host.Close()
	return host.Lookup(ctx, table, ids)
}

// originHas fails unless the origin has the value that was last acknowledged for each row, under any version.
func (c cluster) originHas(origin *client.Origin, t *trainer, table string, ids []uint64) error {
	ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
	defer cancel()
	rows, err := origin.Read(ctx, table, ids)
	if err != nil {
		return err
	}
	gone, old := 0, 0
	for i, id := range ids {
		switch {
		case bytes.Equal(rows[i].Value, t.latest(rowName{table, id}).value):
		case rows[i].Value == nil:
			gone++
		default:
			old++
		}
	}
	if gone+old > 0 {
		return fmt.Errorf("of %d acknowledged rows, the origin lacks %d and has an older value of %d", len(ids), gone, old)
	}
	return nil
}

// tcpCable forwards connections to one address. It can be cut, or hold back what comes from that address.
type tcpCable struct {
	address string
	held    sync.RWMutex
	cut     atomic.Bool
	open    sync.Map
}

func (c cluster) cableTo(address string) *tcpCable {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	c.must(err)
	cable := &tcpCable{address: listener.Addr().String()}
	c.t.Cleanup(func() { listener.Close(); cable.setCut(true) })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go cable.carry(near, address)
		}
	}()
	return cable
}

func (a *tcpCable) carry(near net.Conn, address string) {
	defer near.Close()
	a.open.Store(near, nil)
	defer a.open.Delete(near)
	if a.cut.Load() {
		return
	}
	far, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer far.Close()
	go func() { _, _ = io.Copy(far, near); far.Close() }()
	for buffer := make([]byte, 32<<10); ; {
		count, err := far.Read(buffer)
		a.held.RLock()
		_, failed := near.Write(buffer[:count])
		a.held.RUnlock()
		if err != nil || failed != nil {
			return
		}
	}
}

func (a *tcpCable) setCut(cut bool) {
	a.cut.Store(cut)
	for near := range a.open.Range {
		if cut {
			near.(net.Conn).Close()
		}
	}
}
