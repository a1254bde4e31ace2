package link

import (
	"net"
	"testing"

	"github.com/larkfeed/freshet/internal/network/port"
)

func TestAFeedIsDialledFromAPortThatABlockedAddressMayUse(t *testing.T) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	conn := must(dial(t.Context(), listener.Addr().String()))
	defer conn.Close()
	if from := conn.LocalAddr().(*net.TCPAddr).Port; from < port.FirstFeedPort {
		t.Errorf("it came from port %d", from)
	}
}
