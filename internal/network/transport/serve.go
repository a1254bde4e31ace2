package transport

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/larkfeed/freshet/internal/network/cork"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

// guard lets through only origin nodes of this cluster that mean to reach this node.
func (t *Transport) guard(serve func(w http.ResponseWriter, r *http.Request, from string) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		query := r.URL.Query()
		from := query.Get("from")
		otherCluster := checkClusterID(t.options.ClusterID(), r.Header)
		var problem string
		switch impostor := t.vouch(trust.Caller(r.TLS), from); {
		case impostor != nil:
			problem = impostor.Error()
		case r.Header.Get("Upgrade") != Protocol:
			problem = fmt.Sprintf("%s speaks %s and its caller %.40q: stop every origin node, and start them all on the same version of Freshet (see docs/upgrade.md)",
				t.options.Name, Protocol, r.Header.Get("Upgrade"))
		case query.Get("cluster") != t.options.Cluster || query.Get("to") != t.options.Name:
			problem = fmt.Sprintf("this is %s of %s, not %s of %s: check origin.nodes",
				t.options.Name, t.options.Cluster, query.Get("to"), query.Get("cluster"))
		case otherCluster != "":
			problem = otherCluster
		case t.peer(from) == nil:
			problem = fmt.Sprintf("%q is not in this node's origin.nodes: add it to every copy of the configuration", from)
		case !t.enter():
			problem = "this node is stopping"
		}
		if problem != "" {
			http.Error(w, problem, http.StatusForbidden)
			return
		}
		defer t.active.Done()
		if err := serve(w, r, from); err != nil {
			t.options.Log.Debug("a connection from an origin node ended", "node", from, "error", err)
		}
	}
}

// enter counts a handler as active, unless the transport is closed.
func (t *Transport) enter() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ctx.Err() == nil {
		t.active.Add(1)
	}
	return t.ctx.Err() == nil
}

// upgrade takes the connection from the HTTP server. The dialler sends nothing
// until it has the answer, so the server has buffered nothing.
func (t *Transport) upgrade(w http.ResponseWriter, timeout time.Duration) (deadlineConn, error) {
	raw, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return deadlineConn{}, err
	}
	above, below, err := insertSocket(raw)
	if err != nil {
		return deadlineConn{}, errors.Join(err, raw.Close())
	}
	connection := watch(t.ctx, above, below, timeout)
	if _, err := fmt.Fprintf(connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n%s: %s\r\n\r\n",
		Protocol, clusterIDHeader, t.options.ClusterID()); err != nil {
		return deadlineConn{}, errors.Join(err, connection.Close())
	}
	return connection, nil
}

// insertSocket puts a socket at the bottom of a connection that the node's port has accepted.
func insertSocket(accepted net.Conn) (above net.Conn, below *socket, err error) {
	secured, isSecured := accepted.(*tls.Conn)
	if !isSecured {
		below, err = newSocket(accepted)
		return below, below, err
	}
	middle := secured.NetConn().(*cork.Conn)
	below, err = newSocket(middle.Conn)
	middle.Conn = below
	return secured, below, err
}

func (t *Transport) serveMessages(w http.ResponseWriter, _ *http.Request, from string) error {
	connection, err := t.upgrade(w, silence)
	if err != nil {
		return err
	}
	pulses := &pulser{connection: connection.Conn, arrived: make(chan struct{}, 1)}
	signal(pulses.arrived) // the first pulse sets the first deadline
	go pulses.run()
	defer func() {
		connection.Close()
		signal(pulses.arrived)
	}()
	reader := bufio.NewReaderSize(pulses, recordBytes)
	var together []group.Message
	for {
		frame, isContinued, err := readFrame(reader)
		if err != nil && !errors.Is(err, errChecksum) {
			return err
		}
		if err == nil && len(frame) > 0 {
			var message group.Message
			message, err = group.Decode(frame)
			together = append(together, message)
		}
		if err != nil {
			t.options.Log.Warn("hanging up on an origin node", "node", from, "error", err)
			return err
		}
		if len(together) > 0 && !isContinued && !frameHasArrived(reader, connection.socket) {
			t.options.Receive(from, together)
			clear(together)
			together = together[:0]
		}
	}
}

// frameHasArrived reports whether the next frame can be read without waiting. In doubt it says no.
func frameHasArrived(reader *bufio.Reader, below *socket) bool {
	if reader.Buffered() < headerBytes {
		return false
	}
	header, _ := reader.Peek(headerBytes)
	// The socket's last record may be cut short, and TLS adds under a hundredth to the others.
	arrived := reader.Buffered() + max(len(below.unread)*99/100-recordBytes, 0)
	length, _ := lengthIn(header)
	return headerBytes+int(length) <= arrived
}

func (t *Transport) serveSnapshot(w http.ResponseWriter, r *http.Request, from string) error {
	number, err := strconv.Atoi(r.URL.Query().Get("group"))
	spareBytes, spareErr := strconv.ParseInt(r.URL.Query().Get("spare"), 10, 64)
	var stream func(io.Writer) error
	if err = errors.Join(err, spareErr); err == nil {
		stream, err = t.options.Snapshot(r.Context(), number, spareBytes)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusNotFound)
		return err
	}
	connection, err := t.upgrade(w, snapshotSilence)
	if err != nil {
		return err
	}
	defer connection.Close()
	t.options.Log.Info("sending a snapshot", "group", number, "to", from)
	return stream(connection)
}
