// Package port gives a node one TCP port for everything it serves.
//
// A connection's first bytes say what it is: the HTTP/2 preface starts gRPC
// (with health and reflection), [FeedByte] starts a feed, [direct.Preface] lookups without gRPC, and anything else is
// HTTP: metrics, health, profiles, and the upgrades that carry Raft. Under TLS, the protocol
// that the handshake settles on tells gRPC from HTTP. A feed makes its own handshake, within its budget.
//
// Every call is held to one table of who may make it, in access.go. No client can take what
// the others need: connection.go, calls.go and memory.go have the limits.
package port

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection"

	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/network/sites"
	"github.com/larkfeed/freshet/internal/network/trust"
)

// FeedByte opens every feed connection. No HTTP request or TLS record starts with it.
const FeedByte = 0xF5

// profiles is where Go's profiler answers.
const profiles = "GET /debug/pprof/"

// openingTimeout is how long a new connection may take to say what it wants.
const openingTimeout = 10 * time.Second

const (
	// probeBuffer bounds what the kernel holds of the HTTP answers that a caller without a certificate does not read.
	probeBuffer = 4 << 10
	// webBuffer does so for one with a certificate.
	webBuffer = 64 << 10
	// headerBytes bounds the headers of a request, in HTTP and in gRPC.
	headerBytes = 16 << 10
	// requestBytes bounds a gRPC request, unless the node expects larger ones.
	requestBytes = 64 << 10
	// CallsPerConnection may be open, unless the node expects more. Past it they
	// wait in the client, whose deadline or hedge then applies.
	CallsPerConnection = 256
)

// Port is a node's listening socket. Register services and set Ready before Serve.
type Port struct {
	GRPC    *grpc.Server
	HTTP    *http.ServeMux
	Metrics *prometheus.Registry
	// Feeds yields feed connections as *net.TCPConn, with no byte consumed.
	Feeds net.Listener
	// Ready returns why the node should get no requests, or nil. It answers
	// /readyz and gRPC health checks, and is called from many goroutines.
	Ready func() error
	// CheckCluster, if set, returns why a call that names a cluster id has come to the wrong node, or nil.
	CheckCluster func(clusterid.ID) error
	// Refuse, if set, returns the gRPC status with which a permitted call must fail, or nil.
	Refuse func(method string) error
	// Enter, if set, may add to the context of a permitted gRPC call, before its request is read.
	Enter func(ctx context.Context, method string) context.Context
	// Direct, if set, answers the lookups that come without gRPC.
	Direct DirectHandler
	// Sites, if set, places callers. A client that is not of this site gets no answer.
	// Charge is set if the node has a share of the budgets, and so takes feeds from other sites.
	// It is told the size of each refusal that goes to a client which has passed for such a feed.
	Sites  *sites.Map
	Charge func(site string, bytes int)

	guard       *guard
	connections connections
	accepted    atomic.Int64
	admitted    *admitted
	calls       *calls
	memory      *memory
	evictions   *evictions
	direct      *directLookups
	listener    *listener
	// probes is the HTTP of callers without a certificate, on a node that has one.
	rpc, web, probes, feeds *branch
	health                  *health.Server
	healthWatchers          atomic.Int64
	healthWatched           chan struct{} // wakes keepHealthPublished
	publishing              sync.Mutex    // so that an older state of health never replaces a newer
	published               grpc_health_v1.HealthCheckResponse_ServingStatus
}

