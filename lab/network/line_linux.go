package network

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	linePackets   = 1 << 16 // in a line: 80 ms of 10 Gbit/s
	tunnelPackets = 1 << 13 // in the kernel, waiting to enter it
	firstTable    = 30000   // each line has a routing table of its own
)

// line does the work of netem, which many kernels lack. It reads packets from a
// tunnel device, and writes those that survive back into it when they are due.
// The tunnel takes no offloads, so the kernel first cuts large segments into the packets that a wire would carry.
type line struct {
	site    *site
	rule    *netlink.Rule // diverts packets to the tunnel; in force while there are impairments
	tunnel  *os.File
	stopped sync.WaitGroup

	mutex       sync.Mutex
	impairments map[*Impairment]bool
	combined    Impairment
}

type packet struct {
	due   time.Time
	bytes []byte
}

// newLine makes a line for the packets that a rule matches, and that are bound for the site.
func newLine(site *site, rule *netlink.Rule, number int, seed uint64) (*line, error) {
	name := fmt.Sprintf("line%d", number)
	l := &line{site: site, rule: rule, impairments: map[*Impairment]bool{}}
	l.rule.Family, l.rule.Table = unix.AF_INET, firstTable+number
	if err := site.enter(func() (err error) { l.tunnel, err = openTunnel(name); return err }); err != nil {
		return nil, fmt.Errorf("make a delay line (it needs /dev/net/tun): %w", err)
	}
	device, err := site.raise(name)
	if err == nil {
		err = errors.Join(site.LinkSetTxQLen(device, tunnelPackets), site.route(l.rule.Table, site.subnet(), device))
	}
	if err != nil {
		return nil, errors.Join(err, l.tunnel.Close())
	}
	waiting := make(chan packet, linePackets)
	l.stopped.Go(func() { l.admit(waiting, rand.New(rand.NewPCG(seed, uint64(number)))) })
	l.stopped.Go(func() { l.release(waiting) })
	return l, nil
}

func openTunnel(name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), name), nil
}

func (l *line) add(impairment Impairment) (Undo, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.impairments) == 0 {
		if err := l.site.RuleAdd(l.rule); err != nil {
			return nil, fmt.Errorf("divert packets to a delay line: %w", err)
		}
	}
	l.impairments[&impairment] = true
	l.combineLocked()
	return func() error { return l.remove(&impairment) }, nil
}

func (l *line) remove(impairment *Impairment) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.impairments, impairment)
	l.combineLocked()
	if len(l.impairments) > 0 {
		return nil
	}
	return l.site.RuleDel(l.rule)
}

func (l *line) combineLocked() {
	var sum Impairment
	for each := range l.impairments {
		sum.Delay += each.Delay
		sum.Loss += (1 - sum.Loss) * each.Loss
		sum.Duplicate += (1 - sum.Duplicate) * each.Duplicate
		if each.Largest > 0 && (sum.Largest == 0 || each.Largest < sum.Largest) {
			sum.Largest = each.Largest
		}
	}
	l.combined = sum
}

// admit decides each packet's fate, until the tunnel is closed.
func (l *line) admit(waiting chan<- packet, random *rand.Rand) {
	defer close(waiting)
	buffer := make([]byte, frameBytes)
	for {
		length, err := l.tunnel.Read(buffer)
		if err != nil {
			return
		}
		l.mutex.Lock()
		impairment := l.combined
		l.mutex.Unlock()
		tooLarge := impairment.Largest > 0 && length > impairment.Largest
		if tooLarge || random.Float64() < impairment.Loss {
			continue
		}
		held := packet{due: time.Now().Add(impairment.Delay), bytes: bytes.Clone(buffer[:length])}
		waiting <- held
		if random.Float64() < impairment.Duplicate {
			waiting <- held
		}
	}
}

func (l *line) release(waiting <-chan packet) {
	for held := range waiting {
		time.Sleep(time.Until(held.due))
		_, _ = l.tunnel.Write(held.bytes) // a packet that cannot be delivered is lost, as on any network
	}
}

func (l *line) close() error {
	err := l.tunnel.Close()
	l.stopped.Wait()
	return err
}
