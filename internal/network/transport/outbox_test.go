package transport

import (
	"encoding/binary"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/group"
)

// numbered returns a message of about a kilobyte, whose group is its number.
func numbered(t *testing.T, number int) group.Message {
	const kindQuestion = 1
	frame := binary.LittleEndian.AppendUint32([]byte{kindQuestion}, uint32(number))
	frame = binary.LittleEndian.AppendUint64(frame, 0)
	message, err := group.Decode(append(frame, `{"AlsoRestarted":{"Node":"`+strings.Repeat("x", 1<<10)+`"}}`...))
	if err != nil {
		t.Fatal(err)
	}
	return message
}

func (o *outbox) awaitConnection() {
	for connected := false; !connected; time.Sleep(time.Millisecond) {
		o.mu.Lock()
		connected = o.sender != nil
		o.mu.Unlock()
	}
}

// The receiver stays busy for longer than a silence, and until the sockets have filled. Flushes and the pump then take turns.
func TestABusyReceiverHoldsUpNoFlushAndGetsEveryMessageInOrder(t *testing.T) {
	t.Parallel()
	const count = 8000
	resumed, arrived := make(chan struct{}), make(chan int, count)
	mux := http.NewServeMux()
	receiver := New(Options{Cluster: "one", ClusterID: anID, Name: "a", Log: slog.New(slog.DiscardHandler), Receive: func(_ string, messages []group.Message) {
		<-resumed
		for _, message := range messages {
			arrived <- message.Group
		}
	}}, mux)
	server := httptest.NewServer(mux)
	defer server.Close()
	defer receiver.Close()
	receiver.SetPeers(map[string]string{"b": "127.0.0.1:0"})
	sender, _ := start(t, "one", "b")
	sender.SetPeers(map[string]string{"a": server.Listener.Addr().String()})
	sender.peer("a").small.awaitConnection()

	box, resume := sender.peer("a").small, sync.OnceFunc(func() { close(resumed) })
	for number := range count {
		if isBackedUp := !box.put(numbered(t, number)); isBackedUp && number > 1 {
			resume()
		}
		box.flush()
		if number < 2 { // the second comes while it is not reading
			time.Sleep(time.Duration(number)*silence + pulseWithin)
		}
	}
	resume()
	for want := range count {
		select {
		case got := <-arrived:
			if got != want {
				t.Fatalf("message %d came in place of %d", got, want)
			}
		case <-time.After(time.Minute):
			t.Fatalf("message %d was lost", want)
		}
	}
}

func TestASenderHangsUpOnlyWhenAMessageGetsNoPulse(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close() // it never accepts, so nothing comes back
	dialled, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	below, err := newSocket(dialled)
	if err != nil {
		t.Fatal(err)
	}
	o, ended := newOutbox(), make(chan error, 1)
	go func() { ended <- o.pump(watch(t.Context(), below, below, silence)) }()
	o.awaitConnection()
	select {
	case err := <-ended:
		t.Fatalf("an idle connection ended: %v", err)
	case <-time.After(silence + pulseWithin):
	}
	o.put(numbered(t, 0))
	o.flush()
	select {
	case <-ended:
	case <-time.After(time.Minute):
		t.Error("the sender still waits")
	}
}

func TestMessagesThatLeaveTogetherAreReceivedTogether(t *testing.T) {
	t.Parallel()
	const count = 2000 // many reads of the socket
	arrived := make(chan int, count)
	mux := http.NewServeMux()
	receiver := New(Options{Cluster: "one", ClusterID: anID, Name: "a", Log: slog.New(slog.DiscardHandler), Receive: func(_ string, messages []group.Message) {
		arrived <- len(messages)
	}}, mux)
	server := httptest.NewServer(mux)
	defer server.Close()
	defer receiver.Close()
	receiver.SetPeers(map[string]string{"b": "127.0.0.1:0"})
	sender, _ := start(t, "one", "b")
	sender.SetPeers(map[string]string{"a": server.Listener.Addr().String()})
	box := sender.peer("a").small
	box.awaitConnection()

	box.mu.Lock() // or a pulse could take some of them with it
	for number := range count {
		box.messages = append(box.messages, numbered(t, number))
	}
	box.mu.Unlock()
	signal(box.wakePump)
	if together := <-arrived; together != count {
		t.Errorf("%d of %d came together", together, count)
	}
}
