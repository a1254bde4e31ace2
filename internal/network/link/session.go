package link

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/machine/background"
	"github.com/larkfeed/freshet/internal/machine/clock"
)

// batch is about how many bytes one system call moves.
const batch = 64 << 10

// longFrame is the size from which a frame takes longer than a lookup does.
const longFrame = 8 << 10

// MaxHosts is the most hosts that a relay feeds at once. A region's hosts may share one
// certificate, so nothing else limits how many names its holder can connect under.
const MaxHosts = 8192

var errTooManyHosts = fmt.Errorf("this relay already feeds %d hosts; add relays to the region, or find what connects under so many names", MaxHosts)

// peerKey is a relay's or an origin node's identity across its restarts, and a host's for one run. Each has one session at a time.
type peerKey struct {
	role                replica.Role // so that a host, which names itself, cannot end a relay's session
	name, site, address string
	incarnation         uint64
}

// keyOf tells hosts apart by their incarnations, which only their relays hear. Any host could give another's
// name and address, and so end its session. The session of a host that has restarted ends by its silence.
func keyOf(remote replica.Identity) peerKey {
	key := peerKey{role: remote.Role, name: remote.Name, site: remote.Site}
	if remote.Role == replica.Host {
		key.address, key.incarnation = remote.Address, remote.Incarnation
	}
	return key
}

// session moves frames between a socket and a peer.
type session struct {
	remote replica.Identity
	socket *socket
	peer   peer
	wake   chan struct{}
	ended  chan struct{} // closed once the peer is
	prober prober
	// hold, if it is not nil, returns what a frame must wait for before it is received, or nil.
	hold func(frame []byte) <-chan struct{}
	// imports is nil unless the connection may bring a relay rows from another site.
	imports *importCores
}

// serve runs a connection whose hellos have been exchanged, until it fails.
func (x *Exchange) serve(socket *socket, remote replica.Identity) {
	s := &session{remote: remote, socket: socket, wake: make(chan struct{}, 1), ended: make(chan struct{})}
	if socket.permit != nil {
		s.prober.wanted = probeSwitch{x, remote.Name}
		if x.hello.Node.Role == replica.Relay {
			s.imports = &x.imports
		}
	}
	unregister, err := x.register(keyOf(remote), s)
	if err != nil {
		x.logRefusal(socket.conn, remote, err)
		return
	}
	defer unregister()

	s.peer = x.connect(remote, func() { signal(s.wake) })
	defer s.peer.Close()
	s.hold = x.holdForSeals(s.peer, remote)
	x.log.Info("connected", "peer", remote.Name, "site", remote.Site)

	socket.cipher.endGreeting()
	if socket.permit != nil {
		socket.permit.identify(remote, s.peer)
	}
	socket.tellWait = s.peer.WriteWaited
	var sender sync.WaitGroup
	sender.Go(func() { socket.fail(s.send(x.Pacer)) })
	socket.fail(s.receive(x.Pacer, remote, x.allowancesOf(remote)))
	sender.Wait()
	if reason := context.Cause(socket.ctx); !errors.Is(reason, context.Canceled) {
		x.log.Info("disconnected", "peer", remote.Name, "site", remote.Site, "reason", reason)
	}
}

// register makes s the peer's session. It ends any earlier one, which the peer has given up on.
// But a relay that has been moved is not displaced by its old process, should that still run.
func (x *Exchange) register(at peerKey, s *session) (unregister func(), err error) {
	x.mu.Lock()
	earlier := x.sessions[at]
	if earlier == nil && at.role == replica.Host && len(x.sessions) >= MaxHosts {
		x.mu.Unlock()
		return nil, errTooManyHosts
	}
	if earlier != nil && s.remote.Address != "" && x.atRecordedAddress(earlier.remote) && !x.atRecordedAddress(s.remote) {
		x.mu.Unlock()
		x.noteNamesake(s.remote, earlier.remote)
		return nil, fmt.Errorf("a relay of that name is connected from its recorded address, %s; stop the one at %q", earlier.remote.Address, s.remote.Address)
	}
	x.sessions[at] = s
	x.mu.Unlock()
	if earlier != nil {
		x.noteNamesake(earlier.remote, s.remote)
		earlier.socket.fail(errors.New("it has connected again"))
		<-earlier.ended
	}
	return func() {
		x.mu.Lock()
		defer x.mu.Unlock()
		if x.sessions[at] == s {
			delete(x.sessions, at)
		}
		close(s.ended)
	}, nil
}

