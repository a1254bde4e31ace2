package link

import (
	"fmt"
	"math"
	"net"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/larkfeed/freshet/internal/feeding/budget"
	"github.com/larkfeed/freshet/internal/network/rawio"
)

// control runs f on the connection's descriptor, and reports whether both succeeded.
func control(conn *net.TCPConn, f func(fd int) error) bool {
	raw, err := conn.SyscallConn()
	if err != nil {
		return false
	}
	var failure error
	return raw.Control(func(fd uintptr) { failure = f(int(fd)) }) == nil && failure == nil
}

// limitUnsent keeps a slow receiver's rows in its feed, where they merge, and not in the kernel.
func limitUnsent(conn *net.TCPConn, bytes int) {
	control(conn, func(fd int) error {
		return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes)
	})
}

// tuneForDistance sets what a link between sites needs, as far as the kernel allows.
func tuneForDistance(conn *net.TCPConn) {
	// Loss-based congestion control cannot fill a long link that loses a packet in a hundred. If this fails and that matters, kernel_limits.go says so.
	control(conn, func(fd int) error {
		return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
	})
	// The kernel must stop retransmitting by itself if this process is paused.
	control(conn, func(fd int) error {
		return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int((silence + time.Second).Milliseconds()))
	})
}

// bufferSize returns the size of the receive buffer, or zero.
func bufferSize(conn *net.TCPConn) (bytes int) {
	control(conn, func(fd int) (err error) {
		bytes, err = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
		return err
	})
	return bytes
}

// fitWindow lets the window grow to the receive buffer's size. The kernel lowers the window's limit
// while a buffer is small, and does not raise it when the process enlarges that.
func fitWindow(conn *net.TCPConn) {
	size := bufferSize(conn)
	control(conn, func(fd int) error { return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, size) })
}

// releaseBuffer has the kernel size the receive buffer again, from the largest size that it has had. Before Linux 5.14 that fails.
//
// The kernel grows a buffer only after a round trip that brought more than any before it. From a smaller start none ever would.
// SO_RCVBUF stops at net.core.rmem_max, but for a low-water mark the kernel makes room as far as it would by itself.
//
// That mark is a window, and the kernel makes one to four times as much room, depending on its version and on the packets so far.
// So the mark starts at a quarter, and is corrected by what it brings. One that was too high would enlarge the buffer at every release.
func releaseBuffer(conn *net.TCPConn, largest int) bool {
	const tries = 3
	set := func(option, value int) bool {
		return control(conn, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, option, value) })
	}
	if !set(unix.SO_BUF_LOCK, 0) {
		return false
	}
	mark := largest / 4
	for range tries {
		set(unix.SO_RCVLOWAT, mark)
		size := bufferSize(conn)
		if size == 0 || size >= largest {
			break
		}
		mark = mark*largest/size + 1
	}
	return set(unix.SO_RCVLOWAT, 1)
}

// kernelCounters reads TCP_INFO. Some sandboxes answer it without counting anything.
// A count of segments has 32 bits and wraps, so by itself its zero does not show that.
func kernelCounters(conn *net.TCPConn) (budget.Counters, bool) {
	info := new(unix.TCPInfo)
	var held int
	ok := control(conn, func(fd int) (err error) {
		if err = rawio.TCPInfo(fd, info); err == nil {
			held, err = readSendQueue(fd)
		}
		return err
	})
	if !ok || info.Segs_in == 0 && info.Bytes_received == 0 && info.Bytes_sent == 0 {
		return budget.Counters{}, false
	}
	return budget.Counters{
		Sent:          info.Bytes_sent,
		Acked:         info.Bytes_acked,
		Received:      info.Bytes_received,
		Segments:      info.Segs_out,
		Data:          info.Data_segs_out,
		Resent:        info.Total_retrans,
		OutOfOrder:    info.Rcv_ooopack,
		Unsent:        int(info.Notsent_bytes),
		Unacked:       unacked(info, held),
		ReceiveWindow: int(info.Rcv_ssthresh),
		Segment:       int(info.Snd_mss),
		Header:        headerBytes(conn, info),
		RoundTrip:     time.Duration(info.Min_rtt) * time.Microsecond,
	}, true
}

// readSendTimes returns zeros if the kernel does not say.
func readSendTimes(conn *net.TCPConn) sendTimes {
	var info unix.TCPInfo
	control(conn, func(fd int) error { return rawio.TCPInfo(fd, &info) })
	return sendTimes{
		network:  time.Duration(info.Busy_time-info.Rwnd_limited) * time.Microsecond,
		receiver: time.Duration(info.Rwnd_limited) * time.Microsecond,
	}
}

// unacked returns the bytes in flight, given how many the send queue held just after info was read.
//
// Either of two counts may be too high. A segment that this machine's own qdisc or firewall drops counts as sent, and
// does so again when it leaves, but never as resent, so the totals drift for good. The queue may have had a write since.
func unacked(info *unix.TCPInfo, held int) int {
	byTotals := int64(info.Bytes_sent-info.Bytes_retrans) - int64(info.Bytes_acked)
	byQueue := int64(held) - int64(info.Notsent_bytes)
	return int(max(min(byTotals, byQueue)-int64(info.Sacked)*int64(info.Snd_mss), 0))
}

func headerBytes(conn *net.TCPConn, info *unix.TCPInfo) int {
	const ethernet, ipv4, ipv6, tcp, timestamps = 14, 20, 40, 20, 12
	const hasTimestamps = 1 // TCPI_OPT_TIMESTAMPS
	header := ethernet + ipv4 + tcp
	if conn.RemoteAddr().(*net.TCPAddr).IP.To4() == nil {
		header += ipv6 - ipv4
	}
	if info.Options&hasTimestamps != 0 {
		header += timestamps
	}
	return header
}

// readTCPState reports false if the kernel does not say, or has yet to time a round trip.
func readTCPState(conn *net.TCPConn) (tcpState, bool) {
	info := new(unix.TCPInfo)
	var congestionControl string
	ok := control(conn, func(fd int) (err error) {
		if err = rawio.TCPInfo(fd, info); err == nil {
			congestionControl, err = unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		}
		return err
	})
	return tcpState{
		acked: info.Bytes_acked, received: info.Bytes_received, resent: info.Total_retrans,
		backlogged: info.Notsent_bytes > 0,
		roundTrip:  time.Duration(info.Min_rtt) * time.Microsecond,
		hasBBR:     strings.HasPrefix(congestionControl, "bbr"),

		mostSendBuffer: mostBuffer("tcp_wmem"), mostReceiveBuffer: mostBuffer("tcp_rmem"),
	}, ok && info.Min_rtt != math.MaxUint32
}

// mostBuffer returns the last of a setting's three numbers, or zero if it cannot be read. A benchmark replaces it.
var mostBuffer = func(setting string) uint64 {
	var least, usual, most uint64
	text, _ := os.ReadFile("/proc/sys/net/ipv4/" + setting)
	_, _ = fmt.Sscan(string(text), &least, &usual, &most)
	return most
}
