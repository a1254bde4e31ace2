package transport

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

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
		case r.Header.Get("Upgrade") != protocol:
			problem = fmt.Sprintf("%s speaks %s and its caller %.40q: stop every origin node, and start them all on the same version of Freshet (see docs/upgrade.md)",
				t.options.Name, protocol, r.Header.Get("Upgrade"))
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
func (t *Transport) upgrade(w http.ResponseWriter, timeout time.Duration) (net.Conn, error) {
	raw, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, err
	}
	connection := watch(t.ctx, raw, timeout)
	if _, err := fmt.Fprintf(connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n%s: %s\r\n\r\n",
		protocol, clusterIDHeader, t.options.ClusterID()); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return connection, nil
}

func (t *Transport) serveMessages(w http.ResponseWriter, _ *http.Request, from string) error {
	connection, err := t.upgrade(w, silence)
	if err != nil {
		return err
	}
	defer connection.Close()
	go func() {
		for writeFrame(connection, nil) == nil {
			time.Sleep(pulseEvery)
		}
	}()
	reader := bufio.NewReaderSize(connection, bufferBytes)
	for {
		frame, err := readFrame(reader)
		if err != nil && !errors.Is(err, errChecksum) {
			return err
		}
		if err == nil && len(frame) == 0 {
			continue
		}
		var message group.Message
		if err == nil {
			message, err = group.Decode(frame)
		}
		if err != nil {
			t.options.Log.Warn("hanging up on an origin node", "node", from, "error", err)
			return err
		}
		t.options.Receive(from, message)
	}
}

func (t *Transport) serveSnapshot(w http.ResponseWriter, r *http.Request, from string) error {
	number, err := strconv.Atoi(r.URL.Query().Get("group"))
	var stream func(io.Writer) error
	if err == nil {
		stream, err = t.options.Snapshot(r.Context(), number)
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
