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
	rate := bitsPerSecond / 8
	if rate == 0 {
		rate = unlimited
	}
	shaper := &netlink.Tbf{
		QdiscAttrs: netlink.QdiscAttrs{LinkIndex: device, Handle: netlink.MakeHandle(1, 0), Parent: netlink.HANDLE_ROOT},
		Rate:       uint64(rate),
		Buffer:     netlink.Xmittime(uint64(rate), uint32(max(rate*burstSeconds, 4*frameBytes))),
		Limit:      uint32(max(rate*queueSeconds, 64*frameBytes)),
	}
	if rate < unlimited {
		// A peak bucket of one frame makes the shaper split offloaded segments, so
		// that it queues, drops and counts the packets that a wire would carry.
		shaper.Peakrate, shaper.Minburst = unlimited, frameBytes+32
	}
	if err := s.byName[link.From].QdiscReplace(shaper); err != nil {
		return fmt.Errorf("shape link %s (the kernel needs sch_tbf): %w", link, err)
	}
	return nil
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
		counter, found := counterOf(shapers[link.From], device)
		if !found {
			return nil, fmt.Errorf("the kernel gave no counters for link %s", link)
		}
		counters[link] = counter
	}
	return counters, nil
}

func counterOf(shapers []netlink.Qdisc, device int) (Counter, bool) {
	for _, shaper := range shapers {
		attributes := shaper.Attrs()
		if attributes.LinkIndex != device || attributes.Parent != netlink.HANDLE_ROOT {
			continue
		}
		if counts := attributes.Statistics; counts != nil && counts.Basic != nil && counts.Queue != nil {
			return Counter{Sent: counts.Basic.Bytes, Queued: uint64(counts.Queue.Backlog), Dropped: uint64(counts.Queue.Drops)}, true
		}
	}
	return Counter{}, false
}
