package port_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/network/port"
	"github.com/larkfeed/freshet/internal/network/sites"
	"github.com/larkfeed/freshet/knownbug"
)

// The node sees only the proxy's address. See journal/bugs/1270-bytes-outside-the-budget.md.
func TestAClientOfAnotherSiteIsNotServedThroughAProxy(t *testing.T) {
	if knownbug.StillFails(t, "was served outside the budget") {
		return
	}
	p, err := port.Listen("127.0.0.1:0", port.Security{})
	if err != nil {
		t.Fatal(err)
	}
	abroad := netip.MustParseAddr("127.1.0.1")
	p.Sites = sites.NewMap("training")
	p.Sites.Set([]sites.Site{{Name: "europe", Networks: []netip.Prefix{netip.PrefixFrom(abroad, 32)}}})
	ctx, stop := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- p.Serve(ctx) }()
	defer func() { stop(); <-served }()
	for p.Sites.Place(abroad, abroad) != "europe" {
		time.Sleep(time.Millisecond)
	}
	proxy := httptest.NewServer(httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: p.Address()}))
	defer proxy.Close()

	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: abroad.AsSlice()}}
	answer, err := (&http.Client{Transport: &http.Transport{DialContext: dialer.DialContext}}).Get(proxy.URL + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	if answer.StatusCode == http.StatusOK {
		t.Error("it was served outside the budget")
	}
}
