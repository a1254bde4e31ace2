package link

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/mux"
	"github.com/larkfeed/freshet/internal/feeding/precedence"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/partition"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// talker gives each of an exchange's connections numbered frames to send, and checks those that arrive.
type talker struct {
	backlog                  bool // or else it only pings
	live                     bool // its backlog is of rows after which a connection would rest
	opened, closed, received atomic.Int64
	damaged                  atomic.Bool
	wakes                    sync.Map // of *talk
}

type talk struct {
	*talker
	sent, heard uint64
	pingAt      time.Duration
}

func (t *talker) drive(x *Exchange) {
	x.connect = func(_ replica.Identity, wake func()) peer {
		p := &talk{talker: t}
		t.opened.Add(1)
		t.wakes.Store(p, wake)
		return p
	}
	x.atRecordedAddress = func(replica.Identity) bool { return false }
	x.tickEvery = func() time.Duration { return 20 * time.Millisecond }
	x.tickSteps = func() uint64 { return 0 }
	x.tick = func(time.Duration) {
		t.wakes.Range(func(_, wake any) bool { wake.(func())(); return true })
	}
}

var filler = bytes.Repeat([]byte("freshet"), 1200)

func (p *talk) Next(now time.Duration, dst []byte, _ float64) []byte {
	if !p.backlog && now < p.pingAt {
		return dst
	}
	p.pingAt = now + 250*time.Millisecond
	p.sent++
	dst = binary.BigEndian.AppendUint64(dst, p.sent)
	if p.backlog {
		dst = append(dst, filler[:4000+p.sent*977%4000]...)
	}
	return dst
}

func (p *talk) SetDispatcher(replica.Dispatcher) {}

func (p *talk) ReceivedBulk() bool { return true }

func (p *talk) ReceivedReplay() bool { return false }

func (p *talk) Receive(_ time.Duration, frame []byte) error {
	if p.heard++; binary.BigEndian.Uint64(frame) != p.heard || !bytes.HasPrefix(filler, frame[8:]) {
		p.damaged.Store(true)
	}
	p.received.Add(int64(len(frame)))
	return nil
}

func (p *talk) RemoteHeld(time.Duration) bool { return false }

func (p *talk) RestUntil() time.Duration {
	if p.live {
		return clock.Now() + time.Millisecond
	}
	return 0
}

func (p *talk) SetHeld(time.Duration, int64) {}

func (p *talk) IntakeBehind(time.Duration) {}

func (p *talk) SetUnused(time.Duration) {}

func (p *talk) WriteWaited(_, _ time.Duration) {}

func (p *talk) Claim() precedence.Claim {
	if p.backlog {
		return precedence.Claim{Weight: 4}
	}
	return precedence.Claim{}
}

func (p *talk) Close() {
	p.wakes.Delete(p)
	p.closed.Add(1)
}

// end is a running exchange on loopback.
type end struct {
	*Exchange
	talker
	remote Remote
	stop   func()

	logMu sync.Mutex
	lines strings.Builder
}

func (e *end) Write(p []byte) (int, error) {
	e.logMu.Lock()
	defer e.logMu.Unlock()
	return e.lines.Write(p)
}

func (e *end) logged(text string) bool {
	e.logMu.Lock()
	defer e.logMu.Unlock()
	return strings.Contains(e.lines.String(), text)
}

func start(t *testing.T, name, site, address string, adjust ...func(*end)) *end {
	return startOn(t, name, site, must(net.Listen("tcp", address)), adjust...)
}

func startOn(t testing.TB, name, site string, listener net.Listener, adjust ...func(*end)) *end {
	e := &end{remote: Remote{name, site, listener.Addr().String()}}
	self := replica.Identity{Cluster: "test", Name: name, Site: site, Address: e.remote.Address, Role: replica.Relay}
	e.Exchange = NewExchange(nil, self, partition.Shape{Partitions: 24, Groups: 6}, slog.New(slog.NewTextHandler(e, nil)))
	e.drive(e.Exchange)
	e.SetBudgets(map[string]float64{"us": 8e6, "eu": 8e6}, 0)
	e.SetShare(Share{Senders: 1, Kept: 1})
	for _, f := range adjust {
		f(e)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := e.Run(ctx, listener); err != nil {
			t.Error(err)
		}
	})
	e.stop = func() { cancel(); running.Wait() }
	t.Cleanup(func() {
		if e.stop(); e.damaged.Load() || e.opened.Load() != e.closed.Load() {
			t.Errorf("%s: damaged frames: %v; %d peers opened and %d closed", name, e.damaged.Load(), e.opened.Load(), e.closed.Load())
		}
	})
	return e
}

const anyPort = "127.0.0.1:0"

func withBacklog(e *end) { e.backlog = true }

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never happened: %s", what)
		}
	}
}

func TestFramesFlowAgainAfterARestart(t *testing.T) {
	t.Parallel()
	sender, receiver := start(t, "a", "eu", anyPort, withBacklog), start(t, "b", "eu", anyPort)
	receiver.SetPeers([]Remote{sender.remote})
	eventually(t, "frames both ways", func() bool { return receiver.received.Load() > 20e6 && sender.received.Load() > 0 })

	sender.stop()
	sender = start(t, "a", "eu", sender.remote.Address)
	eventually(t, "a second connection", func() bool { return sender.received.Load() > 0 })
	receiver.SetPeers(nil)
	eventually(t, "the end of a connection no longer wanted", func() bool { return sender.closed.Load() == sender.opened.Load() })
}

