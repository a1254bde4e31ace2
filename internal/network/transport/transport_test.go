package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/network/trust"
)

func start(t *testing.T, cluster, name string) (*Transport, string) {
	mux := http.NewServeMux()
	transport := New(Options{
		Cluster: cluster, ClusterID: anID, Name: name, Log: slog.New(slog.DiscardHandler),
		Snapshot: func(_ context.Context, group int, _ int64) (func(io.Writer) error, error) {
			return func(w io.Writer) error { _, err := w.Write(make([]byte, group<<20)); return err }, nil
		},
	}, mux)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	t.Cleanup(transport.Close)
	return transport, server.Listener.Addr().String()
}

func TestOnlyListedNodesOfTheClusterAreServed(t *testing.T) {
	source, address := start(t, "one", "a")
	source.SetPeers(map[string]string{"b": "127.0.0.1:0"})
	for _, test := range []struct{ cluster, name, seeks, refusal string }{
		{"one", "b", "a", ""},
		{"two", "b", "a", "this is a of one, not a of two"},
		{"one", "b", "c", "this is a of one, not c of one"},
		{"one", "c", "a", `"c" is not in this node's origin.nodes`},
	} {
		asker, _ := start(t, test.cluster, test.name)
		asker.SetPeers(map[string]string{test.seeks: address})
		stream, err := asker.Fetch(test.seeks, 3, 0)
		if (err == nil) != (test.refusal == "") || err != nil && !strings.Contains(err.Error(), test.refusal) {
			t.Fatalf("%+v: got %v", test, err)
		}
		if err == nil {
			if n, err := io.Copy(io.Discard, stream); n != 3<<20 || err != nil {
				t.Errorf("the snapshot had %d bytes: %v", n, err)
			}
			stream.Close()
		}
	}
}

func TestANodeOfAnOlderProtocolIsToldWhatToDo(t *testing.T) {
	source, address := start(t, "one", "a")
	source.SetPeers(map[string]string{"b": "127.0.0.1:0"})
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address+messagesPath+"?cluster=one&from=b&to=a", nil)
	if err != nil {
		t.Fatal(err)
	}
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {"freshet-raft/1"}, clusterIDHeader: {string(anID())}}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusForbidden {
		t.Fatalf("it was answered with %s", response.Status)
	}
	reason, _ := io.ReadAll(response.Body)
	if !strings.Contains(string(reason), "stop every origin node, and start them all on the same version") {
		t.Errorf("it was told %q", reason)
	}
}

func FuzzFrame(f *testing.F) {
	f.Add([]byte("a payload of some length"), uint(3))
	for _, length := range []int{0, 240, 241, 1088, 1089, 2176, 70_001} { // the hash works in stripes and blocks
		f.Add(bytes.Repeat([]byte("payload"), length)[:length], uint(8*length))
	}
	f.Fuzz(func(t *testing.T, payload []byte, bit uint) {
		_, _, _ = readFrame(bytes.NewReader(payload))
		var sent bytes.Buffer
		_ = writeFrame(&sent, [][]byte{payload[:len(payload)/2], payload[len(payload)/2:]}, bit%2 == 1)
		frame := sent.Bytes()
		if got, isContinued, err := readFrame(bytes.NewReader(frame)); err != nil || isContinued != (bit%2 == 1) || !bytes.Equal(got, payload) {
			t.Fatalf("got %q, %v", got, err)
		}
		frame[bit/8%uint(len(frame))] ^= 1 << (bit % 8)
		if _, _, err := readFrame(bytes.NewReader(frame)); err == nil {
			t.Error("a flipped bit passed")
		}
	})
}

func TestANodeTakesNoOtherForTheOneThatItDialled(t *testing.T) {
	root := t.TempDir()
	credentials := func(role trust.Role, name string) *trust.Credentials {
		holder := trust.Identity{Cluster: "one", Role: role, Site: "training", Name: name}
		authority, err := trust.OpenAuthority(root, "one")
		if err == nil {
			_, err = authority.Issue(holder, 0, time.Hour)
		}
		loaded, failure := trust.Load(trust.Folder(root, holder))
		if err := errors.Join(err, failure); err != nil {
			t.Fatal(err)
		}
		return loaded
	}
	for refusal, held := range map[string]*trust.Credentials{
		"404 Not Found":                     credentials(trust.Origin, "a"),
		`is not one for origin "a"`:         credentials(trust.Origin, "c"),
		"where origin.freshet was expected": credentials(trust.Relay, "a"),
	} {
		server := httptest.NewUnstartedServer(http.NotFoundHandler())
		server.TLS = held.Config()
		server.StartTLS()
		defer server.Close()
		asker := New(Options{Name: "b", ClusterID: anID, Credentials: credentials(trust.Origin, "b"), Log: slog.New(slog.DiscardHandler)}, http.NewServeMux())
		defer asker.Close()
		if _, _, err := asker.dial(t.Context(), "a", server.Listener.Addr().String(), snapshotPath, url.Values{}, time.Minute); !strings.Contains(fmt.Sprint(err), refusal) {
			t.Errorf("got %v, want %s", err, refusal)
		}
	}
}

func anID() clusterid.ID { return clusterid.New([16]byte{1}) }
