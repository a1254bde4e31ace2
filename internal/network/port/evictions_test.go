package port

import (
	"fmt"
	"net"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/network/admission"
)

func TestOneKindOfEvictionHidesNoOther(t *testing.T) {
	e := newEvictions(prometheus.NewRegistry())
	e.note(admission.OpenStreams, &net.TCPAddr{IP: net.IPv4(10, 0, 0, 1), Port: 1})
	e.note(admission.UnfinishedRequests, &net.TCPAddr{IP: net.IPv4(10, 0, 0, 2), Port: 2})
	const want = "too many open streams, such as from 10.0.0.1: find that client, and stop or mend it\n" +
		"too many unfinished requests, such as from 10.0.0.2"
	if got := fmt.Sprint(e.trouble(clock.Now())); got != want {
		t.Errorf("the trouble is %q", got)
	}
	if err := e.trouble(clock.Now() + 2*troubleLasts); err != nil {
		t.Errorf("long afterwards the trouble is %q", err)
	}
}
