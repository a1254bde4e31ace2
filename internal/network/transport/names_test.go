package transport

import (
	"testing"

	"github.com/larkfeed/freshet/internal/network/reach/reachtest"
)

func TestANodeIsReachedThoughTheResolverIsSlow(t *testing.T) {
	t.Parallel()
	source, address := start(t, "one", "a")
	source.SetPeers(map[string]string{"b": "127.0.0.1:0"})
	asker, _ := start(t, "one", "b")
	asker.SetPeers(map[string]string{"a": reachtest.Name(address, reachtest.Slow)})
	stream, err := asker.Fetch("a", 1, 0)
	if err != nil {
		t.Fatal(err)
	}
	stream.Close()
}
