package port

import (
	"encoding/binary"
	"math"
	"net"
	"net/netip"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// limitAnswersToSYNs has the kernel repeat its answer to a SYN once, and not five times over half a minute.
// No socket counts those answers, so the budget must be able to bound them. A caller repeats its SYN anyway.
func limitAnswersToSYNs(_, _ string, listener syscall.RawConn) error {
	return listener.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_SYNCNT, 1) // some sandboxes lack it
	})
}

// dropSYNs has the kernel ignore new connections from just these addresses, but for feeds from those that isNode names.
// An accepted socket inherits the filter, which passes every packet of an open connection.
func dropSYNs(listener *net.TCPListener, callers []netip.Addr, isNode func(netip.Addr) bool) {
	raw, err := listener.SyscallConn()
	if err != nil {
		return // it is closed
	}
	_ = raw.Control(func(fd uintptr) {
		// Where a kernel or sandbox allows no filter, callers are still reset without a word.
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
		if len(callers) > 0 {
			program := synFilter(callers, isNode)
			_ = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
		}
	})
}

// synFilter returns a classic BPF program. It sees a packet from the TCP header on, and the IP header at a special offset.
func synFilter(callers []netip.Addr, isNode func(netip.Addr) bool) []unix.SockFilter {
	const (
		tcpFlags, syn      = 13, 0x02
		ipHeader           = 0xFFF00000 // SKF_NET_OFF
		source4, source6   = ipHeader + 12, ipHeader + 8
		loadByte, loadWord = unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, unix.BPF_LD | unix.BPF_W | unix.BPF_ABS
		ifEqual, ifAnySet  = unix.BPF_JMP | unix.BPF_JEQ, unix.BPF_JMP | unix.BPF_JSET
	)
	pass, drop := unix.SockFilter{Code: unix.BPF_RET, K: math.MaxUint32}, unix.SockFilter{Code: unix.BPF_RET}
	var of4, of6 []unix.SockFilter
	for _, caller := range callers {
		address, action := caller.AsSlice(), []unix.SockFilter{drop}
		if isNode(caller) {
			action = []unix.SockFilter{
				{Code: unix.BPF_LD | unix.BPF_H | unix.BPF_ABS}, // the source port
				{Code: unix.BPF_JMP | unix.BPF_JGE, K: FirstFeedPort, Jf: 1},
				pass, drop,
			}
		}
		if caller.Is4() {
			of4 = append(append(of4, unix.SockFilter{Code: ifEqual, K: binary.BigEndian.Uint32(address), Jf: uint8(len(action))}), action...)
			continue
		}
		// A word that differs skips the other words of this address, and its action.
		for word := range 4 {
			of6 = append(of6,
				unix.SockFilter{Code: loadWord, K: source6 + uint32(4*word)},
				unix.SockFilter{Code: ifEqual, K: binary.BigEndian.Uint32(address[4*word:]), Jf: uint8(2*(3-word) + len(action))})
		}
		of6 = append(of6, action...)
	}
	of4 = slices.Concat([]unix.SockFilter{{Code: loadWord, K: source4}}, of4, []unix.SockFilter{pass})
	return slices.Concat([]unix.SockFilter{
		{Code: loadByte, K: tcpFlags},
		{Code: ifAnySet, K: syn, Jt: 1},
		pass,
		{Code: loadByte, K: ipHeader},
		{Code: unix.BPF_ALU | unix.BPF_RSH, K: 4}, // the version of IP
		{Code: ifEqual, K: 4, Jt: 1},
		{Code: unix.BPF_JMP | unix.BPF_JA, K: uint32(len(of4))},
	}, of4, of6, []unix.SockFilter{pass})
}
