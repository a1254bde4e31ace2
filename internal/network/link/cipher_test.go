package link

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/network/trust"
)

// issue returns the folder of new credentials from the authority in root.
func issue(root string, holder trust.Identity) string {
	must(must(trust.OpenAuthority(root, "test")).Issue(holder, 0, time.Hour))
	return trust.Folder(root, holder)
}

// holding gives an end a certificate.
func holding(root string, role trust.Role, site, name string) func(*end) {
	return func(e *end) {
		e.Credentials = must(trust.Load(issue(root, trust.Identity{Cluster: "test", Role: role, Site: site, Name: name})))
	}
}

func TestRecordsAreChargedAndLimited(t *testing.T) {
	t.Parallel()
	began, root := time.Now(), t.TempDir()
	sender := start(t, "a", "us", anyPort, withBacklog, holding(root, trust.Relay, "us", "a"))
	receiver := start(t, "b", "eu", anyPort, holding(root, trust.Relay, "eu", "b"))
	receiver.SetPeers([]Remote{sender.remote})
	eventually(t, "frames both ways", func() bool { return receiver.received.Load() > 2e6 && sender.received.Load() > 0 })
	sender.stop()
	charged, allowed := sender.Usage()[0].Bytes, int64(time.Since(began).Seconds()*1e6)
	if received := receiver.received.Load(); charged <= received || charged > allowed {
		t.Errorf("%d bytes arrived and %d were charged, of %d allowed", received, charged, allowed)
	}
}

func TestAHandshakeWaitsForTheBudget(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	callee := start(t, "a", "us", anyPort, holding(root, trust.Relay, "us", "a"), func(e *end) { e.SetShare(Share{}) })
	caller := start(t, "b", "eu", anyPort, holding(root, trust.Relay, "eu", "b"))
	caller.SetPeers([]Remote{callee.remote})
	eventually(t, "a call", func() bool { return callee.Usage()[0].Bytes > 0 })
	time.Sleep(silence / 4)
	if sent := callee.Usage()[0].Bytes; sent > 1000 || callee.opened.Load() > 0 {
		t.Errorf("a node without a share sent %d bytes", sent)
	}
	callee.SetShare(Share{Senders: 1, Kept: 1})
	eventually(t, "a session", func() bool { return callee.opened.Load() > 0 })
}

// Each impostor says that it is the relay b of eu, and tries both ends of a connection.
func TestAnIdentityMustMatchItsCertificate(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	for name, c := range map[string]struct {
		impostor           func(*end)
		calling, answering string // what the honest end logs
	}{
		"name":      {holding(root, trust.Relay, "eu", "c"), "test/relay/eu/c is not one for relay", "test/relay/eu/c is not one for relay"},
		"site":      {holding(root, trust.Relay, "us", "b"), "it called as a node of", "test/relay/us/b is not one for relay"},
		"role":      {holding(root, trust.Host, "eu", ""), "test/host/eu is not one for relay", "test/host/eu is not one for relay"},
		"client":    {holding(root, trust.Operator, "", ""), "it called as a node of", "the certificate there is for test/operator"},
		"authority": {holding(t.TempDir(), trust.Relay, "eu", "b"), "refused a connection", "unknown authority"},
		"no TLS":    {func(*end) {}, "this node uses TLS and it does not", "does not use TLS"},
	} {
		for side, reason := range map[string]string{"calling": c.calling, "answering": c.answering} {
			honest, impostor := start(t, "a", "us", anyPort, holding(root, trust.Relay, "us", "a")), start(t, "b", "eu", anyPort, c.impostor)
			if side == "calling" {
				impostor.SetPeers([]Remote{honest.remote})
			} else {
				honest.SetPeers([]Remote{impostor.remote})
			}
			defer func() {
				eventually(t, name+", "+side+": "+reason, func() bool { return honest.logged(reason) })
				if honest.opened.Load() > 0 {
					t.Errorf("%s, %s: the connection reached a replica", name, side)
				}
			}()
		}
	}
}

func TestEveryFeedHasARelayAtOneEnd(t *testing.T) {
	for _, role := range []replica.Role{replica.Origin, replica.Host} {
		for _, other := range []replica.Role{replica.Origin, replica.Host} {
			if (hello{Node: replica.Identity{Role: role}}).admit(hello{Node: replica.Identity{Role: other}}) == nil {
				t.Errorf("%s admits %s", role, other)
			}
		}
	}
}
