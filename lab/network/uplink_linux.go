package network

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"runtime"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// ethernetHeader is the part of a frame that the MTU does not count.
	ethernetHeader = 14
	// destinationOffset is where an IPv4 header has its destination.
	destinationOffset = 16
)

// uplink sorts what a device sends by site, and has a shaper for each. All else passes by them.
type uplink struct {
	kernel *netlink.Handle
	root   netlink.Qdisc
	sites  int
	mtu    int
	routes []netlink.Route
	// header is added for each packet, if the device has no Ethernet header of its own.
	header uint64
}

func siteClass(site int) uint32 { return netlink.MakeHandle(1, uint16(site+1)) }

// ShapeUplink throttles what this machine sends to each of some sites, given the
// addresses of their machines, and cuts it into packets of mtu bytes. That takes
// hold of open connections too. It replaces the root qdisc of the device that leads there.
func ShapeUplink(sites [][]net.IP, bitsPerSecond float64, mtu int) (Uplink, error) {
	kernel, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return nil, err
	}
	u := &uplink{kernel: kernel, sites: len(sites), mtu: mtu}
	for site, addresses := range sites {
		if err := u.addSite(site, addresses, bitsPerSecond); err != nil {
			return nil, errors.Join(fmt.Errorf("shape the way to %s (it needs root, sch_htb, sch_tbf and cls_u32): %w", addresses[0], err), u.Close())
		}
	}
	return u, nil
}

func (u *uplink) addSite(site int, addresses []net.IP, bitsPerSecond float64) error {
	for _, address := range addresses {
		if err := u.addRoute(address); err != nil {
			return err
		}
	}
	device, root := u.root.Attrs().LinkIndex, u.root.Attrs().Handle
	class := netlink.NewHtbClass(netlink.ClassAttrs{LinkIndex: device, Parent: root, Handle: siteClass(site)},
		netlink.HtbClassAttrs{Rate: 8 * unlimited, Quantum: frameBytes}) // it only sorts
	shaper := newShaper(netlink.QdiscAttrs{LinkIndex: device, Parent: siteClass(site)}, bitsPerSecond, uint32(u.mtu+ethernetHeader))
	err := errors.Join(u.kernel.ClassAdd(class), u.kernel.QdiscAdd(shaper))
	for _, address := range addresses {
		key := netlink.TcU32Key{Off: destinationOffset, Mask: ^uint32(0), Val: binary.BigEndian.Uint32(address.To4())}
		err = errors.Join(err, u.kernel.FilterAdd(&netlink.U32{
			FilterAttrs: netlink.FilterAttrs{LinkIndex: device, Parent: root, Priority: 1, Protocol: unix.ETH_P_IP},
			Sel:         &netlink.TcU32Sel{Flags: netlink.TC_U32_TERMINAL, Keys: []netlink.TcU32Key{key}},
			ClassId:     siteClass(site),
		}))
	}
	return err
}

// addRoute leads to an address as before, but with a smaller MTU.
func (u *uplink) addRoute(address net.IP) error {
	found, err := u.kernel.RouteGet(address)
	if err != nil {
		return err
	}
	route := netlink.Route{Dst: netlink.NewIPNet(address), LinkIndex: found[0].LinkIndex, Gw: found[0].Gw, MTU: u.mtu}
	if found[0].Type != unix.RTN_UNICAST || u.root != nil && u.root.Attrs().LinkIndex != route.LinkIndex {
		return fmt.Errorf("%s is this machine, or behind another device than the rest: give each node a machine", address)
	}
	device, err := u.kernel.LinkByIndex(route.LinkIndex)
	if err == nil && u.root == nil {
		err = u.takeOver(device)
	}
	if err != nil || device.Attrs().MTU <= u.mtu {
		return err
	}
	u.routes = append(u.routes, route)
	return u.kernel.RouteReplace(&route)
}

func (u *uplink) takeOver(device netlink.Link) error {
	if device.Attrs().EncapType != "ether" {
		u.header = ethernetHeader
	}
	u.root = netlink.NewHtb(netlink.QdiscAttrs{LinkIndex: device.Attrs().Index, Handle: netlink.MakeHandle(1, 0), Parent: netlink.HANDLE_ROOT})
	_ = u.kernel.QdiscDel(u.root) // there is one only if a process like this was killed
	return u.kernel.QdiscReplace(u.root)
}

func (u *uplink) Watch(ctx context.Context, every time.Duration, record func(before, after time.Time, offered []uint64, dropped uint64)) error {
	// This thread goes ahead of ordinary ones, and ends with its goroutine. Where
	// that is not allowed, the readings show any gaps that come of it.
	runtime.LockOSThread()
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_RR, Priority: 1, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0)
	offered, packets := make([]uint64, u.sites), make([]uint64, u.sites)
	for pause := unix.NsecToTimespec(int64(every)); ctx.Err() == nil; _ = unix.Nanosleep(&pause, nil) {
		before := time.Now()
		shapers, err := u.kernel.QdiscList(nil)
		if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
			return fmt.Errorf("read the shapers: %w", err)
		}
		after, dropped := time.Now(), uint64(0)
		for site := range offered {
			counter, sent, found := counterOf(shapers, u.root.Attrs().LinkIndex, siteClass(site))
			if !found {
				return errors.New("a shaper is gone: run one node on a machine, and leave its qdiscs alone")
			}
			packets[site] += uint64(sent - uint32(packets[site])) // the kernel's count wraps
			// The kernel reads the parts of a counter one by one, and may miss a packet that moves between them.
			offered[site] = max(offered[site], counter.Offered()+packets[site]*u.header)
			dropped += counter.Dropped
		}
		record(before, after, offered, dropped)
	}
	return nil
}

func (u *uplink) Close() (err error) {
	defer u.kernel.Close()
	for _, route := range u.routes {
		err = errors.Join(err, u.kernel.RouteDel(&route))
	}
	if u.root != nil {
		err = errors.Join(err, u.kernel.QdiscDel(u.root))
	}
	return err
}
