package port

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/admission"
	"github.com/larkfeed/freshet/internal/network/direct"
	"github.com/larkfeed/freshet/internal/network/trust"
)

const (
	// smallRequest is the size of the buffer that each direct connection keeps.
	smallRequest = 2 << 10
	// maxLargeArriving larger requests may be unfinished, which take at most 36 MiB.
	maxLargeArriving = 64
)

var largeRequests = sync.Pool{New: func() any { return new([]byte) }}

// DirectHandler answers a permitted lookup by writing a frame of package direct. An error ends the connection.
type DirectHandler func(ctx context.Context, request *freshetv1.LookupManyRequest, to io.Writer) error

// directLookups is the branch for the connections of package direct. Their calls pass the same checks as LookupMany by gRPC.
type directLookups struct {
	*branch
	arriving *admission.Pool[*connection]
	// serving is held while any connection is served.
	serving sync.Mutex
}

func newDirectLookups(address net.Addr) *directLookups {
	evict := func(c *connection) { c.Evict(admission.UnfinishedRequests) }
	return &directLookups{branch: newBranch(address), arriving: admission.NewPool(maxLargeArriving, evict)}
}

// StopDirect closes the direct connections, takes no more, and waits until their calls have ended.
func (p *Port) StopDirect() {
	_ = p.direct.Close() // which cannot fail
	p.direct.serving.Lock()
	defer p.direct.serving.Unlock()
}

func (p *Port) acceptDirect(ctx context.Context) {
	p.direct.serving.Lock()
	defer p.direct.serving.Unlock()
	var connections sync.WaitGroup
	defer connections.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	for {
		conn, err := p.direct.Accept()
		if err != nil {
			return
		}
		connections.Go(func() {
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
			p.serveDirect(ctx, conn)
		})
	}
}

// directCaller is what caller is to a gRPC call. It is an admission.Client.
type directCaller struct {
	*connection
	// lastCall is when CallerGoneAt was last asked.
	lastCall *time.Time
}

func (directCaller) AuthType() string { return "tls" }

// serveDirect answers one call after another, until the connection breaks or a call is not permitted.
func (p *Port) serveDirect(ctx context.Context, conn net.Conn) {
	socket, holder := connectionOf(conn), holderOf(conn)
	ctx = peer.NewContext(ctx, &peer.Peer{Addr: conn.RemoteAddr(), AuthInfo: directCaller{socket, new(time.Time)}})
	// Strangers must not take the room for large requests, so a role is checked before anything is read.
	if p.admitDirect(conn, holder, "") != nil {
		return
	}
	reader := bufio.NewReaderSize(conn, smallRequest)
	if _, err := reader.Discard(len(direct.Preface)); err != nil {
		return
	}
	for {
		request := new(freshetv1.LookupManyRequest)
		clusterID, err := p.direct.read(reader, socket, request)
		if err != nil || p.admitDirect(conn, holder, clusterID) != nil {
			return
		}
		socket.used()
		if p.Direct(ctx, request, conn) != nil {
			return
		}
	}
}

// admitDirect tells the caller of a refusal, and returns it.
func (p *Port) admitDirect(conn net.Conn, holder trust.Identity, clusterID string) error {
	var named []string
	if clusterID != "" {
		named = []string{clusterID}
	}
	refusal := p.admit(holder, conn.RemoteAddr(), freshetv1.LookupService_LookupMany_FullMethodName, named)
	if refusal != nil {
		frame, _ := direct.Refusal(refusal)
		_, _ = conn.Write(frame) // the connection ends either way
	}
	return refusal
}

// read waits for the next request.
func (d *directLookups) read(reader *bufio.Reader, socket *connection, request *freshetv1.LookupManyRequest) (clusterID string, err error) {
	header, err := reader.Peek(direct.HeaderBytes)
	if err != nil {
		return "", err
	}
	idBytes, messageBytes := direct.Sizes(header)
	_, _ = reader.Discard(direct.HeaderBytes) // which are buffered
	size := idBytes + messageBytes
	var body []byte
	switch {
	case size > direct.MaxRequestBytes:
		socket.Evict(admission.LargeRequests)
		return "", errors.New("the request is too large")
	case size > smallRequest:
		defer d.arriving.Add(socket).Release()
		buffer := largeRequests.Get().(*[]byte)
		defer largeRequests.Put(buffer)
		*buffer = slices.Grow(*buffer, size)
		body = (*buffer)[:size]
		_, err = io.ReadFull(reader, body)
	default:
		body, err = reader.Peek(size)
		defer reader.Discard(len(body))
	}
	if err != nil {
		return "", err
	}
	return string(body[:idBytes]), proto.Unmarshal(body[idBytes:], request)
}
