package network

import (
	"errors"
	"fmt"

	"github.com/vishvananda/netlink"
)

const (
	unlimited    = 12.5e9 // bytes a second: more than one machine can move
	burstSeconds = 0.01
	queueSeconds = 0.1
)

func (s *sites) Shape(link Link, bitsPerSecond float64) error {
	device, exists := s.devices[link]
	if !exists {
		return fmt.Errorf("there is no link %s", link)
	}
	shaper := newShaper(netlink.QdiscAttrs{LinkIndex: device, Handle: netlink.MakeHandle(1, 0), Parent: netlink.HANDLE_ROOT}, bitsPerSecond, frameBytes)
	if err := s.byName[link.From].QdiscReplace(shaper); err != nil {
		return fmt.Errorf("shape link %s (the kernel needs sch_tbf): %w", link, err)
	}
	return nil
}

// SlowCard puts a shaper on each end of the machine's cable.
func (s *sites) SlowCard(machine *Machine, bitsPerSecond float64) (Undo, error) {
	s.mutex.Lock()
	own := s.machines[machine]
	s.mutex.Unlock()
	undoOut, err := own.throttle(card, bitsPerSecond)
	if err != nil {
		return nil, err
	}
	undoIn, err := s.byName[machine.Site].throttle(machine.device, bitsPerSecond)
	if err != nil {
		return nil, errors.Join(err, undoOut())
	}
	return func() error { return errors.Join(undoOut(), undoIn()) }, nil
}

// throttle shapes what a device sends. What is queued when that ends is dropped.
func (n *namespace) throttle(name string, bitsPerSecond float64) (Undo, error) {
	device, err := n.LinkByName(name)
	if err != nil {
		return nil, err
	}
	place := netlink.QdiscAttrs{LinkIndex: device.Attrs().Index, Handle: netlink.MakeHandle(1, 0), Parent: netlink.HANDLE_ROOT}
	shaper := newShaper(place, bitsPerSecond, frameBytes)
	if err := n.QdiscAdd(shaper); err != nil {
		return nil, fmt.Errorf("shape device %s (the kernel needs sch_tbf): %w", name, err)
	}
	return func() error { return n.QdiscDel(shaper) }, nil
}

// newShaper returns a shaper that drops any frame over largestFrame bytes.
func newShaper(place netlink.QdiscAttrs, bitsPerSecond float64, largestFrame uint32) *netlink.Tbf {
	rate := bitsPerSecond / 8
	if rate == 0 {
		rate = unlimited
	}
	shaper := &netlink.Tbf{
		QdiscAttrs: place,
		Rate:       uint64(rate),
		Buffer:     netlink.Xmittime(uint64(rate), max(uint32(rate*burstSeconds), 4*largestFrame)),
		Limit:      max(uint32(rate*queueSeconds), 64*largestFrame),
	}
	if rate < unlimited {
		// A peak bucket of one frame makes the shaper split offloaded segments, so
		// that it queues, drops and counts the packets that a wire would carry.
		shaper.Peakrate, shaper.Minburst = unlimited, largestFrame+32
	}
	return shaper
}

func (s *sites) Counters() (map[Link]Counter, error) {
	routers := map[string]*netlink.Handle{}
	for name, site := range s.byName {
		routers[name] = site.Handle
	}
	return readCounters(routers, s.devices)
}

func readCounters(routers map[string]*netlink.Handle, devices map[Link]int) (map[Link]Counter, error) {
	shapers := make(map[string][]netlink.Qdisc, len(routers))
	for name, router := range routers {
		list, err := router.QdiscList(nil)
		if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
			return nil, fmt.Errorf("read the shapers of %s: %w", name, err)
		}
		shapers[name] = list
	}
	counters := make(map[Link]Counter, len(devices))
	for link, device := range devices {
		counter, _, found := counterOf(shapers[link.From], device, netlink.HANDLE_ROOT)
		if !found {
			return nil, fmt.Errorf("the kernel gave no counters for link %s", link)
		}
		counters[link] = counter
	}
	return counters, nil
}

func counterOf(shapers []netlink.Qdisc, device int, parent uint32) (_ Counter, packets uint32, found bool) {
	for _, shaper := range shapers {
		attributes := shaper.Attrs()
		if attributes.LinkIndex != device || attributes.Parent != parent {
			continue
		}
		if counts := attributes.Statistics; counts != nil && counts.Basic != nil && counts.Queue != nil {
			return Counter{Sent: counts.Basic.Bytes, Packets: uint64(counts.Basic.Packets), Queued: uint64(counts.Queue.Backlog), Dropped: uint64(counts.Queue.Drops)}, counts.Basic.Packets, true
		}
	}
	return Counter{}, 0, false
}
