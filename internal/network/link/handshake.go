package link

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/budget"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/network/admission"
	"github.com/larkfeed/freshet/internal/network/idcheck"
	"github.com/larkfeed/freshet/internal/network/reach"
	"github.com/larkfeed/freshet/internal/network/trust"
)

const (
	// dialTimeout is short because TCP backs off: after a cut heals, a new SYN
	// gets through sooner than an old one's next retry.
	dialTimeout = 2500 * time.Millisecond

	// Package budget bounds the answers to unheard calls by dialTimeout and lastRetry.
	firstRetry = 50 * time.Millisecond
	lastRetry  = time.Second

	// A caller has greetingTime and greetingBytes to prove who it is. The time allows
	// for the four writes of a greeting, each of which may wait for a thin budget.
	greetingTime  = 4 * silence
	greetingBytes = 32 << 10

	// complainEvery spaces out log lines about a fault that lasts.
	complainEvery = 30 * time.Second
)

var (
	errCrowdedOut     = errors.New("too many other callers have yet to say who they are")
	errCatalogRefused = errors.New("the origin node gives its catalog to no new relay yet; if that lasts, see `freshet status`")
	errSlowGreeting   = fmt.Errorf("it has not said who it is within %v", greetingTime)
	errLongGreeting   = fmt.Errorf("it has not said who it is within %d bytes: if it is a node, shorten its chain of certificates", greetingBytes)
)

// newUnproven returns the pool for callers that have not finished their greeting. The oldest makes way for a new one.
func newUnproven() *admission.Pool[*socket] {
	limit, _ := admission.ConnectionLimits()
	return admission.NewPool(limit, func(s *socket) { s.fail(errCrowdedOut) })
}

// dialAll runs one keepDialled for each remote, as the list changes.
func (x *Exchange) dialAll(ctx context.Context) {
	var diallers sync.WaitGroup
	defer diallers.Wait()
	running := map[Remote]context.CancelFunc{}
	for {
		select {
		case <-ctx.Done():
			return
		case <-x.changed:
		}
		x.mu.Lock()
		wanted := x.remotes
		x.mu.Unlock()
		for remote, stop := range running {
			if !slices.Contains(wanted, remote) {
				stop()
				delete(running, remote)
			}
		}
		for _, remote := range wanted {
			if running[remote] == nil {
				dialling, stop := context.WithCancel(ctx)
				running[remote] = stop
				diallers.Go(func() { x.keepDialled(dialling, remote) })
			}
		}
	}
}

func (x *Exchange) keepDialled(ctx context.Context, remote Remote) {
	retry := firstRetry
	var complainedAt time.Time
	for {
		began := time.Now()
		err := x.call(ctx, remote)
		switch {
		case ctx.Err() != nil:
			return
		case errors.Is(err, idcheck.ErrNewID), err == nil && time.Since(began) > lastRetry:
			retry, complainedAt = firstRetry, time.Time{}
		case err != nil && retry == lastRetry && time.Since(complainedAt) > complainEvery:
			x.log.Warn("cannot connect; still trying", "peer", remote.Name, "address", remote.Address, "reason", err)
			complainedAt = time.Now()
		}
		if !clock.Sleep(ctx, retry/2+rand.N(retry/2)) {
			return
		}
		retry = min(2*retry, lastRetry)
	}
}

// call dials a remote and serves the connection until it ends. An error means that it never began.
func (x *Exchange) call(ctx context.Context, remote Remote) error {
	// The name is looked up before the call is paid for, and a call tries one address: the budget has room for no more.
	route, err := reach.Find(ctx, remote.Address)
	if err != nil {
		return err
	}
	if err = x.callAt(ctx, remote, route.Address); err != nil {
		route.Failed()
	}
	return route.Explain(err)
}

func (x *Exchange) callAt(ctx context.Context, remote Remote, address string) error {
	s := newSocket(ctx)
	defer s.Close()
	if err := x.meterIfRemote(s, remote.Site); err != nil {
		return err
	}
	own := x.newGreeting()
	if err := x.introduce(s, address, own.hello); err != nil {
		return err
	}
	answer, err := readHello(s.stream())
	if err != nil {
		return fmt.Errorf("no hello came back (if it refused this node, its log says why): %w", err)
	}
	if err := cmp.Or(s.vouch(answer.Node), x.hello.admit(answer)); err != nil {
		return err
	}
	if found := answer.Node; found.Name != remote.Name || found.Site != remote.Site {
		return fmt.Errorf("found %q of site %q there, not %q of %q; check the addresses in the configuration", found.Name, found.Site, remote.Name, remote.Site)
	}
	if err := own.meet(s, answer); err != nil {
		return err
	}
	if answer.CatalogRefused {
		return errCatalogRefused
	}
	x.serve(s, answer.Node)
	return nil
}

// greeting is this node's hello on one connection, with the cluster id that it had at the time.
type greeting struct {
	hello hello
	check idcheck.Greeting
}

func (x *Exchange) newGreeting() greeting {
	g := greeting{hello: x.hello}
	g.hello.NoCatalog = x.LacksCatalog != nil && x.LacksCatalog()
	if x.Cluster != nil {
		g.check = x.Cluster.Greet()
		g.hello.Cluster = &g.check.Affiliation
	}
	return g
}

