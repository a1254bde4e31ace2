// Package port gives a node one TCP port for everything it serves.
//
// A connection's first bytes say what it is: the HTTP/2 preface starts gRPC
// (with health and reflection), [FeedByte] starts a feed, and anything else is
// HTTP (/metrics, /readyz and /livez).
package port

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection"
)

// FeedByte opens every feed connection. No HTTP request or TLS record starts with it.
const FeedByte = 0xF5

// patience is how long a new connection may take to say what it wants.
const patience = 10 * time.Second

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

	listener        *net.TCPListener
	rpc, web, feeds *branch
	health          *health.Server
	publishing      sync.Mutex // so that an older state of health never replaces a newer
}

// Listen opens the port. Connections wait in the kernel until Serve is called.
func Listen(address string, options ...grpc.ServerOption) (*Port, error) {
	// Keep-alive probes and multipath options are bytes that no budget has allowed.
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%w; choose a free address of this machine with --listen", err)
	}
	p := &Port{
		GRPC:     grpc.NewServer(options...),
		HTTP:     http.NewServeMux(),
		Metrics:  prometheus.NewRegistry(),
		Ready:    func() error { return nil },
		listener: listener.(*net.TCPListener),
		rpc:      newBranch(listener.Addr()),
		web:      newBranch(listener.Addr()),
		feeds:    newBranch(listener.Addr()),
		health:   health.NewServer(),
	}
	p.Feeds = p.feeds
	p.Metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	p.HTTP.Handle("GET /metrics", promhttp.HandlerFor(p.Metrics, promhttp.HandlerOpts{}))
	p.HTTP.HandleFunc("GET /readyz", p.serveReady)
	p.HTTP.HandleFunc("GET /livez", serveLive)
	grpc_health_v1.RegisterHealthServer(p.GRPC, currentHealth{p.health, p})
	reflection.Register(p.GRPC)
	return p, nil
}

// Address returns the address that the port is bound to.
func (p *Port) Address() string { return p.listener.Addr().String() }

// Close releases a port that will not be served.
func (p *Port) Close() error { return p.listener.Close() }

// Serve answers until ctx ends, and then closes the port and its gRPC and HTTP
// connections. It returns nil after such an end.
func (p *Port) Serve(ctx context.Context) error {
	web := &http.Server{Handler: p.HTTP, ReadHeaderTimeout: patience, IdleTimeout: time.Minute}
	p.publishHealth()

	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return unless(p.GRPC.Serve(p.rpc), grpc.ErrServerStopped) })
	tasks.Go(func() error { return unless(web.Serve(p.web), http.ErrServerClosed) })
	tasks.Go(func() error { return p.accept(ctx) })
	tasks.Go(func() error {
		<-ctx.Done()
		closed := errors.Join(p.listener.Close(), p.feeds.Close(), web.Close())
		p.GRPC.Stop()
		return unless(closed, net.ErrClosed)
	})
	return tasks.Wait()
}

func unless(err, expected error) error {
	if errors.Is(err, expected) {
		return nil
	}
	return err
}
