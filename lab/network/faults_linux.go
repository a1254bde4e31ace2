package network

import (
	"errors"
	"fmt"
	"net"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Faults are routing rules in a site, which the kernel tries in this order. All come before the
// ordinary routes at 32766. So a packet may pass the delay line of its entrance, and then that of its path.
const (
	dropPriority     = 1 // and up: each fault has its own
	entrancePriority = 30000
	// A packet that comes out of its path's line would match that line's rule again. A rule here lets it go.
	releasePriority = 30001
	pathPriority    = 30002
)

// entrance is a device by which packets come into a site's router.
type entrance struct {
	site   *site
	device string
}

func (s *sites) farEnd(link Link) (entrance, error) {
	if s.devices[link] == 0 {
		return entrance{}, fmt.Errorf("there is no link %s", link)
	}
	return entrance{s.byName[link.To], s.byName[link.From].device()}, nil
}

func (s *sites) Cut(link Link) (Undo, error) {
	end, err := s.farEnd(link)
	if err != nil {
		return nil, err
	}
	rule := netlink.NewRule()
	rule.IifName = end.device
	return s.drop(end.site, rule)
}

func (s *sites) Isolate(machine *Machine, from []*Machine) (Undo, error) {
	var rules []*netlink.Rule
	for _, other := range from {
		out, in := netlink.NewRule(), netlink.NewRule()
		out.Src, out.Dst = machine.prefix(), other.prefix()
		in.Src, in.Dst = out.Dst, out.Src
		rules = append(rules, out, in)
	}
	return s.drop(s.byName[machine.Site], rules...)
}

func (s *sites) Disconnect(machine *Machine) (Undo, error) {
	out, in := netlink.NewRule(), netlink.NewRule()
	out.Src, in.Dst = machine.prefix(), machine.prefix()
	return s.drop(s.byName[machine.Site], out, in)
}

func (m *Machine) prefix() *net.IPNet {
	host, _, _ := net.SplitHostPort(m.Address)
	return &net.IPNet{IP: net.ParseIP(host).To4(), Mask: net.CIDRMask(32, 32)}
}

// drop makes the site discard what the rules match, and tell nobody.
func (s *sites) drop(site *site, rules ...*netlink.Rule) (Undo, error) {
	s.mutex.Lock()
	priority := dropPriority + s.rules%(entrancePriority-dropPriority)
	s.rules++
	s.mutex.Unlock()
	for _, rule := range rules {
		rule.Family, rule.Priority, rule.Type = unix.AF_INET, priority, unix.RTN_BLACKHOLE
		if err := site.RuleAdd(rule); err != nil {
			return nil, fmt.Errorf("add a rule to drop packets: %w", err)
		}
	}
	return func() (err error) {
		for _, rule := range rules {
			err = errors.Join(err, site.RuleDel(rule))
		}
		return err
	}, nil
}

func (s *sites) Impair(link Link, impairment Impairment) (Undo, error) {
	end, err := s.farEnd(link)
	if err != nil {
		return nil, err
	}
	return s.divert(end, impairment)
}

func (s *sites) ImpairLocal(machine *Machine, impairment Impairment) (Undo, error) {
	return s.divert(entrance{s.byName[machine.Site], machine.device}, impairment)
}

// divert sends packets that come in by an entrance, bound for that site, through
// a delay line. Without an impairment they stay in the kernel.
func (s *sites) divert(end entrance, impairment Impairment) (Undo, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	line := s.lines[end]
	if line == nil {
		rule := netlink.NewRule()
		rule.IifName, rule.Priority = end.device, entrancePriority
		var err error
		line, err = newLine(end.site, rule, len(s.lines)+len(s.pathLines), s.seed)
		if err != nil {
			return nil, err
		}
		s.lines[end] = line
	}
	return line.add(impairment)
}

// path is one direction between two machines.
type path struct{ from, to *Machine }

func (s *sites) ImpairPaths(from, to []*Machine, impairment Impairment) (Undo, error) {
	var undos []Undo
	undoAll := func() (err error) {
		for _, undo := range undos {
			err = errors.Join(err, undo())
		}
		return err
	}
	for _, sender := range from {
		for _, receiver := range to {
			undo, err := s.divertPath(path{sender, receiver}, impairment)
			if err != nil {
				return nil, errors.Join(err, undoAll())
			}
			undos = append(undos, undo)
		}
	}
	return undoAll, nil
}

func (s *sites) divertPath(p path, impairment Impairment) (Undo, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if line := s.pathLines[p]; line != nil {
		return line.add(impairment)
	}
	site := s.byName[p.to.Site]
	rule := netlink.NewRule()
	rule.Src, rule.Dst, rule.Priority = p.from.prefix(), p.to.prefix(), pathPriority
	line, err := newLine(site, rule, len(s.lines)+len(s.pathLines), s.seed)
	if err != nil {
		return nil, err
	}
	s.pathLines[p] = line
	release := netlink.NewRule()
	release.Family, release.Priority = unix.AF_INET, releasePriority
	release.IifName, release.Table = line.tunnel.Name(), unix.RT_TABLE_MAIN
	if err := site.RuleAdd(release); err != nil {
		return nil, fmt.Errorf("let packets out of a delay line: %w", err)
	}
	return line.add(impairment)
}