// meet is the last check of a peer's hello, since it may give this node its cluster id.
func (g greeting) meet(s *socket, other hello) error {
	if g.hello.Cluster == nil {
		return nil
	}
	valid, err := g.check.Meet(other.Node, other.affiliation())
	if err != nil {
		return err
	}
	release := context.AfterFunc(valid, func() { s.fail(errors.New("this node has news of the cluster's id")) })
	context.AfterFunc(s.ctx, func() { release() })
	return nil
}

// introduce connects, and sends this node's hello.
func (x *Exchange) introduce(s *socket, address string, own hello) error {
	if x.Credentials == nil {
		return s.dial(x.Dial, address, own)
	}
	if err := s.dial(x.Dial, address, own.startTLS()); err != nil {
		return err
	}
	if err := s.secure(tls.Client, x.Credentials); err != nil {
		return err
	}
	return s.sayHello(own)
}

// answer greets a caller and serves the connection until it ends.
func (x *Exchange) answer(ctx context.Context, conn *net.TCPConn) {
	s := newSocket(ctx)
	defer s.Close()
	if s.attach(conn) != nil {
		return
	}
	unproven := x.unproven.Add(s)
	defer unproven.Release()
	deadline := time.AfterFunc(greetingTime, func() { s.fail(errSlowGreeting) })
	defer deadline.Stop()
	s.mayRead = greetingBytes
	caller, err := readHello(s)
	if err != nil {
		return
	}
	if err := x.meterIfRemote(s, caller.Node.Site); err != nil {
		x.logRefusal(conn, caller.Node, err)
		x.Charge(caller.Node.Site, 0)
		clock.Sleep(s.ctx, budget.StrangerWait)
		return // with no budget, not even a refusal may be sent
	}
	caller, err = x.greet(s, caller)
	if err == nil {
		unproven.Release()
		deadline.Stop()
		s.mayRead = 0
		x.serve(s, caller.Node)
	} else if s.ctx.Err() == nil && !errors.Is(err, syscall.ECONNRESET) {
		x.logRefusal(conn, caller.Node, err)
		x.noteRefused(conn, caller.Node)
		_, _ = io.CopyN(io.Discard, s, maxHello) // a reset now could overtake the answer that explains it
	}
}

// greet answers a caller's first hello. It returns the caller's true one, and why it may not stay, if so.
func (x *Exchange) greet(s *socket, first hello) (caller hello, err error) {
	switch {
	case x.Credentials == nil:
		return first, x.reply(s, first)
	case !first.StartTLS:
		return first, cmp.Or(x.hello.startTLS().writeTo(s), errors.New("this node uses TLS and it does not; give --tls to every node, or to none"))
	}
	if err := s.secure(tls.Server, x.Credentials); err != nil {
		return first, err
	}
	if holder := s.cipher.holder; holder.Site != first.Node.Site {
		return first, fmt.Errorf("it called as a node of %q, with a certificate for %s; give each node its own folder from `freshet certs`", first.Node.Site, holder)
	}
	if err := x.admitRole(s.cipher.holder); err != nil {
		_ = s.sayHello(x.hello) // so that a node which was given the wrong address can say so
		return first, err
	}
	caller, err = readHello(s.stream())
	if err != nil {
		return first, err
	}
	if err := s.vouch(caller.Node); err != nil {
		return caller, err // an impostor learns nothing
	}
	return caller, x.reply(s, caller)
}

// admitRole refuses a certificate with which no hello could be admitted, so that nothing more of its holder's is read.
func (x *Exchange) admitRole(holder trust.Identity) error {
	self := x.hello.Node
	ownHost := holder.Role == trust.Host && holder.Site == self.Site
	if holder.Role == trust.Relay || self.Role == replica.Relay && (holder.Role == trust.Origin || ownHost) {
		return nil
	}
	return fmt.Errorf("the certificate for %s is not one for relays, nor for another node that has a feed with %s %q: check that node's addresses, and the folder given to its --tls",
		holder, self.Role, self.Name)
}

// reply sends this node's hello even to a caller that may not stay, which can then say why.
func (x *Exchange) reply(s *socket, caller hello) error {
	own := x.newGreeting()
	own.hello.CatalogRefused = caller.NoCatalog && x.RefusesCatalog != nil && x.RefusesCatalog(caller.Node)
	if err := cmp.Or(s.sayHello(own.hello), x.hello.admit(caller)); err != nil {
		return err
	}
	if err := own.meet(s, caller); err != nil || !own.hello.CatalogRefused {
		return err
	}
	return errCatalogRefused
}

func (x *Exchange) meterIfRemote(s *socket, site string) error {
	if site == x.hello.Node.Site {
		return nil
	}
	return s.meter(x.throttle, site)
}

// noteRefused has the senders of another site leave room in their budgets for a process there that will call again.
func (x *Exchange) noteRefused(conn net.Conn, caller replica.Identity) {
	if x.NoteRefused == nil || caller.Site == x.hello.Node.Site {
		return
	}
	if caller.Address == "" { // it failed in the TLS handshake
		caller.Address = conn.RemoteAddr().(*net.TCPAddr).IP.String()
	}
	x.NoteRefused(clock.Now(), caller)
}

func (x *Exchange) logRefusal(conn net.Conn, caller replica.Identity, reason error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if time.Since(x.refusedAt) > complainEvery {
		x.refusedAt = time.Now()
		x.log.Warn("refused a connection", "peer", caller.Name, "from", conn.RemoteAddr().String(), "reason", reason)
	}
}
