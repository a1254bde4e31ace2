//go:build linux

package main

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// sites are numbered by their place here. A node's address is 10.SITE.0.N.
var sites = []string{"training", "europe", "asia", "america", "africa"}

const (
	gateway   = "169.254.0.1" // The router's address, and the clients'.
	linkDelay = 25 * time.Millisecond
)

// The network is a router in the sandbox's own namespace, with a veth to each node's namespace.
// The kernel counts a packet for another site, and only then is it dropped by a fault, or goes
// through a tun device to be delayed and shaped. Clients run on the router, and are not counted.
type network struct {
	mu    sync.Mutex
	rules map[int]string
	next  int
	lags  [5][5]atomic.Int64 // A link's delay, beyond the usual.
	rates [5][5]atomic.Int64 // The bits a second that a link carries, or zero for any number.
	// jumbled is the percentage of a link's packets that are overtaken. A third as many arrive twice.
	jumbled [5][5]atomic.Int64
}

func newNetwork() *network {
	n := &network{rules: map[int]string{}}
	tun := get(unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0))
	request := get(unix.NewIfreq("wan"))
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	must(unix.IoctlIfreq(tun, unix.TUNSETIFF, request))
	shell(`mkdir -p /run/netns; mount -t tmpfs netns /run/netns
		cd /proc/sys/net/ipv4; echo 1 >ip_forward
		for i in all default wan; do echo 0 >conf/$i/rp_filter; echo 0 >conf/$i/send_redirects; done
		ip link set lo up; ip link set wan up txqueuelen 10000; ip address add %s/32 dev lo
		ip route add blackhole 10.0.0.0/8
		ip rule add pref 10 iif wan lookup main; ip rule add pref 11 iif lo lookup main
		for s in 0 1 2 3 4; do ip rule add pref 2$s from 10.$s.0.0/16 to 10.$s.0.0/16 lookup main; done
		ip rule add pref 100 lookup 100; ip route add default dev wan table 100`, gateway)
	nft(`table ip audit {
		chain count { type filter hook forward priority -10; iifname "wan" accept; }
		chain faults { type filter hook prerouting priority 0; }
		chain links { type filter hook forward priority 0; }
	}`)
	go n.carry(os.NewFile(uintptr(tun), "wan"))
	return n
}

func nft(script string) {
	cmd := exec.Command("nft", "-f", "-")
	cmd.Stdin = strings.NewReader(script + "\n")
	if output, err := cmd.CombinedOutput(); err != nil {
		fatal("nft: %v: %s", err, output)
	}
}

// plug gives a node a new namespace. Without segmentation offload, each counted packet is one frame.
func (n *network) plug(name, ip string) {
	shell(`name=%s ip=%s gateway=%s dev=%s
		ip netns add $name
		ip link add name $dev gso_max_segs 1 numtxqueues 1 numrxqueues 1 type veth peer name eth0 gso_max_segs 1 numtxqueues 1 numrxqueues 1 netns $name
		ip link set $dev up; ip route add $ip dev $dev src $gateway
		printf 'link set lo up\naddress add %%s/32 dev eth0\nlink set eth0 up\nroute add %%s dev eth0\nroute add default via %%s\n' $ip $gateway $gateway |
			nsenter --net=/run/netns/$name ip -batch -`, name, ip, gateway, device(ip))
}

// unplug ends a node's namespace, so that not even its kernel sends anything more.
func (n *network) unplug(name, ip string) {
	shell("ip link delete %s; ip netns delete %s", device(ip), name)
}

func device(ip string) string { return "v" + ip }

// drop drops the packets between nodes that match, until undone.
func (n *network) drop(match string) (undo func()) {
	return n.rule(`links iifname != "wan" ` + match + " drop")
}

// reject answers the packets between nodes that match with a reset, until undone.
func (n *network) reject(match string) (undo func()) {
	return n.rule(`links iifname != "wan" ` + match + " meta l4proto tcp reject with tcp reset")
}

// dropToClients drops what a node sends to the clients, until undone.
func (n *network) dropToClients(ip string) (undo func()) {
	return n.rule(fmt.Sprintf("faults ip saddr %s ip daddr %s drop", ip, gateway))
}

func (n *network) rule(text string) (undo func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	id := n.next
	n.next++
	n.rules[id] = text
	n.install()
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.rules, id)
		n.install()
	}
}