// noteNamesake has room left in the budgets for a relay that gives way to another process, since it will go on calling.
func (x *Exchange) noteNamesake(loser, winner replica.Identity) {
	if x.NoteRefused != nil && loser.Role == replica.Relay && loser.Address != winner.Address && loser.Address != "" && winner.Address != "" {
		x.NoteRefused(clock.Now(), loser)
	}
}

// receive takes in frames until the connection fails.
func (s *session) receive(pacer *background.Pacer, remote replica.Identity, allowances []allowance) error {
	count := workersForCores()
	if remote.Role == replica.Host {
		count = 0 // a host sends few rows, and must not be able to keep more than one core busy
	}
	workers := newWorkers(count)
	defer workers.close()
	dispatcher := &dispatcher{workers: workers, ctx: s.socket.ctx, allowances: allowances}
	s.peer.SetDispatcher(dispatcher)
	rests := false   // whether the last frame was of a catch-up, which makes way for lookups by resting
	replays := false // whether it was of a replay, which leaves them a core even if it cannot rest
	live := saturation{windowBegan: clock.Now()}
	deliver := func(frame []byte) error {
		// Rows come over several connections, which together could take every core from the lookups.
		// But within a region, one that is so busy with live rows that it shares them out must keep up first.
		arrived := clock.Now()
		isLong := len(frame) >= longFrame && remote.Role != replica.Host
		if dispatcher.imports = nil; isLong {
			dispatcher.imports = s.imports
		}
		mayWait := !rests && (!workers.shared || replays)
		if workers.pacer = nil; replays {
			workers.pacer = pacer
		}
		if s.socket.permit != nil || isLong && mayWait {
			dispatcher.core = pacer.TakeCore()
		}
		// Frames come in bursts. The thread that was woken for the first of a burst goes on watching during the rest.
		if isLong && dispatcher.core.Taken() && s.socket.hasWaited.Swap(false) {
			background.WatchNetwork()
		}
		began := clock.Now()
		s.prober.notice(frame)
		err := s.peer.Receive(began, frame)
		dispatcher.core.Release()
		ended := clock.Now()
		workers.frameRead(arrived, ended)
		worked := ended - began + workers.takeWorked()
		// What comes over a budgeted link, or is forwarded from one at once, is paced already. A rest would only
		// make a region stale, or a host fall so far behind that its relay had to send it raw rows.
		isCatchUp := s.socket.permit == nil && s.peer.ReceivedBulk()
		if !isCatchUp {
			pacer.NoteLiveWork(ended, worked)
		}
		if !isCatchUp && remote.Role != replica.Host && live.add(arrived, ended) {
			s.peer.IntakeBehind(ended)
			pacer.FallsBehind(ended)
		}
		if isLong {
			replays = isCatchUp && s.peer.ReceivedReplay()
		}
		rests = isCatchUp && !workers.shared && !pacer.Loaded(ended)
		if rests {
			pacer.Done(began)
		} else {
			pacer.DoneWithoutRest(began)
		}
		return err
	}
	if s.hold != nil {
		return readHeldFrames(s.socket.ctx, s.socket.stream(), s.socket.fail, s.hold, deliver)
	}
	return readFrames(s.socket.stream(), workers.lendingFrames(deliver))
}
