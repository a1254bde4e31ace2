package reach

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"time"
)

// headStart is how long one of a name's addresses is tried alone.
const headStart = 250 * time.Millisecond

// Route is one way to a HOST:PORT.
type Route struct {
	// Address has no name in it, so a dial of it asks no resolver.
	Address string

	book *book
	host string
	ip   netip.Addr
}

// Failed has the other addresses of the name tried first from now on.
func (r Route) Failed() { r.book.demote(r.host, r.ip) }

// Explain adds to the error of a dial that the route rests on an old answer, if it does.
func (r Route) Explain(err error) error {
	if failure := r.book.lastFailure(r.host); err != nil && failure != nil {
		return fmt.Errorf("%w (that was the last known address of %s: %v)", err, r.host, failure)
	}
	return err
}

// Find returns the most promising route, for a caller that must pay for each attempt to connect.
func Find(ctx context.Context, address string) (Route, error) {
	routes, err := names.routes(ctx, address)
	if err != nil {
		return Route{}, err
	}
	return routes[0], nil
}

func (b *book) routes(ctx context.Context, address string) (routes []Route, err error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	if _, notIP := netip.ParseAddr(host); notIP == nil || host == "" {
		return []Route{{Address: address, book: b}}, nil
	}
	found, err := b.resolve(ctx, host)
	for _, ip := range found {
		routes = append(routes, Route{Address: net.JoinHostPort(ip.String(), port), book: b, host: host, ip: ip})
	}
	return routes, err
}

// Dial connects over TCP to whichever of a name's addresses accepts first. So a silent one costs only a head start.
// The dialer's Timeout begins anew for each address, and leaves out the lookup.
func Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	return names.dial(ctx, address, func(ctx context.Context, to string) (net.Conn, error) { return dialer.DialContext(ctx, "tcp", to) })
}

type attempt struct {
	route int
	conn  net.Conn
	err   error
}

func (b *book) dial(ctx context.Context, address string, connect func(context.Context, string) (net.Conn, error)) (net.Conn, error) {
	routes, err := b.routes(ctx, address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended, abandoned := make(chan attempt), make(chan struct{})
	defer close(abandoned)
	try := func(route int) {
		conn, err := connect(ctx, routes[route].Address)
		select {
		case ended <- attempt{route, conn, err}:
		case <-abandoned:
			if err == nil {
				_ = conn.Close() // nothing was sent on it
			}
		}
	}
	for tried, failed := 0, 0; failed < len(routes); {
		var tryNext <-chan time.Time
		if tried < len(routes) {
			go try(tried)
			tried++
			tryNext = time.After(headStart)
		}
		select {
		case <-tryNext:
		case outcome := <-ended:
			if outcome.err == nil {
				for _, beaten := range routes[:outcome.route] {
					beaten.Failed()
				}
				return outcome.conn, nil
			}
			routes[outcome.route].Failed()
			failed, err = failed+1, cmp.Or(err, outcome.err)
		}
	}
	return nil, routes[0].Explain(err)
}
