package network

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
)

func TestUplinkCountsPacketsOf1500Bytes(t *testing.T) { testUplink(t, 1500) }
func TestUplinkCarriesLargerPackets(t *testing.T)     { testUplink(t, 4000) }

// testUplink uses a connection that was opened on a larger MTU.
func testUplink(t *testing.T, mtu uint64) {
	const payload = 2_000_000
	near, far := net.IPv4(10, 0, 0, 1), net.IPv4(10, 0, 0, 2)
	here, there := joinByJumboCable(t, near, far)
	var listener net.Listener
	var sender net.Conn
	var uplink Uplink
	if err := errors.Join(
		there.enter(func() (err error) { listener, err = net.Listen("tcp4", "10.0.0.2:7400"); return err }),
		here.enter(func() (err error) { sender, err = net.Dial("tcp4", "10.0.0.2:7400"); return err }),
		here.enter(func() (err error) {
			uplink, err = ShapeUplink([][]net.IP{{net.IPv4(10, 0, 0, 3)}, {far}}, 200e6, int(mtu))
			return err
		}),
	); err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() { sender.Write(make([]byte, payload)); sender.Close() }()
	receiver, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer receiver.Close()
	if err := receiver.SetDeadline(time.Now().Add(time.Minute)); err != nil {
		t.Fatal(err)
	}
	if _, err := io.CopyN(io.Discard, receiver, payload); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	watched := make(chan error)
	go func() {
		watched <- uplink.Watch(ctx, time.Millisecond, func(_, _ time.Time, offered []uint64, _ uint64) {
			if cancel(); offered[0] != 0 || offered[1] < payload*(mtu+14)/(mtu-40) || offered[1] > 2*payload {
				t.Errorf("sending %d bytes to the second site counted as %v", payload, offered)
			}
		})
	}()
	if err := errors.Join(<-watched, uplink.Close()); err != nil {
		t.Error(err)
	}
}

func joinByJumboCable(t *testing.T, near, far net.IP) (here, there *namespace) {
	var spaces [2]*namespace
	for i := range spaces {
		space, err := newNamespace()
		if errors.Is(err, ErrNotPermitted) {
			t.Skip(err)
		} else if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { space.close() })
		spaces[i] = space
	}
	first, second, err := spaces[0].join("cable", spaces[1], "cable")
	if err != nil {
		t.Fatal(err)
	}
	for i, device := range []netlink.Link{first, second} {
		address := &netlink.Addr{IPNet: &net.IPNet{IP: []net.IP{near, far}[i], Mask: net.CIDRMask(24, 32)}}
		if err := errors.Join(spaces[i].LinkSetMTU(device, 9000), spaces[i].AddrAdd(device, address)); err != nil {
			t.Fatal(err)
		}
	}
	return spaces[0], spaces[1]
}