func TestBytesBetweenSitesAreChargedAndLimited(t *testing.T) {
	t.Parallel()
	began := time.Now()
	sender, receiver := start(t, "a", "us", anyPort, withBacklog), start(t, "b", "eu", anyPort)
	receiver.SetPeers([]Remote{sender.remote})
	eventually(t, "two megabytes", func() bool { return receiver.received.Load() > 2e6 })
	sender.stop()
	charged, allowed := sender.Usage()[0].Bytes, int64(time.Since(began).Seconds()*1e6)
	if received := receiver.received.Load(); charged <= received || charged > allowed {
		t.Errorf("%d bytes arrived and %d were charged, of %d allowed", received, charged, allowed)
	}
	if acknowledged := receiver.Usage()[1].Bytes; acknowledged < 2000 {
		t.Errorf("the receiver was charged only %d bytes", acknowledged)
	}
}

func TestStrangersAreToldWhy(t *testing.T) {
	t.Parallel()
	for reason, adjust := range map[string]func(*end){
		"belongs to cluster":      func(e *end) { e.hello.Node.Cluster = "other" },
		"partitions in":           func(e *end) { e.hello.Shape.Groups++ },
		"speaks feed protocol":    func(e *end) { e.hello.Protocol++ },
		"never talk across sites": func(e *end) { e.hello.Node.Role = replica.Host },
	} {
		t.Run(reason, func(t *testing.T) {
			t.Parallel()
			callee, caller := start(t, "a", "us", anyPort), start(t, "b", "eu", anyPort, adjust)
			caller.SetPeers([]Remote{callee.remote})
			eventually(t, "both logs give the reason", func() bool { return callee.logged(reason) && caller.logged(reason) })
			if callee.opened.Load()+caller.opened.Load() > 0 {
				t.Error("the connection reached a replica")
			}
		})
	}
}

// greet connects by hand, as a node of the given site.
func greet(t *testing.T, e *end, site string) net.Conn {
	conn := must(net.Dial("tcp", e.remote.Address))
	t.Cleanup(func() { conn.Close() })
	greeting := e.hello
	greeting.Node.Name, greeting.Node.Site = "caller", site
	if err := errors.Join(conn.SetDeadline(time.Now().Add(30*time.Second)), greeting.writeTo(conn)); err != nil {
		t.Fatal(err)
	}
	return conn
}

func TestASiteWithNoLinkGetsNothing(t *testing.T) {
	t.Parallel()
	e := start(t, "a", "us", anyPort)
	if got, _ := io.ReadAll(greet(t, e, "ap")); len(got) > 0 || !e.logged("no link to site") {
		t.Errorf("it was sent %q", got)
	}
}

func TestAConnectionEndsWhenSilentReplacedOrMalformed(t *testing.T) {
	t.Parallel()
	for reason, provoke := range map[string]func(*end, net.Conn){
		"nothing heard":   func(*end, net.Conn) {},
		"connected again": func(e *end, _ net.Conn) { greet(t, e, "eu") },
		"malformed frame": func(_ *end, c net.Conn) { must(c.Write(binary.AppendUvarint(nil, mux.MaxFrame+1))) },
	} {
		t.Run(reason, func(t *testing.T) {
			t.Parallel()
			e := start(t, "a", "us", anyPort)
			conn := greet(t, e, "eu")
			eventually(t, "a session", func() bool { return e.opened.Load() == 1 })
			provoke(e, conn)
			if _, err := io.ReadAll(conn); !strings.Contains(fmt.Sprint(err), "reset") || !e.logged(reason) {
				t.Errorf("the connection ended with %v; want a reset, logged as %q", err, reason)
			}
		})
	}
}

func FuzzStream(f *testing.F) {
	var valid bytes.Buffer
	if err := (hello{Protocol: Protocol}).writeTo(&valid); err != nil {
		f.Fatal(err)
	}
	f.Add(append(valid.Bytes(), 3, 'a', 'b', 'c'))
	f.Fuzz(func(t *testing.T, data []byte) {
		stream := bytes.NewReader(data)
		if h, err := readHello(stream); err == nil {
			_ = h.admit(h)
		}
		_ = readFrames(stream, func(frame *frameBuffer) error {
			if len(frame.bytes) == 0 || !bytes.Contains(data, frame.bytes) {
				t.Errorf("delivered %q, which was not sent", frame.bytes)
			}
			return nil
		})
	})
}

// A node of protocol 3 may leave out checksums and seals, which this one takes for granted.
func TestANodeOfAnOlderFeedProtocolIsRefused(t *testing.T) {
	t.Parallel()
	callee, caller := start(t, "a", "us", anyPort), start(t, "b", "eu", anyPort, func(e *end) { e.hello.Protocol = 3 })
	caller.SetPeers([]Remote{callee.remote})
	eventually(t, "the log says what to do", func() bool { return callee.logged("restart the one with the lower number") })
	if callee.opened.Load()+caller.opened.Load() > 0 {
		t.Error("the connection reached a replica")
	}
}
