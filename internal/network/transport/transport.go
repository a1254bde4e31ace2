// Package transport carries all Raft groups' messages and snapshots between origin nodes.
//
// A connection starts as an HTTP upgrade on the node's one port, and then flows one
// way. A node keeps two to each other node, one for entries and one for all else,
// so that a dense layer does not hold up heartbeats. A snapshot gets its own.
package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/network/reach"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

const (
	// Protocol rises with every change to messages or log entries that an older node would misread or skip.
	Protocol     = "freshet-raft/11"
	messagesPath = "/raft/messages"
	snapshotPath = "/raft/snapshot"
	// clusterIDHeader is in both the request and its answer, and each end checks the other's.
	clusterIDHeader = "Freshet-Cluster-Id"
	// snapshotSilence allows for a sender or a receiver that is waiting for its disk.
	snapshotSilence = 10 * time.Second
	bufferBytes     = 32 << 10
)

// Options says who a node is, and what to do with what arrives.
type Options struct {
	// Cluster must be the same on both ends.
	Cluster, Name string
	// ClusterID returns the node's present id, which the other end's must match.
	ClusterID func() clusterid.ID
	// Credentials, unless nil, must be matched by those of an origin node of the name that it claims.
	Credentials *trust.Credentials
	// Receive is given messages that arrived together. It must not keep the slice.
	Receive func(from string, messages []group.Message)
	// Snapshot returns what streams a group's snapshot.
	Snapshot func(ctx context.Context, group int, spareBytes int64) (func(io.Writer) error, error)
	Log      *slog.Logger
}

// Transport is one node's connections. It is safe for concurrent use.
type Transport struct {
	options Options
	ctx     context.Context
	stop    context.CancelFunc
	active  sync.WaitGroup

	mu    sync.Mutex
	peers map[string]*peer
	// unflushed are the outboxes that Send has begun to fill.
	unflushed []*outbox
}

type peer struct {
	address     string
	hangUp      context.CancelFunc
	small, bulk *outbox
}

// New returns a transport that takes connections through mux, and has no peers yet.
func New(options Options, mux *http.ServeMux) *Transport {
	t := &Transport{options: options, peers: map[string]*peer{}}
	t.ctx, t.stop = context.WithCancel(context.Background())
	mux.HandleFunc("GET "+messagesPath, t.guard(t.serveMessages))
	mux.HandleFunc("GET "+snapshotPath, t.guard(t.serveSnapshot))
	return t
}

// Close ends all connections, and returns once no callback is running.
func (t *Transport) Close() {
	t.mu.Lock()
	t.stop()
	t.mu.Unlock()
	t.active.Wait()
}

// SetPeers gives the address of each origin node by its name.
func (t *Transport) SetPeers(addresses map[string]string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for name, p := range t.peers {
		if addresses[name] != p.address {
			p.hangUp()
			delete(t.peers, name)
		}
	}
	for name, address := range addresses {
		if name == t.options.Name || t.peers[name] != nil || t.ctx.Err() != nil {
			continue
		}
		ctx, hangUp := context.WithCancel(t.ctx)
		p := &peer{address: address, hangUp: hangUp, small: newOutbox(), bulk: newOutbox()}
		t.peers[name] = p
		t.active.Go(func() { t.keepSending(ctx, name, address, p.small) })
		t.active.Go(func() { t.keepSending(ctx, name, address, p.bulk) })
	}
}

func (t *Transport) peer(name string) *peer {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.peers[name]
}

// Send queues a message until the next Flush. It drops it if the node is out of reach or far behind.
func (t *Transport) Send(node string, message group.Message) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peers[node]
	if p == nil {
		return
	}
	box := p.small
	if message.Bulky() {
		box = p.bulk
	}
	if box.put(message) {
		t.unflushed = append(t.unflushed, box)
	}
}

// Flush sends what has been queued, with one write for each connection. It never waits for the network.
func (t *Transport) Flush() {
	t.mu.Lock()
	boxes := t.unflushed
	t.unflushed = nil
	t.mu.Unlock()
	for _, box := range boxes {
		box.flush()
	}
}

