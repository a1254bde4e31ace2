package trust

import (
	"cmp"
	"crypto/tls"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

const year = 365 * 24 * time.Hour

var (
	relay  = Identity{Cluster: "ranking", Role: Relay, Site: "europe", Name: "europe-1"}
	reader = Identity{Cluster: "ranking", Role: Reader}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// issue runs the authority in root as `freshet certs` does, and returns the holder's folder.
func issue(root string, holder Identity) string {
	must(must(OpenAuthority(root, "ranking")).Issue(holder, year/3, year))
	return Folder(root, holder)
}

// install joins the named file of some folders into one of another, and waits until it is taken up.
func install(name, to string, from ...string) {
	var text []byte
	for _, folder := range from {
		text = append(text, must(os.ReadFile(filepath.Join(folder, name)))...)
	}
	must(0, os.WriteFile(filepath.Join(to, name), text, 0o600))
	time.Sleep(rereadEvery)
}

// call returns why a handshake fails, at either end.
func call(t *testing.T, from, to *Credentials) error {
	near, far := net.Pipe()
	must(0, cmp.Or(near.SetDeadline(time.Now().Add(time.Millisecond)), far.SetDeadline(time.Now().Add(time.Millisecond))))
	answered := make(chan error)
	go func() {
		_, err := Handshake(t.Context(), tls.Server(far, to.Config()))
		answered <- err
	}()
	config := from.Config()
	config.ServerName = AnyNode
	_, err := Handshake(t.Context(), tls.Client(near, config))
	return cmp.Or(err, <-answered)
}

func expect(t *testing.T, err error, want string) {
	t.Helper()
	if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want %q", err, want)
	}
}

func TestAClientCannotAnswerAndAnotherClusterCannotCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root := t.TempDir()
		node, client := must(Load(issue(root, relay))), must(Load(issue(root, reader)))
		expect(t, call(t, client, node), "")
		expect(t, call(t, node, client), "the certificate there is for ranking/reader")
		stranger := must(Load(issue(root, Identity{Cluster: "ads", Role: Host, Site: "europe"})))
		expect(t, call(t, stranger, node), `is for cluster "ranking"`)
		expect(t, call(t, node, stranger), `is for cluster "ads"`)
	})
}

func TestACertificateWarnsEndsAndIsRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root := t.TempDir()
		node, client := must(Load(issue(root, relay))), must(Load(issue(root, reader)))
		expect(t, node.Trouble(), "")
		time.Sleep(year - time.Hour)
		expect(t, node.Trouble(), "renew it")
		issue(root, relay)
		time.Sleep(2 * time.Hour)
		expect(t, node.Trouble(), "")
		expect(t, call(t, client, node), "check both clocks, or renew")
		_, err := Load(Folder(root, reader))
		expect(t, err, "run `freshet certs` again")
		issue(root, reader)
		time.Sleep(rereadEvery)
		expect(t, call(t, client, node), "")
	})
}

// These are the steps in docs/security.md. No file copied on the way may cut the two off.
func TestTheAuthorityIsReplacedWithoutABreak(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old, next := t.TempDir(), t.TempDir()
		node, client := must(Load(issue(old, relay))), must(Load(issue(old, reader)))
		thief := t.TempDir()
		must(0, os.CopyFS(thief, os.DirFS(client.folder)))
		for _, step := range []func(folder, successor string){
			func(folder, successor string) { install(authorityFile, folder, folder, successor) },
			func(folder, successor string) { install(keyFile, folder, successor) },
			func(folder, successor string) { install(certificateFile, folder, successor) },
			func(folder, successor string) { install(authorityFile, folder, successor) },
		} {
			for _, holder := range []*Credentials{node, client} {
				step(holder.folder, issue(next, holder.Identity))
				expect(t, call(t, client, node), "")
			}
		}
		install(authorityFile, thief, thief, node.folder)
		expect(t, call(t, must(Load(thief)), node), "certificate")
	})
}

func TestAnotherHoldersFilesAreNotTakenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root := t.TempDir()
		node, client := must(Load(issue(root, relay))), must(Load(issue(root, reader)))
		install(keyFile, node.folder, client.folder)
		install(certificateFile, node.folder, client.folder)
		expect(t, node.Trouble(), "is now for ranking/reader")
		expect(t, call(t, client, node), "")
	})
}

func FuzzIdentity(f *testing.F) {
	for _, seed := range []string{relay.uri().String(), "freshet:/a/host/b", "freshet:/a/operator/b", "freshet:/a/relay/b", "freshet:/a/relay/b/c/d", "other:/a/reader"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		uri, err := url.Parse(text)
		if err != nil {
			return
		}
		i, err := parseIdentity(uri)
		if err != nil {
			return
		}
		if uri.Scheme != scheme || "/"+i.String() != uri.Path || i.Covers(Relay, i.Site, "") == nil || i.Covers(Origin, i.Site, "") == nil {
			t.Errorf("%q was read as %+v", text, i)
		}
	})
}

func TestOnlyARelayPassesForAnotherRoleAndAnOldCertificateIsSignedAgain(t *testing.T) {
	root := t.TempDir()
	host := must(read(issue(root, Identity{Cluster: "ranking", Role: Host, Site: "europe"})))
	if host.own.Leaf.VerifyHostname(Relay.ServerName()) == nil {
		t.Error("a host passes for a relay")
	}
	folder, authority := issue(root, relay), must(OpenAuthority(root, "ranking"))
	old := must(read(folder)).own.Leaf
	old.DNSNames = []string{Relay.ServerName(), AnyNode}
	must(0, sign(filepath.Join(folder, certificateFile), old, authority.own.Leaf, old.PublicKey, authority.own.PrivateKey))
	if err := must(Load(folder)).AllowServing(); err == nil || !strings.Contains(err.Error(), "run `freshet certs` again") {
		t.Errorf("with a certificate from before relays served: %v", err)
	}
	if err := must(Load(issue(root, relay))).AllowServing(); err != nil {
		t.Error(err)
	}
}
