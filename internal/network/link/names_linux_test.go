package link

import (
	"net"
	"strings"
	"testing"

	"github.com/larkfeed/freshet/internal/network/reach/reachtest"
)

func TestAFeedConnectsThoughTheResolverIsSlow(t *testing.T) {
	t.Parallel()
	sender, receiver := start(t, "a", "us", anyPort), start(t, "b", "eu", anyPort)
	receiver.SetPeers([]Remote{{"a", "us", reachtest.Name(sender.remote.Address, reachtest.Slow)}})
	eventually(t, "a connection", func() bool { return receiver.received.Load() > 0 })
}

func TestAFeedConnectsThoughItsNamesFirstAddressIsSilent(t *testing.T) {
	t.Parallel()
	sender, receiver := start(t, "a", "us", "127.0.0.3:0"), start(t, "b", "eu", anyPort)
	silent := must(net.Listen("tcp", strings.Replace(sender.remote.Address, "127.0.0.3", "127.0.0.2", 1)))
	defer silent.Close()
	receiver.SetPeers([]Remote{{"a", "us", reachtest.Name(sender.remote.Address, 0, "127.0.0.2")}})
	eventually(t, "a connection", func() bool { return receiver.received.Load() > 0 })
}