// Listen opens the port. Connections wait in the kernel until Serve is called.
func Listen(address string, security Security, options ...grpc.ServerOption) (*Port, error) {
	listener, err := listenTCP(address)
	if err != nil {
		return nil, fmt.Errorf("%w; choose a free address of this machine with --listen", err)
	}
	if security.Credentials == nil && !security.Insecure && !listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
		return nil, errors.Join(listener.Close(), fmt.Errorf(
			"without TLS, anyone who reaches %s could read and change the model: give --tls a folder from `freshet certs`, or add --insecure", address))
	}
	p := &Port{
		HTTP:     http.NewServeMux(),
		Metrics:  prometheus.NewRegistry(),
		Ready:    func() error { return nil },
		listener: listener,
		rpc:      newBranch(listener.Addr()),
		web:      newBranch(listener.Addr()),
		probes:   newBranch(listener.Addr()),
		feeds:    newBranch(listener.Addr()),
		direct:   newDirectLookups(listener.Addr()),
		health:   health.NewServer(),

		healthWatched: make(chan struct{}, 1),
		connections:   newConnections(),
		admitted:      newAdmitted(),
		calls:         newCalls(),
		memory:        newMemory(),
	}
	p.Feeds, p.guard = p.feeds, newGuard(security, p.Metrics)
	p.evictions = newEvictions(p.Metrics)
	p.filterCallers(sites.NewMap(""), true) // a node may take minutes to load, before it calls Serve
	p.GRPC = grpc.NewServer(slices.Concat(p.defaultOptions(), options)...)
	p.Metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	p.HTTP.Handle("GET /metrics", rendered(promhttp.HandlerFor(p.Metrics, promhttp.HandlerOpts{})))
	p.HTTP.HandleFunc("GET /readyz", p.serveReady)
	p.HTTP.HandleFunc("GET /livez", serveLive)
	p.HTTP.HandleFunc(profiles, serveProfile)
	grpc_health_v1.RegisterHealthServer(p.GRPC, currentHealth{p.health, p})
	reflection.Register(p.GRPC)
	return p, nil
}

// defaultOptions are those of every node's gRPC server. A node's own come after them, and so may raise a limit.
func (p *Port) defaultOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.Creds(handshaken{insecure.NewCredentials(), p}),
		grpc.ReadBufferSize(0), // see metered
		grpc.InTapHandle(p.enter),
		grpc.ChainUnaryInterceptor(p.calls.interceptUnary),
		grpc.ChainStreamInterceptor(p.calls.interceptStream),
		grpc.MaxHeaderListSize(headerBytes),
		grpc.MaxRecvMsgSize(requestBytes),
		grpc.MaxConcurrentStreams(CallsPerConnection),
		grpc.ConnectionTimeout(openingTimeout),
	}
}

// Address returns the address that the port is bound to.
func (p *Port) Address() string { return p.listener.Addr().String() }

// Accepted returns how many connections the port has taken since it was opened.
func (p *Port) Accepted() int64 { return p.accepted.Load() }

// Credentials returns the node's own, or nil without TLS.
func (p *Port) Credentials() *trust.Credentials { return p.guard.Credentials }

// Close releases a port that will not be served.
func (p *Port) Close() error { return p.listener.Close() }

// Serve answers until ctx ends, and then closes the port and its gRPC and HTTP
// connections. It returns nil after such an end.
func (p *Port) Serve(ctx context.Context) error {
	web := &http.Server{
		Handler: http.HandlerFunc(p.serveHTTP), ConnState: exemptRaft,
		MaxHeaderBytes: headerBytes, ReadTimeout: openingTimeout, WriteTimeout: stallTimeout, IdleTimeout: time.Minute,
	}
	// net/http adds 4 KiB to any limit on headers.
	probes := &http.Server{Handler: web.Handler, MaxHeaderBytes: 1, ReadTimeout: openingTimeout, WriteTimeout: stallTimeout, IdleTimeout: time.Minute}
	p.calls.limitStreams(p.GRPC)
	p.publishHealth()

	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return unless(p.GRPC.Serve(p.rpc), grpc.ErrServerStopped) })
	tasks.Go(func() error { return unless(web.Serve(p.web), http.ErrServerClosed) })
	tasks.Go(func() error { return unless(probes.Serve(p.probes), http.ErrServerClosed) })
	tasks.Go(func() error { return p.accept(ctx) })
	tasks.Go(func() error { p.acceptDirect(ctx); return nil })
	tasks.Go(func() error { p.keepHealthPublished(ctx); return nil })
	if p.Sites != nil {
		tasks.Go(func() error { p.Sites.Run(ctx, p.placeAgain); return nil })
	} else {
		p.listener.removeFilter(nil)
	}
	tasks.Go(func() error {
		<-ctx.Done()
		closed := errors.Join(p.listener.Close(), p.feeds.Close(), web.Close(), probes.Close())
		p.StopDirect()
		p.GRPC.Stop()
		return unless(closed, net.ErrClosed)
	})
	return tasks.Wait()
}

func serveProfile(w http.ResponseWriter, r *http.Request) {
	switch path.Base(r.URL.Path) {
	case "profile":
		pprof.Profile(w, r)
	case "trace":
		pprof.Trace(w, r)
	default:
		pprof.Index(w, r)
	}
}

func unless(err, expected error) error {
	if errors.Is(err, expected) {
		return nil
	}
	return err
}
