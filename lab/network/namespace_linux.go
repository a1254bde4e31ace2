package network

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

// namespace is a network namespace, and a netlink socket inside it.
type namespace struct {
	closing sync.RWMutex // A dial that its caller gave up may still be entering when the network is closed.
	*netlink.Handle
	file netns.NsHandle
}

// settings make a namespace a quiet router: no IPv6 chatter on the links, and no
// objection to packets that come back from a delay line.
var settings = map[string]string{
	"ipv4/ip_forward":                "1",
	"ipv4/conf/all/rp_filter":        "0",
	"ipv4/conf/default/rp_filter":    "0",
	"ipv6/conf/default/disable_ipv6": "1",
}

func newNamespace() (*namespace, error) {
	space := &namespace{file: netns.None()}
	err := away(func() (err error) {
		space.file, err = netns.New()
		if err != nil {
			return fmt.Errorf("%w (%v)", ErrNotPermitted, err)
		}
		for name, value := range settings {
			if err := os.WriteFile("/proc/sys/net/"+name, []byte(value), 0); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("%w (%v)", ErrNotPermitted, err)
			}
		}
		space.Handle, err = netlink.NewHandle(unix.NETLINK_ROUTE)
		if err != nil {
			return err
		}
		_, err = space.raise("lo")
		return err
	})
	if err != nil {
		return nil, errors.Join(err, space.close())
	}
	return space, nil
}

// away runs a function that may move its thread to another namespace, and brings the thread home.
func away(run func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	home, err := netns.Get()
	if err != nil {
		return fmt.Errorf("%w (%v)", ErrNotPermitted, err)
	}
	defer home.Close()
	result := run()
	if err := netns.Set(home); err != nil && !errors.Is(result, ErrNotPermitted) {
		panic("network: a thread is stranded in a namespace: " + err.Error())
	}
	return result
}

// enter runs a function in the namespace. Sockets and processes that it makes stay there.
func (n *namespace) enter(run func() error) error {
	return away(func() error {
		if err := n.takeThread(); err != nil {
			return fmt.Errorf("enter a namespace: %w", err)
		}
		return run()
	})
}

// Every device has this hardware address and ARP switched off. Such a device
// addresses frames to itself, which is also its peer: no neighbour is ever looked up.
var hardwareAddress = net.HardwareAddr{0x02, 0, 0, 0, 0, 1}

// join connects two namespaces with a virtual cable, and returns its two ends.
func (n *namespace) join(name string, peer *namespace, peerName string) (near, far netlink.Link, err error) {
	cable := netlink.NewVeth(netlink.NewLinkAttrs())
	cable.Name, cable.HardwareAddr = name, hardwareAddress
	cable.PeerName, cable.PeerHardwareAddr, cable.PeerNamespace = peerName, hardwareAddress, netlink.NsFd(peer.file)
	if err := n.LinkAdd(cable); err != nil {
		return nil, nil, fmt.Errorf("add device %s: %w", name, err)
	}
	near, err = n.raise(name)
	if err != nil {
		return nil, nil, err
	}
	far, err = peer.raise(peerName)
	if err != nil {
		return nil, nil, err
	}
	return near, far, errors.Join(n.awaitCarrier(name), peer.awaitCarrier(peerName))
}

// awaitCarrier returns once a device can send. The end of a cable that was raised first has no carrier
// until the other is, and the kernel notices that change in the background. Until then it drops every packet.
func (n *namespace) awaitCarrier(name string) error {
	const timeout = time.Minute
	for began := time.Now(); time.Since(began) < timeout; time.Sleep(time.Millisecond) {
		device, err := n.LinkByName(name)
		if err != nil {
			return fmt.Errorf("wait for device %s: %w", name, err)
		}
		if device.Attrs().OperState == netlink.OperUp {
			return nil
		}
	}
	return fmt.Errorf("device %s has no carrier after %v", name, timeout)
}

func (n *namespace) raise(name string) (netlink.Link, error) {
	device, err := n.LinkByName(name)
	if err == nil {
		err = errors.Join(n.LinkSetARPOff(device), n.LinkSetUp(device))
	}
	if err != nil {
		return nil, fmt.Errorf("bring up device %s: %w", name, err)
	}
	return device, nil
}

func (n *namespace) route(table int, to *net.IPNet, device netlink.Link) error {
	route := &netlink.Route{Table: table, Dst: to, LinkIndex: device.Attrs().Index, Scope: netlink.SCOPE_LINK}
	if err := n.RouteAdd(route); err != nil {
		return fmt.Errorf("add a route to %s: %w", to, err)
	}
	return nil
}

func (n *namespace) close() error {
	if n.Handle != nil {
		n.Handle.Close()
	}
	if !n.file.IsOpen() {
		return nil
	}
	return n.closeFile()
}

func (n *namespace) takeThread() error {
	n.closing.RLock()
	defer n.closing.RUnlock()
	return netns.Set(n.file)
}

func (n *namespace) closeFile() error {
	n.closing.Lock()
	defer n.closing.Unlock()
	return n.file.Close()
}
