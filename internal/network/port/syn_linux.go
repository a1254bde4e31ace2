package port

import (
	"encoding/binary"
	"math"
	"net"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/larkfeed/freshet/internal/network/sites"
)

// limitAnswersToSYNs has the kernel repeat its answer to a SYN once, and not five times over half a minute.
// No socket counts those answers, so the budget must be able to bound them. A caller repeats its SYN anyway.
func limitAnswersToSYNs(_, _ string, listener syscall.RawConn) error {
	return listener.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_SYNCNT, 1) // some sandboxes lack it
	})
}

// attach replaces the listener's filter. After an error it has none, since the last may shut out callers that now belong here.
// An accepted socket inherits the filter, which passes every packet of an open connection.
func (f filter) attach(listener *net.TCPListener) (failure error) {
	raw, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	program := f.program()
	_ = raw.Control(func(fd uintptr) { // it fails only once the listener is closed
		failure = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(min(len(program), math.MaxUint16)), Filter: &program[0]})
	})
	if failure != nil {
		detachFilter(listener)
	}
	return failure
}

func detachFilter(socket syscall.Conn) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) // it fails if there is none
		})
	}
}

// A classic BPF program sees a packet from the TCP header on, and the IP header at a special offset.
const (
	sourcePort, tcpFlags, synFlag = 0, 13, 0x02
	ipHeader                      = 0xFFF00000 // SKF_NET_OFF
	hopsLeft4, hopsLeft6          = ipHeader + 8, ipHeader + 7
	source4, source6              = ipHeader + 12, ipHeader + 8
	// firstHops is the time to live with which Linux and macOS send a packet.
	firstHops = 64

	loadByte  = unix.BPF_LD | unix.BPF_B | unix.BPF_ABS
	loadHalf  = unix.BPF_LD | unix.BPF_H | unix.BPF_ABS
	loadWord  = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS
	ifEqual   = unix.BPF_JMP | unix.BPF_JEQ
	ifAtLeast = unix.BPF_JMP | unix.BPF_JGE
	ifAnySet  = unix.BPF_JMP | unix.BPF_JSET
)

type program = []unix.SockFilter

var pass, drop = unix.SockFilter{Code: unix.BPF_RET, K: math.MaxUint32}, unix.SockFilter{Code: unix.BPF_RET}

func (f filter) program() program {
	head := program{{Code: loadByte, K: tcpFlags}, {Code: ifAnySet, K: synFlag, Jt: 1}, pass}
	if f.feeds {
		head = append(head, program{{Code: loadHalf, K: sourcePort}, {Code: ifAtLeast, K: firstFeedPort, Jf: 2}, {Code: ifAnySet, K: 1, Jf: 1}, pass}...)
	}
	var of4, of6 program
	if f.neighbours {
		of4, of6 = passNeighbours(hopsLeft4), passNeighbours(hopsLeft6)
	}
	for _, zone := range f.zones {
		if zone.Addr().Is4() {
			of4 = append(of4, decide(zone, source4)...)
		} else {
			of6 = append(of6, decide(zone, source6)...)
		}
	}
	return slices.Concat(head, program{
		{Code: loadByte, K: ipHeader},
		{Code: unix.BPF_ALU | unix.BPF_RSH, K: 4}, // the version of IP
		{Code: ifEqual, K: 4, Jt: 1},
		{Code: unix.BPF_JMP | unix.BPF_JA, K: uint32(len(of4) + 1)},
	}, of4, program{drop}, of6, program{drop})
}

func passNeighbours(hopsLeft uint32) program {
	return program{{Code: loadByte, K: hopsLeft}, {Code: ifEqual, K: firstHops, Jt: 1}, {Code: ifEqual, K: firstHops - 1, Jf: 1}, pass}
}

// decide returns the instructions that end the program if the address at an offset is in a zone, and otherwise go on.
func decide(zone sites.Zone, source uint32) program {
	rest := program{drop}
	if zone.Own {
		rest = program{pass}
	}
	address := zone.Masked().Addr().AsSlice()
	for word := (zone.Bits()+31)/32 - 1; word >= 0; word-- {
		rest = append(program{
			{Code: loadWord, K: source + uint32(4*word)},
			{Code: unix.BPF_ALU | unix.BPF_AND, K: math.MaxUint32 << max(0, 32*(word+1)-zone.Bits())},
			{Code: ifEqual, K: binary.BigEndian.Uint32(address[4*word:]), Jf: uint8(len(rest))},
		}, rest...)
	}
	return rest
}
