package page

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

func TestTheRecordIsBoundedAndKeepsTheLastStatusThroughAFailure(t *testing.T) {
	status := &freshetv1.StatusResponse{
		Target:  durationpb.New(10 * time.Minute),
		Regions: []*freshetv1.RegionStatus{{Name: "eu", FrontierAge: durationpb.New(time.Minute)}, {Name: "unproved"}},
	}
	r := record{span: 30 * time.Minute}
	now := time.Now()
	for range 10_000 {
		now = now.Add(askEvery)
		r.add(now, status, nil)
	}
	now = now.Add(time.Minute)
	r.add(now, nil, errors.New("down"))

	v, err := r.view(now)
	if err != nil || v.Status == nil || v.Ago != 60 || v.Failure != "down" || len(v.History) > maxSamples+1 {
		t.Fatalf("%v: %v s old, failure %q, %d samples", err, v.Ago, v.Failure, len(v.History))
	}
	first, last := v.History[0], v.History[len(v.History)-1]
	if first.Ago < 1780 || len(first.Regions) != 1 || first.Regions["eu"].Age != 60 || len(last.Regions) != 0 {
		t.Errorf("the history runs from %v to %v", first, last)
	}
}

func TestOtherSitesCanNeitherReadNorPost(t *testing.T) {
	for _, test := range []struct {
		bound, method, url, from string
		want                     int
	}{
		{"127.0.0.1", "GET", "http://localhost:7480/", "none", http.StatusOK},
		{"127.0.0.1", "POST", "http://127.0.0.1:7480/", "same-origin", http.StatusOK},
		{"127.0.0.1", "POST", "http://127.0.0.1:7480/", "cross-site", http.StatusForbidden},
		{"127.0.0.1", "GET", "http://rebound.example:7480/", "same-origin", http.StatusMisdirectedRequest},
		{"0.0.0.0", "GET", "http://watch.example:7480/", "none", http.StatusOK},
	} {
		request, response := httptest.NewRequest(test.method, test.url, nil), httptest.NewRecorder()
		request.Header.Set("Sec-Fetch-Site", test.from)
		guard(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), &net.TCPAddr{IP: net.ParseIP(test.bound)}).ServeHTTP(response, request)
		if response.Code != test.want {
			t.Errorf("%+v: got %d", test, response.Code)
		}
	}
}
