package reach

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"
)

// confirmWithin is how long a name server may take to confirm that a name is gone.
const confirmWithin = 2 * time.Second

// isGone reports whether the first name server denies a host under every search domain.
//
// An ordinary lookup also says "no such host" when a zone's servers have failed and it has gone on to the next
// search domain, or when the first name server is down and the second knows no private names. This one does neither.
func isGone(host string, dial func(ctx context.Context, network, server string) (net.Conn, error)) bool {
	var choose sync.Once
	var first string
	resolver := net.Resolver{PreferGo: true, StrictErrors: true, Dial: func(ctx context.Context, network, server string) (net.Conn, error) {
		choose.Do(func() { first = server })
		return dial(ctx, network, first)
	}}
	ctx, cancel := context.WithTimeout(context.Background(), confirmWithin)
	defer cancel()
	_, err := resolver.LookupNetIP(ctx, "ip", host)
	return isNotFound(err)
}

func isNotFound(err error) bool {
	refusal, ok := errors.AsType[*net.DNSError](err)
	return ok && refusal.IsNotFound
}
