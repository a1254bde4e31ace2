package port

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/network/trust"
)

// complainEvery spaces out log lines about refusals. The metric counts them all.
const complainEvery = 10 * time.Second

// Security is how a node tells who is calling.
type Security struct {
	// Credentials is nil without TLS. Then every caller may do everything,
	// and so the node listens only on loopback, unless Insecure is set.
	Credentials *trust.Credentials
	Insecure    bool
	// Log, if set, is told of refusals.
	Log *slog.Logger
}

// guard holds callers to the table of access.
type guard struct {
	Security
	refusals   prometheus.Counter
	quietUntil atomic.Int64 // by clock.Now
}

func newGuard(security Security, metrics *prometheus.Registry) *guard {
	g := &guard{Security: security, refusals: prometheus.NewCounter(prometheus.CounterOpts{
		Name: "freshet_refused_calls_total", Help: "Calls and handshakes refused for the caller's certificate, or its lack of one.",
	})}
	metrics.MustRegister(g.refusals)
	if g.Credentials == nil {
		return g
	}
	for i, certificate := range []string{"node", "authority"} {
		metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "freshet_certificate_expiry_timestamp_seconds", Help: "When a certificate in use ends.",
			ConstLabels: prometheus.Labels{"certificate": certificate},
		}, func() float64 {
			own, authority := g.Credentials.Expiry()
			return float64([]time.Time{own, authority}[i].Unix())
		}))
	}
	return g
}

// check returns why a caller may not make a call, as a gRPC status, or nil.
func (g *guard) check(caller trust.Identity, call string) error {
	switch allowed, listed := access[call]; {
	case !listed:
		return status.Errorf(codes.Unimplemented, "this node's table of access has no %.100q: run the same version of Freshet on both ends", call)
	case g.Credentials == nil || slices.Contains(allowed, caller.Role) || slices.Contains(allowed, anyone):
		return nil
	case caller.Role == anyone:
		return status.Errorf(codes.Unauthenticated, "this node uses TLS, and %s needs a certificate: give --tls a folder from `freshet certs`, for one of %v", call, allowed)
	default:
		return status.Errorf(codes.PermissionDenied, "the certificate for %s may not call %s: use that of one of %v", caller, call, allowed)
	}
}

func (g *guard) refused(from string, reason error) {
	g.refusals.Inc()
	now, until := clock.Now(), g.quietUntil.Load()
	if g.Log != nil && int64(now) >= until && g.quietUntil.CompareAndSwap(until, int64(now+complainEvery)) {
		g.Log.Warn("refused a caller", "from", from, "reason", status.Convert(reason).Message())
	}
}

// enter is asked before gRPC reads a request, so that a refused call takes up only its refusal.
func (p *Port) enter(ctx context.Context, call *tap.Info) (context.Context, error) {
	from, _ := peer.FromContext(ctx)
	client := from.AuthInfo.(caller)
	if err := p.admit(client.Identity, client.RemoteAddr(), call.FullMethodName, call.Header[freshetv1.ClusterIDHeader]); err != nil {
		client.refuseLatest(call, err)
		return nil, err
	}
	if p.Enter != nil {
		ctx = p.Enter(ctx, call.FullMethodName)
	}
	client.connection.used()
	return p.calls.begin(ctx, client.metered, call), nil
}

// admit returns the status with which a call must fail, or nil. named has the cluster id that it gives, if any.
func (p *Port) admit(holder trust.Identity, from net.Addr, method string, named []string) error {
	if err := p.guard.check(holder, method); err != nil {
		p.guard.refused(from.String(), err)
		return err
	}
	if len(named) > 0 && p.CheckCluster != nil {
		if err := p.CheckCluster(clusterid.ID(named[0])); err != nil {
			return status.Error(codes.Unavailable, err.Error()) // another node may be the right one
		}
	}
	if p.Refuse != nil {
		return p.Refuse(method)
	}
	return nil
}

func (p *Port) serveHTTP(w http.ResponseWriter, r *http.Request) {
	var err error
	from, _ := netip.ParseAddrPort(r.RemoteAddr)
	switch _, pattern := p.HTTP.Handler(r); {
	case pattern == "": // the mux answers that there is no such thing
	case pattern == profiles && p.guard.Credentials == nil && !from.Addr().IsLoopback():
		err = status.Error(codes.PermissionDenied, "without TLS, profiles are only for this machine: ask over loopback")
	default:
		err = p.guard.check(trust.Caller(r.TLS), pattern)
	}
	if err != nil {
		p.guard.refused(r.RemoteAddr, err)
		http.Error(w, status.Convert(err).Message(), http.StatusForbidden)
		return
	}
	p.HTTP.ServeHTTP(w, r)
}

// caller is how gRPC carries a connection and its identity to its calls. It is an admission.Client.
type caller struct {
	trust.Identity
	*metered
}

func (caller) AuthType() string { return "tls" }

// Caller returns who made a gRPC call to a port. It is zero without TLS.
func Caller(call context.Context) trust.Identity {
	from, _ := peer.FromContext(call)
	return from.AuthInfo.(caller).Identity
}

// handshaken tells gRPC the outcome of the handshake that the port has made already.
type handshaken struct {
	credentials.TransportCredentials
	port *Port
}

func (h handshaken) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	holder := holderOf(conn)
	counted := h.port.meter(conn, h.port.guard.Credentials != nil && holder.Role == anyone)
	return counted, caller{holder, counted}, nil
}

// holderOf returns who is at the other end of a connection for gRPC or direct lookups. It is zero without TLS.
func holderOf(conn net.Conn) trust.Identity {
	secured, ok := conn.(gathering)
	if !ok {
		return trust.Identity{}
	}
	return trust.Caller(new(secured.ConnectionState()))
}
