package network

import (
	"errors"
	"fmt"
	"net"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Faults are routing rules in a site. Rules that drop come before rules that
// divert to a delay line, and both before the ordinary routes at 32766.
const (
	dropPriority   = 1
	divertPriority = 30000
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

func (m *Machine) prefix() *net.IPNet {
	host, _, _ := net.SplitHostPort(m.Address)
	return &net.IPNet{IP: net.ParseIP(host).To4(), Mask: net.CIDRMask(32, 32)}
}

// drop makes the site discard what the rules match, and tell nobody.
func (s *sites) drop(site *site, rules ...*netlink.Rule) (Undo, error) {
	s.mutex.Lock()
	priority := dropPriority + s.rules%(divertPriority-dropPriority)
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
		var err error
		if line, err = newLine(end, len(s.lines), s.seed); err != nil {
			return nil, err
		}
		s.lines[end] = line
	}
	return line.add(impairment)
}