func (n *network) install() {
	script := "flush chain ip audit faults\nflush chain ip audit links\n"
	for _, text := range n.rules {
		script += "add rule ip audit " + text + "\n"
	}
	nft(script)
}

// carry passes packets between sites, each link in order, with a delay and perhaps at a limited rate.
func (n *network) carry(tun *os.File) {
	type packet struct {
		data []byte
		due  time.Time
	}
	var queues [5][5]chan packet
	var free [5][5]time.Time // When the link will have sent all that it has queued.
	for from := range queues {
		for to := range queues[from] {
			queue := make(chan packet, 10000)
			queues[from][to] = queue
			go func() {
				for p := range queue {
					time.Sleep(time.Until(p.due))
					percent := n.jumbled[from][to].Load()
					overtaken := rand.Int64N(100) < percent
					if overtaken || rand.Int64N(300) < percent {
						time.AfterFunc(rand.N(2*linkDelay), func() { tun.Write(p.data) })
					}
					if !overtaken {
						tun.Write(p.data)
					}
				}
			}()
		}
	}
	for {
		data := make([]byte, 1600)
		data = data[:get(tun.Read(data))]
		if len(data) < 20 || data[0]>>4 != 4 || data[12] != 10 || data[16] != 10 {
			continue
		}
		from, to, leaves := data[13], data[17], time.Now()
		if rate := n.rates[from][to].Load(); rate > 0 {
			if wait := free[from][to].Sub(leaves); wait > 400*time.Millisecond {
				continue
			} else if wait > 0 {
				leaves = free[from][to]
			}
			leaves = leaves.Add(time.Duration(int64(len(data)+14) * 8 * int64(time.Second) / rate))
			free[from][to] = leaves
		}
		queues[from][to] <- packet{data, leaves.Add(linkDelay + time.Duration(n.lags[from][to].Load()))}
	}
}

// count adds the counter with the given number, for what one address sends to a site.
func (n *network) count(number int, ip string, site int) {
	nft(fmt.Sprintf("add counter ip audit c%d\nadd rule ip audit count ip saddr %s ip daddr 10.%d.0.0/16 counter name c%[1]d", number, ip, site))
}

// counters reads the kernel's counters over netlink, since starting nft would take too long.
type counters struct {
	socket int
	buffer []byte
}

func newCounters() *counters {
	return &counters{get(unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_NETFILTER)), make([]byte, 1<<16)}
}

// read returns each counter's Ethernet bytes, or nil if the rules changed meanwhile.
func (c *counters) read() (bytes []int64) {
	request := make([]byte, 20)
	binary.NativeEndian.PutUint32(request, 20)
	binary.NativeEndian.PutUint16(request[4:], unix.NFNL_SUBSYS_NFTABLES<<8|unix.NFT_MSG_GETOBJ)
	binary.NativeEndian.PutUint16(request[6:], unix.NLM_F_REQUEST|unix.NLM_F_DUMP)
	request[16] = unix.NFPROTO_IPV4
	must(unix.Sendto(c.socket, request, 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}))
	torn := false
	for {
		size, err := unix.Read(c.socket, c.buffer)
		if err == unix.EINTR {
			continue
		}
		must(err)
		for _, m := range get(syscall.ParseNetlinkMessage(c.buffer[:size])) {
			torn = torn || m.Header.Flags&unix.NLM_F_DUMP_INTR != 0
			if m.Header.Type == unix.NLMSG_DONE || m.Header.Type == unix.NLMSG_ERROR {
				if torn {
					return nil
				}
				return bytes
			}
			var number int
			fmt.Sscanf(string(attribute(m.Data[4:], unix.NFTA_OBJ_NAME)), "c%d", &number)
			data := attribute(m.Data[4:], unix.NFTA_OBJ_DATA)
			for len(bytes) <= number {
				bytes = append(bytes, 0)
			}
			bytes[number] = int64(binary.BigEndian.Uint64(attribute(data, unix.NFTA_COUNTER_BYTES)) +
				14*binary.BigEndian.Uint64(attribute(data, unix.NFTA_COUNTER_PACKETS)))
		}
	}
}

func attribute(data []byte, kind uint16) []byte {
	for len(data) >= 4 {
		size := int(binary.NativeEndian.Uint16(data))
		if binary.NativeEndian.Uint16(data[2:])&0x3fff == kind {
			return data[4:size]
		}
		data = data[min(len(data), (size+3)&^3):]
	}
	return nil
}