// Fetch opens a stream of another node's snapshot of a group.
func (t *Transport) Fetch(node string, group int, spareBytes int64) (io.ReadCloser, error) {
	p := t.peer(node)
	if p == nil {
		return nil, fmt.Errorf("%s is not in origin.nodes", node)
	}
	query := url.Values{"group": {strconv.Itoa(group)}, "spare": {strconv.FormatInt(spareBytes, 10)}}
	connection, reader, err := t.dial(t.ctx, node, p.address, snapshotPath, query, snapshotSilence)
	return struct {
		io.Reader
		io.Closer
	}{reader, connection}, err
}

// refusal is why two nodes that reach each other will not talk.
type refusal string

func (r refusal) Error() string { return string(r) }

func (t *Transport) dial(ctx context.Context, node, address, path string, query url.Values, timeout time.Duration) (deadlineConn, io.Reader, error) {
	own := t.options.ClusterID()
	if own == clusterid.None {
		return deadlineConn{}, nil, errors.New("this node has no cluster id yet")
	}
	// A short timeout, because after a cut a fresh SYN beats the kernel's next retry.
	raw, err := reach.Dial(ctx, &net.Dialer{Timeout: time.Second}, address)
	if err != nil {
		return deadlineConn{}, nil, err
	}
	below, err := newSocket(raw)
	if err != nil {
		return deadlineConn{}, nil, errors.Join(err, raw.Close())
	}
	secured, err := t.secure(ctx, below, node, timeout)
	if err != nil {
		return deadlineConn{}, nil, errors.Join(err, raw.Close())
	}
	connection := watch(ctx, secured, below, timeout)
	query.Set("cluster", t.options.Cluster)
	query.Set("from", t.options.Name)
	query.Set("to", node)
	request := &http.Request{
		Method: http.MethodGet, URL: &url.URL{Host: address, Path: path, RawQuery: query.Encode()},
		Header: http.Header{"Connection": {"Upgrade"}, "Upgrade": {Protocol}, clusterIDHeader: {string(own)}},
	}
	reader := bufio.NewReaderSize(connection, bufferBytes)
	err = request.Write(connection)
	if err == nil {
		err = awaitUpgrade(reader, request, own)
	}
	if err != nil {
		connection.Close()
		return deadlineConn{}, nil, err
	}
	return connection, reader, nil
}

// secure makes sure that the node at the other end is the one that was dialled.
func (t *Transport) secure(ctx context.Context, raw net.Conn, node string, timeout time.Duration) (net.Conn, error) {
	if t.options.Credentials == nil {
		return raw, nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	config := t.options.Credentials.Config()
	config.ServerName = trust.Origin.ServerName()
	secured := tls.Client(raw, config)
	found, err := trust.Handshake(ctx, secured)
	if err != nil && !trust.Distrusted(err) {
		return nil, err
	}
	if err := cmp.Or(err, t.vouch(found, node)); err != nil {
		return nil, refusal(err.Error())
	}
	return secured, nil
}

// vouch returns an error unless a certificate is that of an origin node of this site.
func (t *Transport) vouch(holder trust.Identity, node string) error {
	if t.options.Credentials == nil {
		return nil
	}
	return holder.Covers(trust.Origin, t.options.Credentials.Site, node)
}

func awaitUpgrade(reader *bufio.Reader, request *http.Request, own clusterid.ID) error {
	response, err := http.ReadResponse(reader, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusSwitchingProtocols {
		text, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10)) // the status will do without it
		return refusal(response.Status + ": " + strings.TrimSpace(string(text)))
	}
	if problem := checkClusterID(own, response.Header); problem != "" {
		return refusal(problem)
	}
	return nil
}

// checkClusterID returns why a node must not talk to the one that sent a header, or "".
func checkClusterID(own clusterid.ID, header http.Header) (problem string) {
	theirs := clusterid.ID(header.Get(clusterIDHeader))
	if !own.Matches(theirs) {
		return fmt.Sprintf("one of the two belongs to %s, and the other to %s: see `freshet status`", own.Describe(), theirs.Describe())
	}
	return ""
}

// watch closes a connection when ctx ends or it stalls.
func watch(ctx context.Context, connection net.Conn, below *socket, timeout time.Duration) deadlineConn {
	// Closing TLS would wait to say goodbye on a connection that is stuck.
	return deadlineConn{connection, below, timeout, context.AfterFunc(ctx, func() { below.Close() })}
}
