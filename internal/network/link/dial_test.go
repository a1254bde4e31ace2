package link

import (
	"net"
	"testing"
)

func TestAFeedIsDialledFromAPortThatAnotherSiteAnswers(t *testing.T) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	for range 20 {
		conn := must(dialFeed(t.Context(), listener.Addr().String()))
		defer conn.Close()
		if from := conn.LocalAddr().(*net.TCPAddr).Port; from < 61000 || from%2 == 0 {
			t.Errorf("it came from port %d", from)
		}
	}
}
