package network

import (
	"errors"
	"fmt"
	"net"
	"sync"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const serverPort = "7400"

// card is the name of a machine's one network device.
const card = "eth0"

// everywhere holds all addresses. Machine m of site s is 10.s.0.0 plus m.
var everywhere = &net.IPNet{IP: net.IPv4(10, 0, 0, 0).To4(), Mask: net.CIDRMask(8, 32)}

const mostMachines = 1<<16 - 2

type site struct {
	*namespace
	number   int
	machines int
}

func (s *site) prefix(machine, bits int) *net.IPNet {
	return &net.IPNet{IP: net.IPv4(10, byte(s.number), byte(machine>>8), byte(machine)).To4(), Mask: net.CIDRMask(bits, 32)}
}

func (s *site) subnet() *net.IPNet { return s.prefix(0, 16) }

// device names the end of a cable that leads to s, in any other site.
func (s *site) device() string { return fmt.Sprintf("site%d", s.number) }

// sites is a Network of namespaces.
type sites struct {
	seed uint64
	// These two do not change after New.
	byName  map[string]*site
	devices map[Link]int // the index of the sending end of each link

	mutex      sync.Mutex
	namespaces []*namespace
	machines   map[*Machine]*namespace
	lines      map[entrance]*line
	pathLines  map[path]*line
	rules      int // how many have been made, which gives each its own priority
}

// New builds the sites that the links name, and joins them. Each link brings its
// reverse with it. Links start unthrottled. The seed decides which packets are lost.
func New(links []Link, seed uint64) (Network, error) {
	s := &sites{
		seed: seed, byName: map[string]*site{}, devices: map[Link]int{},
		machines: map[*Machine]*namespace{}, lines: map[entrance]*line{}, pathLines: map[path]*line{},
	}
	for _, link := range links {
		if err := s.addLink(link); err != nil {
			return nil, errors.Join(err, s.Close())
		}
	}
	return s, nil
}

func (s *sites) addLink(link Link) error {
	if s.devices[link] != 0 {
		return nil
	}
	from, err := s.addSite(link.From)
	if err != nil {
		return err
	}
	to, err := s.addSite(link.To)
	if err != nil {
		return err
	}
	near, far, err := from.join(to.device(), to.namespace, from.device())
	if err != nil {
		return err
	}
	s.devices[link], s.devices[link.Reverse()] = near.Attrs().Index, far.Attrs().Index
	return errors.Join(
		from.route(unix.RT_TABLE_MAIN, to.subnet(), near), s.Shape(link, 0),
		to.route(unix.RT_TABLE_MAIN, from.subnet(), far), s.Shape(link.Reverse(), 0))
}

func (s *sites) addSite(name string) (*site, error) {
	if s.byName[name] == nil {
		space, err := newNamespace()
		if err != nil {
			return nil, err
		}
		s.namespaces = append(s.namespaces, space)
		s.byName[name] = &site{namespace: space, number: len(s.byName)}
	}
	return s.byName[name], nil
}

func (s *sites) AddMachine(site string) (*Machine, error) { return s.add(site, true) }
func (s *sites) AddClient(site string) (*Machine, error)  { return s.add(site, false) }

func (s *sites) add(name string, mayLeave bool) (*Machine, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	site := s.byName[name]
	if site == nil {
		return nil, fmt.Errorf("no link names a site %q", name)
	}
	if site.machines == mostMachines {
		return nil, fmt.Errorf("site %s is full: it has room for %d machines", name, mostMachines)
	}
	space, err := newNamespace()
	if err != nil {
		return nil, err
	}
	s.namespaces = append(s.namespaces, space)
	site.machines++
	address, device := site.prefix(site.machines, 32), fmt.Sprintf("machine%d", site.machines)
	near, far, err := site.join(device, space, card)
	if err != nil {
		return nil, err
	}
	reach := site.subnet()
	if mayLeave {
		reach = everywhere
	}
	err = errors.Join(
		space.AddrAdd(far, &netlink.Addr{IPNet: address}),
		space.route(unix.RT_TABLE_MAIN, reach, far),
		site.route(unix.RT_TABLE_MAIN, address, near))
	machine := &Machine{Site: name, Address: net.JoinHostPort(address.IP.String(), serverPort), device: device, enter: space.enter}
	s.machines[machine] = space
	return machine, err
}

func (s *sites) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var err error
	for _, line := range s.lines {
		err = errors.Join(err, line.close())
	}
	for _, line := range s.pathLines {
		err = errors.Join(err, line.close())
	}
	for _, space := range s.namespaces {
		err = errors.Join(err, space.close())
	}
	s.lines, s.pathLines, s.namespaces = nil, nil, nil
	return err
}
