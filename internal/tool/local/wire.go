package local

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// wire carries one region's connections to one origin node, so that they can
// be cut without privileges. Relays dial the origin, never the other way.
type wire struct {
	listener net.Listener
	origin   *Process
	// carried counts the bytes from the origin node to the region.
	carried counter
	// limit is the most bytes a second that each connection carries that way, or zero.
	limit atomic.Int64

	mu    sync.Mutex
	whole context.Context // ends at a cut, and its connections with it
	sever context.CancelFunc
}

type counter struct{ atomic.Int64 }

func (c *counter) Write(p []byte) (int, error) {
	c.Add(int64(len(p)))
	return len(p), nil
}

// slowReader reads at most limit bytes a second, unless that is zero.
type slowReader struct {
	io.Reader
	limit *atomic.Int64
}

func (r slowReader) Read(p []byte) (int, error) {
	const readsPerSecond = 10
	if limit := int(r.limit.Load()); limit > 0 {
		time.Sleep(time.Second / readsPerSecond)
		p = p[:min(len(p), limit/readsPerSecond+1)]
	}
	return r.Reader.Read(p)
}

func newWire(origin *Process) (*wire, error) {
	address, err := FreeAddress()
	if err != nil {
		return nil, err
	}
	w := &wire{origin: origin}
	w.listener, err = net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	w.whole, w.sever = context.WithCancel(context.Background())
	go w.accept()
	return w, nil
}

func (w *wire) accept() {
	for {
		near, err := w.listener.Accept()
		if err != nil {
			return
		}
		w.mu.Lock()
		go w.carry(w.whole, near)
		w.mu.Unlock()
	}
}

func (w *wire) carry(ctx context.Context, near net.Conn) {
	defer near.Close()
	far, err := new(net.Dialer).DialContext(ctx, "tcp", w.origin.Address)
	if err != nil {
		return
	}
	defer far.Close()
	ctx, end := context.WithCancel(ctx)
	defer end()
	go func() { _, _ = io.Copy(near, io.TeeReader(slowReader{far, &w.limit}, &w.carried)); end() }()
	go func() { _, _ = io.Copy(far, near); end() }()
	<-ctx.Done()
}

func (w *wire) setCut(cut bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if cut {
		w.sever()
	} else if w.whole.Err() != nil {
		w.whole, w.sever = context.WithCancel(context.Background())
	}
}

func (w *wire) close() {
	w.listener.Close()
	w.setCut(true)
}

// SetCut breaks or heals a region's connections to some origin nodes. The plan must be Cuttable.
func (c *Cluster) SetCut(region string, origins []*Process, cut bool) {
	for _, w := range c.wires[region] {
		if slices.Contains(origins, w.origin) {
			w.setCut(cut)
		}
	}
}

// SetSlow limits each connection from some origin nodes to a region, or with zero lifts the limit. The plan must be Cuttable.
func (c *Cluster) SetSlow(region string, origins []*Process, bytesPerSecond int64) {
	for _, w := range c.wires[region] {
		if slices.Contains(origins, w.origin) {
			w.limit.Store(bytesPerSecond)
		}
	}
}

// Carried returns the bytes, without headers, that the origin has sent to a region. The plan must be Cuttable.
func (c *Cluster) Carried(region string) (bytes int64) {
	for _, w := range c.wires[region] {
		bytes += w.carried.Load()
	}
	return bytes
}

// wireUp puts wires between a region and the origin, if the plan is Cuttable.
func (c *Cluster) wireUp(region string) error {
	if !c.plan.Cuttable {
		return nil
	}
	for _, origin := range c.Origins {
		w, err := newWire(origin)
		if err != nil {
			return err
		}
		c.wires[region] = append(c.wires[region], w)
	}
	return nil
}

// wiredConfigPath returns the configuration that a region's relays are to read.
func (c *Cluster) wiredConfigPath(region string) string {
	if !c.plan.Cuttable {
		return c.ConfigPath
	}
	return filepath.Join(c.plan.Folder, region+"-wired.yaml")
}

// SpreadConfig passes edits of ConfigPath on to the relays of a Cuttable plan.
// They read copies, in which the origin's addresses are those of their wires.
func (c *Cluster) SpreadConfig() error {
	text, err := os.ReadFile(c.ConfigPath)
	if err != nil {
		return err
	}
	for region, wires := range c.wires {
		wired, path := text, c.wiredConfigPath(region)
		for _, w := range wires {
			wired = bytes.ReplaceAll(wired, []byte(w.origin.Address), []byte(w.listener.Addr().String()))
		}
		if old, _ := os.ReadFile(path); !bytes.Equal(old, wired) {
			err = errors.Join(err, replaceFile(path, wired))
		}
	}
	return err
}
