package port

import (
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// Even a refusal puts some hundreds of bytes on a link, most of them the kernel's. A charge can slow the feeds,
// but not those. So a caller that keeps trying gets no answer at all: the kernel drops its SYNs.
const (
	// freeRefusals is how often an address is told why it is refused, before it is blocked.
	freeRefusals = 20
	// blockFor is how long it is then blocked, and how long a refusal counts.
	blockFor = time.Minute
	// probeCountsFor is how long a health probe counts, from a caller that may well be of this site.
	// It is a budget's window, so one takes no more of these than of other refusals.
	probeCountsFor = 10 * time.Second
	// mostBlocked addresses fit in a socket's filter on any kernel. Of more, the newest are left out.
	mostBlocked = 128
	// mostRefused bounds the addresses whose refusals are counted.
	mostRefused = 4096
)

// FirstFeedPort begins the source ports that feeds are dialled from. They lie above those that Linux gives out unasked,
// so a node's feeds get through while a client on its machine is blocked.
const FirstFeedPort = 61000

// blocklist counts refusals, and keeps the listener's filter. It is safe for concurrent use.
type blocklist struct {
	listener *net.TCPListener
	// isNode reports whether a listed origin node or relay has an address.
	isNode func(netip.Addr) bool

	mu      sync.Mutex
	refused map[netip.Addr]*refusedCaller
	blocked []netip.Addr
	// nodes is those of them that were a node's at the last call of unblock.
	nodes []netip.Addr
}

type refusedCaller struct {
	called       netip.Addr
	refusals     int
	since, until time.Time
}

func newBlocklist(listener *net.TCPListener) *blocklist {
	return &blocklist{listener: listener, isNode: func(netip.Addr) bool { return false }, refused: map[netip.Addr]*refusedCaller{}}
}

// note counts a refusal. It reports whether the caller is still to be told the reason.
func (b *blocklist) note(caller, called netip.Addr, now time.Time) (tell bool) {
	return b.count(caller, called, now, blockFor)
}

// noteProbe is note for a health probe that the node cannot place yet. To block one would have the node killed as dead.
func (b *blocklist) noteProbe(caller, called netip.Addr, now time.Time) (tell bool) {
	return b.count(caller, called, now, probeCountsFor)
}

func (b *blocklist) count(caller, called netip.Addr, now time.Time, countsFor time.Duration) (tell bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	entry := b.refused[caller]
	if entry == nil {
		if len(b.refused) == mostRefused {
			return false
		}
		entry = &refusedCaller{called: called, since: now}
		b.refused[caller] = entry
	}
	if until := entry.since.Add(countsFor); until.After(entry.until) {
		entry.until = until
	}
	entry.refusals++
	if entry.refusals == freeRefusals && len(b.blocked) < mostBlocked {
		entry.until = now.Add(blockFor)
		b.blocked = append(b.blocked, caller)
		dropSYNs(b.listener, b.blocked, b.isNode)
	}
	return entry.refusals <= freeRefusals
}

// unblock forgets the callers whose time is up, and those that would now be served.
func (b *blocklist) unblock(now time.Time, served func(caller, called netip.Addr) bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.refused, func(caller netip.Addr, entry *refusedCaller) bool {
		return !now.Before(entry.until) || served(caller, entry.called)
	})
	before, nodes := len(b.blocked), b.nodes
	b.blocked = slices.DeleteFunc(b.blocked, func(caller netip.Addr) bool { return b.refused[caller] == nil })
	b.nodes = slices.DeleteFunc(slices.Clone(b.blocked), func(caller netip.Addr) bool { return !b.isNode(caller) })
	if len(b.blocked) != before || !slices.Equal(b.nodes, nodes) {
		dropSYNs(b.listener, b.blocked, b.isNode)
	}
}

// keepUnblocking runs until ctx ends.
func (p *Port) keepUnblocking(ctx context.Context) {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case now := <-ticker.C:
			p.blocklist.unblock(now, func(caller, called netip.Addr) bool {
				return !p.Sites.TooEarlyFor(caller, called) && p.Sites.Place(caller, called) == p.Sites.Own()
			})
		}
	}
}
