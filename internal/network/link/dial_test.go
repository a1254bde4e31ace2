package link

import (
	"context"
	"net"
	"testing"

	"github.com/larkfeed/freshet/internal/network/port"
)

func TestAFeedIsDialledFromAPortThatABlockedAddressMayUse(t *testing.T) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	conn := must(new(dialer).dial(t.Context(), listener.Addr().String()))
	defer conn.Close()
	if from := conn.LocalAddr().(*net.TCPAddr).Port; from < port.FirstFeedPort {
		t.Errorf("it came from port %d", from)
	}
}

func TestACallThatGetsNoAnswerHasTheNextTryTheOtherKindOfPort(t *testing.T) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	ended, end := context.WithCancel(t.Context())
	end()
	var d dialer
	for _, want := range []bool{true, false, true} {
		_, _ = d.dial(ended, listener.Addr().String())
		must(d.dial(t.Context(), listener.Addr().String())).Close()
		if _, ordinary := d.ordinary.Load(listener.Addr().String()); ordinary != want {
			t.Fatalf("the next call is from an ordinary port: %t", ordinary)
		}
	}
}

// A firewall may reject a call, as a closed port does.
func TestACallThatIsRefusedHasTheNextTryTheOtherKindOfPort(t *testing.T) {
	const closed = "127.0.0.1:1"
	var d dialer
	if _, err := d.dial(t.Context(), closed); err == nil {
		t.Fatalf("something listens at %s", closed)
	}
	if _, ordinary := d.ordinary.Load(closed); !ordinary {
		t.Error("the next call is from a feed's port again")
	}
}
