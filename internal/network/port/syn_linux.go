package port

import (
	"encoding/binary"
	"math"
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

// The program sees a packet's headers only at a special offset. It runs for the packets that belong to no connection.
const (
	ipHeader                      = 0xFFF00000 // SKF_NET_OFF
	sourcePort, tcpFlags, synFlag = 0, 13, 0x02
	nextHeader6, length6          = ipHeader + 6, 40
	hopsLeft4, hopsLeft6          = ipHeader + 8, ipHeader + 7
	source4, source6              = ipHeader + 12, ipHeader + 8
	// firstHops is the time to live with which Linux and macOS send a packet.
	firstHops = 64

	loadByte = unix.BPF_LD | unix.BPF_B | unix.BPF_ABS
	loadWord = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS
	// These add the index register to their offset.
	loadByteOfTCP = unix.BPF_LD | unix.BPF_B | unix.BPF_IND
	loadHalfOfTCP = unix.BPF_LD | unix.BPF_H | unix.BPF_IND

	ifEqual   = unix.BPF_JMP | unix.BPF_JEQ
	ifAtLeast = unix.BPF_JMP | unix.BPF_JGE
	ifAnySet  = unix.BPF_JMP | unix.BPF_JSET
)

type program = []unix.SockFilter

var pass, drop = unix.SockFilter{Code: unix.BPF_RET, K: hearingListener}, unix.SockFilter{Code: unix.BPF_RET, K: deafListener}

func (f filter) program() program {
	// Each begins by putting the length of the IP header in the index register.
	of4 := slices.Concat(program{
		{Code: loadByte, K: ipHeader},
		{Code: unix.BPF_ALU | unix.BPF_AND, K: 0x0F}, // which counts words
		{Code: unix.BPF_ALU | unix.BPF_LSH, K: 2},
		{Code: unix.BPF_MISC | unix.BPF_TAX},
	}, f.passByTCPHeader())
	of6 := slices.Concat(program{{Code: unix.BPF_LDX | unix.BPF_IMM, K: length6}}, f.passByTCPHeader())
	// An extension header hides TCP's. Such a packet may be a feed's, and otherwise its address decides.
	hidden := unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JA, K: uint32(len(of6))}
	if f.feeds {
		hidden = pass
	}
	of6 = slices.Concat(program{{Code: loadByte, K: nextHeader6}, {Code: ifEqual, K: unix.IPPROTO_TCP, Jt: 1}, hidden}, of6)
	if f.neighbours {
		of4, of6 = append(of4, passNeighbours(hopsLeft4)...), append(of6, passNeighbours(hopsLeft6)...)
	}
	for _, zone := range f.zones {
		if zone.Addr().Is4() {
			of4 = append(of4, decide(zone, source4)...)
		} else {
			of6 = append(of6, decide(zone, source6)...)
		}
	}
	return slices.Concat(program{
		{Code: loadByte, K: ipHeader},
		{Code: unix.BPF_ALU | unix.BPF_RSH, K: 4}, // the version of IP
		{Code: ifEqual, K: 4, Jt: 1},
		{Code: unix.BPF_JMP | unix.BPF_JA, K: uint32(len(of4) + 1)},
	}, of4, program{drop}, of6, program{drop})
}

// passByTCPHeader passes feeds, if the filter does, and all that is no SYN. So the caller of an earlier process learns that its connection has ended.
func (f filter) passByTCPHeader() program {
	others := program{{Code: loadByteOfTCP, K: ipHeader + tcpFlags}, {Code: ifAnySet, K: synFlag, Jt: 1}, pass}
	if !f.feeds {
		return others
	}
	return append(others, program{{Code: loadHalfOfTCP, K: ipHeader + sourcePort}, {Code: ifAtLeast, K: firstFeedPort, Jf: 2}, {Code: ifAnySet, K: 1, Jf: 1}, pass}...)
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
