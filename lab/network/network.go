// Package network builds a small wide-area network out of Linux network
// namespaces, throttles its links, and reads the kernel's count of their bytes.
//
//	machine ─┐                                              ┌─ machine
//	machine ─┼─ site ── tbf ══ link ══► cut or delay ── site ┼─ machine
//	clients ─┘                                              └─ clients
//
// Each site is a namespace that routes for its machines, and each machine is a
// namespace too, so that one can be isolated. A link's faults lie after its
// shaper: bytes that are lost on the way have been counted as sent.
//
// The namespaces have no names. They live only as long as this process and its
// children hold them, so runs cannot collide and a crash leaves nothing behind.
package network

import (
	"context"
	"errors"
	"net"
	"os/exec"
	"time"
)

// ErrNotPermitted means that this system or user cannot make network namespaces.
var ErrNotPermitted = errors.New("network namespaces are not permitted here: they need Linux, and root or CAP_SYS_ADMIN with CAP_NET_ADMIN")

// Link is one direction between two sites.
type Link struct{ From, To string }

func (l Link) String() string { return l.From + ">" + l.To }

// Reverse returns the other direction.
func (l Link) Reverse() Link { return Link{From: l.To, To: l.From} }

// Impairment is what happens to packets on their way. Several may apply to one
// path at once: delays add up, and chances compound.
type Impairment struct {
	Delay     time.Duration
	Loss      float64 // the chance that a packet is dropped
	Duplicate float64 // the chance that a packet arrives twice
	// Largest, if set, is the largest IP packet that passes, in bytes. No sender is told
	// that a larger one was dropped, so path MTU discovery does not help it.
	Largest int
}

// frameBytes is a full packet on a link: an MTU of 1500 and an Ethernet header.
const frameBytes = 1514

// Counter is the state of a link's shaper. Bytes include the Ethernet, IP and
// TCP headers of every segment.
type Counter struct {
	Sent    uint64 // bytes that passed the shaper
	Packets uint64 // that those bytes were in
	Queued  uint64 // bytes waiting in it
	Dropped uint64 // packets that it had no room for
}

// Offered returns the bytes that senders put on the link, with no credit for
// what the shaper held back. A dropped packet counts as a full one.
func (c Counter) Offered() uint64 { return c.Sent + c.Queued + c.Dropped*frameBytes }

// Reading holds the counters as they were at some moments from Before to After.
type Reading struct {
	Before, After time.Duration
	Counters      map[Link]Counter
}

// Uplink is one real machine's part of its site's links.
type Uplink interface {
	// Watch reads, at an interval and until the context ends, the bytes offered to
	// each site and the packets dropped in all. The slice is valid only in the call.
	Watch(ctx context.Context, every time.Duration, record func(before, after time.Time, offered []uint64, dropped uint64)) error
	// Close removes the shapers and the routes.
	Close() error
}

// Undo ends a fault.
type Undo func() error

// Network is a set of sites and links. It is safe for concurrent use.
type Network interface {
	// AddMachine adds a machine that can reach every linked site.
	AddMachine(site string) (*Machine, error)
	// AddClient adds a machine that has no route out of its site.
	AddClient(site string) (*Machine, error)
	// Shape throttles a link. A rate of zero lifts the limit.
	Shape(link Link, bitsPerSecond float64) error
	// Counters reads every link's shaper.
	Counters() (map[Link]Counter, error)
	// Watch reads them at an interval until the context ends. Times count from the epoch.
	Watch(ctx context.Context, epoch time.Time, every time.Duration, record func(Reading)) error
	// Cut silently drops all that is sent on a link.
	Cut(link Link) (Undo, error)
	// Impair delays, drops or duplicates what is sent on a link.
	Impair(link Link, impairment Impairment) (Undo, error)
	// Isolate silently drops all that passes between a machine and the others given.
	Isolate(machine *Machine, from []*Machine) (Undo, error)
	// ImpairLocal impairs what a machine sends within its site.
	ImpairLocal(machine *Machine, impairment Impairment) (Undo, error)
	// ImpairPaths impairs what each of some machines sends to each of some others.
	// That happens in the receiver's site, so a link on the way has counted the bytes.
	ImpairPaths(from, to []*Machine, impairment Impairment) (Undo, error)
	// SlowCard throttles all that a machine sends, and all that it receives.
	SlowCard(machine *Machine, bitsPerSecond float64) (Undo, error)
	// Disconnect silently drops all that a machine sends, and all that is sent to it.
	Disconnect(machine *Machine) (Undo, error)
	Close() error
}

// Machine is a place to run one server, or any number of clients.
type Machine struct {
	Site    string
	Address string // host:port, reserved for the machine's server

	device string                   // its port on the site's router
	enter  func(func() error) error // runs a function in the machine's namespace
}

// Here returns the machine that this process runs on.
func Here(site, address string) *Machine {
	return &Machine{Site: site, Address: address, enter: func(run func() error) error { return run() }}
}

// Start starts a command on the machine.
func (m *Machine) Start(command *exec.Cmd) error { return m.enter(command.Start) }

// Dial opens a TCP connection from the machine. The address must be numeric.
func (m *Machine) Dial(ctx context.Context, address string) (connection net.Conn, err error) {
	err = m.enter(func() error {
		connection, err = new(net.Dialer).DialContext(ctx, "tcp4", address)
		return err
	})
	return connection, err
}

// Listen listens on the machine's address.
func (m *Machine) Listen() (listener net.Listener, err error) {
	err = m.enter(func() error {
		listener, err = net.Listen("tcp4", m.Address)
		return err
	})
	return listener, err
}
