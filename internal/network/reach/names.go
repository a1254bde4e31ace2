// Package reach turns the addresses that people give into connections.
//
// A name is looked up apart from any dial. Dials have timeouts of a second or two, and a resolver whose
// first server is down takes five. So a lookup outlives the dial that began it, and its answer serves later ones.
package reach

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// patience is how long a lookup is waited for when its name has an earlier answer. A resolver that is well takes less.
	patience = 200 * time.Millisecond
	// recallAfter is how long a lookup runs before an earlier run's answer is used. One dead name server costs less.
	recallAfter = 8 * time.Second
	// forgetAfter is how long a name that nobody dials is remembered, once there are manyNames.
	forgetAfter = time.Hour
	manyNames   = 4096
)

// book is what a process knows of host names. It is safe for concurrent use.
type book struct {
	lookup func(host string) ([]netip.Addr, error)
	// isGone gives a second opinion on a lookup's "no such host".
	isGone func(host string) bool

	mu    sync.Mutex
	names map[string]*name
}

// name is guarded by its book's lock.
type name struct {
	// addresses is the last answer, with the most promising address first. It is replaced, never changed in place.
	addresses []netip.Addr
	// recalled is the answer of the process's last run. It becomes addresses only if no name server gives one.
	recalled []netip.Addr
	// failure is why the last lookup gave no answer, or nil.
	failure error
	// done is closed when the newest lookup, which began at began, has ended. It is nil for a name that has only been recalled.
	done    chan struct{}
	began   time.Time
	running bool
	// wasSlow says that some lookup has outlasted patience.
	wasSlow bool
}

// names is the process's one book, since many callers make a new connection for each call.
var names = &book{
	lookup: func(host string) ([]netip.Addr, error) {
		return net.DefaultResolver.LookupNetIP(context.Background(), "ip", host) // resolv.conf bounds it
	},
	isGone: func(host string) bool { return isGone(host, new(net.Dialer).DialContext) },
	names:  map[string]*name{},
}

// resolve returns at least one address. It takes a fresh answer if that comes soon, or else the last one.
func (b *book) resolve(ctx context.Context, host string) ([]netip.Addr, error) {
	return b.resolveWithin(ctx, host, patience)
}

// Lookup returns at least one address of a host. It waits for a fresh answer for as long as a working resolver may take, or else takes the last one.
// The caller must not change the addresses.
func Lookup(ctx context.Context, host string) ([]netip.Addr, error) {
	if ip, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{ip}, nil
	}
	return names.resolveWithin(ctx, host, recallAfter)
}

func (b *book) resolveWithin(ctx context.Context, host string, wait time.Duration) ([]netip.Addr, error) {
	b.mu.Lock()
	n := b.refresh(host)
	done := n.done
	var settle <-chan time.Time
	if len(n.addresses) > 0 {
		settle = time.After(wait - time.Since(n.began))
	} else if len(n.recalled) > 0 {
		settle = time.After(recallAfter - time.Since(n.began))
	}
	b.mu.Unlock()
	select {
	case <-done:
	case <-settle:
	case <-ctx.Done():
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(n.addresses) == 0 && (n.failure != nil || time.Since(n.began) >= recallAfter) {
		n.addresses = n.recalled
	}
	if len(n.addresses) == 0 {
		return nil, n.whyUnknown(host)
	}
	return n.addresses, nil
}

func (n *name) whyUnknown(host string) error {
	if n.failure != nil {
		return n.failure
	}
	return fmt.Errorf("no name server has answered for %s yet: check those in /etc/resolv.conf", host)
}

// refresh begins a lookup, unless one is running. The lock is held.
func (b *book) refresh(host string) *name {
	n := b.names[host]
	if n == nil {
		b.forgetUnused()
		n = &name{}
		b.names[host] = n
	}
	if !n.running {
		n.running, n.began, n.done = true, time.Now(), make(chan struct{})
		hasAnswer := len(n.addresses)+len(n.recalled) > 0
		go func() {
			found, err := b.lookup(host)
			gone := hasAnswer && isNotFound(err) && b.isGone(host)
			b.mu.Lock()
			defer b.mu.Unlock()
			n.record(found, err, gone)
		}()
	}
	return n
}

func (b *book) forgetUnused() {
	if len(b.names) < manyNames {
		return
	}
	for host, n := range b.names {
		if time.Since(n.began) > forgetAfter {
			delete(b.names, host)
		}
	}
}

// record ends a lookup. A failure leaves the last answer, unless the name is known to be gone. Its address may then
// be given to another machine, such as one of a restore drill, whose nodes have this cluster's id and names.
func (n *name) record(found []netip.Addr, err error, gone bool) {
	if gone {
		n.addresses, n.recalled = nil, nil
	}
	if err == nil {
		for i, address := range found {
			found[i] = address.Unmap()
		}
		// Addresses that it had before keep their order, which dials have taught.
		kept := slices.DeleteFunc(slices.Clone(n.addresses), func(old netip.Addr) bool { return !slices.Contains(found, old) })
		n.addresses = append(kept, slices.DeleteFunc(found, func(a netip.Addr) bool { return slices.Contains(kept, a) })...)
	}
	n.failure, n.running = err, false
	n.wasSlow = n.wasSlow || time.Since(n.began) > patience
	close(n.done)
}

// demote has an address of a host tried after all its others.
func (b *book) demote(host string, address netip.Addr) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if n := b.names[host]; n != nil {
		if i := slices.Index(n.addresses, address); i >= 0 {
			n.addresses = slices.Concat(n.addresses[:i], n.addresses[i+1:], []netip.Addr{address})
		}
	}
}

// lastFailure returns why the last lookup of a host failed, or nil.
func (b *book) lastFailure(host string) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if n := b.names[host]; n != nil {
		return n.failure
	}
	return nil
}

// Unresolved returns why the name in an address that has been dialled has no present answer, or nil.
func Unresolved(address string) error {
	host, _, _ := net.SplitHostPort(address)
	names.mu.Lock()
	defer names.mu.Unlock()
	if n := names.names[host]; n != nil && n.done != nil && (len(n.addresses) == 0 || n.failure != nil) {
		return n.whyUnknown(host)
	}
	return nil
}

// AwaitSlowNames is for a caller whose first calls to some addresses have all failed. It reports whether a slow
// resolver may be why, and has answered by now, so that the calls are worth making again. It begins no lookup.
func AwaitSlowNames(ctx context.Context, addresses []string) (answered bool) {
	for _, address := range addresses {
		host, _, _ := net.SplitHostPort(address)
		answered = names.await(ctx, host) || answered
	}
	return answered && ctx.Err() == nil
}

func (b *book) await(ctx context.Context, host string) (slowAndAnswered bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	n := b.names[host]
	if n == nil || n.done == nil {
		return false
	}
	if done := n.done; len(n.addresses) == 0 {
		b.mu.Unlock()
		select {
		case <-done:
		case <-ctx.Done():
		}
		b.mu.Lock()
	}
	return n.wasSlow && len(n.addresses) > 0
}
