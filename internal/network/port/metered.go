package port

import (
	"bufio"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/network/admission"
)

const (
	// A caller without a certificate can make no call. It gets enough to learn why: so many bytes and calls, for the port's openingTimeout.
	strangerBytes = 16 << 10
	strangerCalls = 64
	// lastWords is how long its refusals then have to leave, before the connection is closed.
	lastWords = time.Second

	// maxSettings bounds a SETTINGS frame, of which gRPC queues thousands. Clients send about 40 bytes.
	maxSettings = 128
	// controlCost is the memory of a frame that waits in gRPC's queue, and pieceCost that of a piece of a request, beside its bytes.
	controlCost = 256
	pieceCost   = 64

	readBuffer = 32 << 10
)

var errMisbehaves = errors.New("the caller has had all that it may")

// metered is a gRPC connection, above TLS, that counts the memory which is held for its caller.
//
// gRPC bounds neither the requests that it has buffered nor the answers that wait for a client, and does
// not say how large they are. So metered follows the frames in both directions. It relies on two things:
//
//   - gRPC has no read buffer of its own here, and deals with each frame before it reads
//     the next. So a call that enters is that of the latest HEADERS frame.
//   - gRPC's writer works through its queue in order. So once it has written for
//     a stream, it has dropped those that the client had reset before opening that one.
type metered struct {
	net.Conn
	connection   *connection
	memory       *memory
	reader       io.Reader
	stranger     bool
	openingTimer *time.Timer // of a stranger

	// held is this connection's part of memory.held, and movedAt when that last fell or began. Both change under mu.
	held, movedAt [uses]atomic.Int64

	mu      sync.Mutex
	in, out frameScanner
	streams map[uint32]*streamAccount
	latest  *streamAccount
	opened  int              // streams, ever
	reset   []*streamAccount // by the client, the oldest first
	// queued is what the control frames cost that have come during the present write. It is -1 between writes.
	queued         int64
	broken, closed bool
}

func (p *Port) meter(served net.Conn, stranger bool) *metered {
	m := &metered{
		Conn: served, connection: connectionOf(served), memory: p.memory, stranger: stranger,
		in: frameScanner{left: prefaceBytes}, streams: map[uint32]*streamAccount{}, latest: &streamAccount{gone: true}, queued: -1,
	}
	if stranger {
		m.reader = io.LimitReader(served, strangerBytes)
		m.openingTimer = time.AfterFunc(openingTimeout, func() { _ = served.Close() })
	} else {
		m.reader = bufio.NewReaderSize(served, readBuffer)
	}
	p.memory.add(m)
	return m
}

func (m *metered) Read(into []byte) (int, error) {
	n, err := m.reader.Read(into)
	m.mu.Lock()
	m.in.scan(into[:n], m.frameCame, m.dataCame)
	if m.broken {
		n, err = 0, errMisbehaves
	}
	m.mu.Unlock()
	m.memory.enforce()
	if m.stranger && (err == io.EOF || err == errMisbehaves) {
		time.Sleep(lastWords)
	}
	return n, err
}

func (m *metered) frameCame(f frame) {
	account := m.streams[f.stream]
	switch {
	case f.kind == dataFrame:
	case f.kind == headersFrame && f.stream > m.latest.id:
		m.opened++
		m.broken = m.broken || m.stranger && m.opened > strangerCalls
		m.latest = m.open(f.stream)
	case f.kind == headersFrame:
		// No client sends trailers. gRPC may yet take this for a new call, if it threw out a malformed one with a higher id.
		m.broken = true
	case f.kind == resetFrame && account != nil && account.resetBefore == 0:
		account.resetBefore, account.call = m.latest.id+1, nil
		account.set(&account.status, max(account.status.bytes, statusCost))
		m.reset = append(m.reset, account)
	case f.kind == settingsFrame && f.length > maxSettings:
		m.broken = true
	case m.queued >= 0:
		m.queued += controlCost
		m.charge(m.answers(), controlCost)
	}
}

func (m *metered) dataCame(stream uint32, piece []byte) {
	if account := m.streams[stream]; account != nil {
		account.receive(piece)
	}
}

func (m *metered) Write(bytes []byte) (int, error) {
	m.mu.Lock()
	m.queued = 0
	m.mu.Unlock()
	n, err := m.Conn.Write(bytes)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.charge(m.answers(), -m.queued)
	m.queued = -1
	m.out.scan(bytes[:n], m.frameLeft, m.dataLeft)
	return n, err
}

func (m *metered) frameLeft(f frame) {
	if f.kind != headersFrame && f.kind != resetFrame {
		return
	}
	for len(m.reset) > 0 && m.reset[0].resetBefore <= f.stream {
		m.reset[0].close()
		m.reset[0] = nil
		m.reset = m.reset[1:]
	}
	if account := m.streams[f.stream]; account != nil && (f.kind == resetFrame || f.flags&endStreamFlag != 0) {
		account.close()
	}
}

func (m *metered) dataLeft(stream uint32, piece []byte) {
	if account := m.streams[stream]; account != nil {
		account.sent(piece)
	}
}

// answers is the use that the connection's answers count under, unless they are rows.
func (m *metered) answers() use {
	if m.stranger {
		return unreadRefusals
	}
	return unreadAnswers
}

// charge needs mu.
func (m *metered) charge(u use, bytes int64) {
	if m.closed || bytes == 0 {
		return
	}
	m.memory.held[u].Add(bytes)
	if held := m.held[u].Add(bytes); u.isUnread() && (bytes < 0 || held == bytes) {
		m.movedAt[u].Store(int64(clock.Now()))
	}
}

// shed lowers what the connection holds for a use. Requests and running calls are cancelled, the larger ones first.
func (m *metered) shed(u use) {
	if u.isUnread() {
		m.Evict(m.memory.limits[u].excess)
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	var most int64
	for _, account := range m.streams {
		most = max(most, account.holds(u))
	}
	for _, account := range m.streams {
		if held := account.holds(u); held > 0 && held >= most/2 {
			account.cancel(m.memory.limits[u].excess)
		}
	}
}

// Evict implements [admission.Client].
func (m *metered) Evict(excess admission.Excess) {
	m.connection.Evict(excess)
	m.writeOff()
}

func (m *metered) Close() error {
	if m.openingTimer != nil {
		m.openingTimer.Stop()
	}
	m.writeOff()
	return m.Conn.Close()
}

func (m *metered) writeOff() {
	m.mu.Lock()
	for _, account := range m.streams {
		account.close()
	}
	for u := range uses {
		m.charge(u, -m.held[u].Load())
	}
	m.closed = true
	m.mu.Unlock()
	m.memory.remove(m)
}
