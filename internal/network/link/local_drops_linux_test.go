package link

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/larkfeed/freshet/lab/network"
)

// The queue of the sender's own card overflows. Once everything has arrived, nothing may count as in flight.
func TestWhatTheSendersOwnMachineDroppedDoesNotStayInFlight(t *testing.T) {
	wan, err := network.New([]network.Link{out}, 1)
	if errors.Is(err, network.ErrNotPermitted) {
		t.Skip(err)
	}
	check(err)
	defer wan.Close()
	from, to := must(wan.AddMachine(out.From)), must(wan.AddMachine(out.To))
	listener := must(to.Listen())
	defer listener.Close()

	// One connection never queues enough to overflow it.
	const connections, payload = 100, 1400
	var senders, receivers []net.Conn
	for range connections {
		sender, receiver := must(from.Dial(t.Context(), to.Address)), must(listener.Accept())
		defer sender.Close()
		defer receiver.Close()
		senders, receivers = append(senders, sender), append(receivers, receiver)
	}
	heal := must(wan.SlowCard(from, 8000))
	for _, sender := range senders {
		must(sender.Write(make([]byte, payload)))
	}
	check(heal())

	deadline := time.Now().Add(time.Minute)
	for i, sender := range senders {
		check(receivers[i].SetDeadline(deadline))
		must(io.ReadFull(receivers[i], make([]byte, payload)))
		for ; ; time.Sleep(10 * time.Millisecond) {
			counters, _ := kernelCounters(sender.(*net.TCPConn))
			if counters.Unacked == 0 {
				break
			}
			if time.Now().After(deadline) {
				t.Fatalf("all %d bytes have arrived, and the counters are %+v", payload, counters)
			}
		}
	}
}

// This twin needs no privileges.
func TestBytesInFlightAreTheLesserOfTwoCounts(t *testing.T) {
	for name, c := range map[string]struct {
		info       unix.TCPInfo
		held, want int
	}{
		"they agree":           {unix.TCPInfo{Bytes_sent: 9000, Bytes_retrans: 1000, Bytes_acked: 5000, Notsent_bytes: 500}, 3500, 3000},
		"some were dropped":    {unix.TCPInfo{Bytes_sent: 79000, Bytes_retrans: 1000, Bytes_acked: 5000, Notsent_bytes: 500}, 3500, 3000},
		"and all have arrived": {unix.TCPInfo{Bytes_sent: 2575145, Bytes_acked: 2499861}, 0, 0},
		"a write in between":   {unix.TCPInfo{Bytes_sent: 8000, Bytes_acked: 5000}, 9000, 3000},
		"some arrived early":   {unix.TCPInfo{Bytes_sent: 8000, Bytes_acked: 5000, Sacked: 2, Snd_mss: 1000}, 3000, 1000},
		"emptied in between":   {unix.TCPInfo{Bytes_sent: 8000, Bytes_acked: 5000, Notsent_bytes: 500}, 0, 0},
	} {
		if got := unacked(&c.info, c.held); got != c.want {
			t.Errorf("%s: %d bytes in flight; want %d", name, got, c.want)
		}
	}
}
