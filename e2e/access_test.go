package e2e

import (
	"bufio"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/url"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/network/link"
	"github.com/larkfeed/freshet/internal/network/port"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// holders returns a credentials folder for each role, and "" for nobody.
func (c cluster) holders() map[string]string {
	folders := map[string]string{
		"nobody": "", "origin": c.Credentials(trust.Origin, "origin-2"),
		"relay": c.Credentials(trust.Relay, "europe-relay-2"), "host": c.Credentials(trust.Host, "europe"),
	}
	for _, role := range trust.Clients {
		folders[string(role)] = c.Credentials(role)
	}
	return folders
}

func (c cluster) load(folder string) *trust.Credentials {
	credentials, err := trust.Load(folder)
	c.must(err)
	return credentials
}

// try opens a call and sends no request, so that even one that is allowed changes nothing.
func (c cluster) try(connection *grpc.ClientConn, method string) error {
	stream, err := connection.NewStream(c.ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err != nil {
		return err
	}
	c.must(stream.CloseSend())
	return stream.RecvMsg(&emptypb.Empty{})
}

func TestEachRoleMayMakeOnlyItsOwnCalls(t *testing.T) {
	c := start(t, smallest())
	origin, relay, host := c.Origins[0], c.Relays["europe"][0], c.Hosts[0]
	for role, folder := range c.holders() {
		connections := map[*local.Process]*grpc.ClientConn{}
		for _, node := range []*local.Process{origin, relay, host} {
			connections[node] = c.dialAs(node.Address, c.load(folder).DialOption())
		}
		for _, call := range []struct {
			node            *local.Process
			method, allowed string
		}{
			{origin, "v1.PublishService/OpenWriter", "trainer operator"},
			{origin, "v1.PublishService/Publish", "trainer operator"},
			{origin, "v1.PublishService/PublishToGroup", "trainer operator origin"},
			{origin, "v1.PublishService/PublishToNode", "trainer operator origin"},
			{origin, "v1.PublishService/Read", "trainer operator origin"},
			{origin, "v1.OperatorService/Status", "monitor operator"},
			{origin, "v1.OperatorService/Verify", "operator"},
			{origin, "v1.MembershipService/Resume", "operator"},
			{origin, "v1.MembershipService/Move", "operator"},
			{origin, "v1.MembershipService/Replace", "operator"},
			{origin, "v1.MembershipService/PlanOverride", "operator"},
			{origin, "v1.MembershipService/Override", "operator"},
			{origin, "v1.MembershipService/AcceptLoss", "operator"},
			{origin, "v1.MembershipService/Init", "operator"},
			{origin, "v1.TableService/List", "trainer operator"},
			{origin, "v1.ReleaseService/CreateRelease", "operator"},
			{origin, "v1.ReleaseService/CompleteRelease", "operator"},
			{origin, "v1.ReleaseService/PromoteRelease", "operator"},
			{origin, "v1.ReleaseService/RetireRelease", "operator"},
			{origin, "v1.RollbackService/PlanRollback", "trainer operator"},
			{origin, "v1.RollbackService/BeginRollback", "operator"},
			{origin, "v1.RollbackService/GetRollback", "monitor operator origin"},
			{origin, "v1.RollbackService/ResumeWriters", "operator"},
			{origin, "v1.RollbackService/ReadHistory", "trainer operator origin"},
			{origin, "v1.RollbackService/RollBackGroup", "origin"},
			{origin, "v1.WriterService/ReportMirror", "trainer operator"},
			{origin, "v1.BulkService/Reserve", "trainer operator origin"},
			{origin, "v1.ReleaseService/RecordLoad", "trainer operator origin"},
			{origin, "v1.ReleaseService/RecordProofs", "trainer operator"},
			{origin, "v1.ReleaseService/ListReceipts", "trainer operator origin"},
			{origin, "v1.ReleaseService/FindTerm", "origin"},
			{origin, "v1.ReleaseService/RecordRescue", "origin"},
			{origin, "v1.TableService/ListTables", "trainer operator"},
			{origin, "v1.TableService/Drop", "operator"},
			{origin, "v1.TableService/Expire", "operator"},
			{origin, "report.v1.TimeService/ReadTime", "origin"},
			{origin, "report.v1.TrainingService/Training", "origin"},
			{origin, "v1.TableService/Rescue", "operator"},
			{origin, "v1.TableService/NoteComparison", "trainer operator"},
			{origin, "v1.TableService/PrepareImport", "trainer operator"},
			{origin, "v1.TableService/Reopen", "operator"},
			{origin, "v1.TableService/Explain", "monitor operator"},
			{origin, "report.v1.ReportService/Audit", "origin"},
			{host, "report.v1.AnnouncementService/Announce", "relay"},
			{host, "v1.LookupService/Lookup", "reader trainer operator"},
			{host, "v1.LookupService/LookupMany", "reader trainer operator"},
			{host, "v1.LookupService/Scan", "reader trainer operator"},
			{relay, "v1.DirectoryService/Describe", "origin relay host trainer reader monitor operator"},
		} {
			refusal := codes.PermissionDenied
			if role == "nobody" {
				refusal = codes.Unauthenticated
			}
			err := c.try(connections[call.node], "/freshet."+call.method)
			got := status.Code(err)
			if admitted := err == io.EOF || got == codes.Internal || got == codes.Unknown; admitted != strings.Contains(call.allowed, role) || !admitted && got != refusal {
				t.Errorf("%s calls %s, which is for %s: %v", role, call.method, call.allowed, err)
			}
		}
		for path, allowed := range map[string]string{
			"/livez": role, "/readyz": role, "/metrics": "monitor operator", "/debug/pprof/goroutine": "operator",
		} {
			for node := range connections {
				want := map[bool]int{true: http.StatusOK, false: http.StatusForbidden}[strings.Contains(allowed, role)]
				if code, body := c.get(folder, node.Address, path); code != want {
					t.Errorf("%s gets %s of %s: %d %.200s", role, path, node.Name, code, body)
				}
			}
		}
	}
	if c.metric(host, "freshet_refused_calls_total") == 0 {
		t.Error("no refusal was counted")
	}
}

// A client that waited instead would end with the test's timeout, and the context's error.
func TestAClientWithTheWrongCredentialsIsToldWithoutWaiting(t *testing.T) {
	c := start(t, smallest())
	other := t.TempDir()
	c.must(exec.Command(binary, "certs", "--config", c.ConfigPath, "--out", other).Run())
	for folder, want := range map[string]string{
		c.Credentials(trust.Reader):     "the certificate for e2e/reader may not call",
		c.Credentials(trust.Monitor):    "the certificate for e2e/monitor may not call",
		"":                              "this node uses TLS",
		filepath.Join(other, "trainer"): "from the same `freshet certs` folder",
	} {
		as, err := client.TLS(folder)
		c.must(err)
		if _, err := client.NewPublisher(c.ctx, local.Addresses(c.Origins), "thief", as); c.ctx.Err() != nil || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q opened a writer: got %v, want %q", folder, err, want)
		}
	}
}

// secure makes a handshake as a holder of credentials, whatever it then claims to be.
func (c cluster) secure(node *local.Process, folder string, opening []byte) net.Conn {
	connection, err := net.Dial("tcp", node.Address)
	c.must(err)
	c.t.Cleanup(func() { connection.Close() })
	deadline, _ := c.ctx.Deadline()
	c.must(connection.SetDeadline(deadline))
	_, err = connection.Write(opening)
	c.must(err)
	settings := c.load(folder).Config()
	settings.ServerName = trust.AnyNode
	return tls.Client(connection, settings)
}

func (c cluster) fingerprint() string {
	settings, err := config.Load(c.ConfigPath)
	c.must(err)
	return settings.Fingerprint()
}

func TestOnlyAnOriginNodeSpeaksRaftAndOnlyAsItself(t *testing.T) {
	c := start(t, smallest())
	for role, folder := range c.holders() {
		for _, identity := range []string{"origin-2", "origin-3"} {
			if role == "nobody" {
				continue
			}
			query := url.Values{"cluster": {c.fingerprint()}, "from": {identity}, "to": {"origin-1"}, "group": {"0"}}
			for _, path := range []string{"/raft/messages", "/raft/snapshot"} {
				connection := c.secure(c.Origins[0], folder, nil)
				fmt.Fprintf(connection, "GET %s?%s HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: freshet-raft/11\r\nFreshet-Cluster-Id: %s\r\n\r\n",
					path, query.Encode(), c.id())
				response, err := http.ReadResponse(bufio.NewReader(connection), nil)
				c.must(err)
				if genuine := role == "origin" && identity == "origin-2"; genuine == (response.StatusCode == http.StatusForbidden) {
					t.Errorf("%s asks for %s as %s: %s", role, path, identity, response.Status)
				}
			}
		}
	}
	if code, body := c.get("", c.Origins[0].Address, "/raft/messages"); code != http.StatusForbidden || !strings.Contains(body, "needs a certificate") {
		t.Errorf("Raft in the clear: %d %s", code, body)
	}
}

// hello returns what opens a feed connection: a StartTLS hello, and then under TLS the same without it.
func (c cluster) hello(identity replica.Identity, startTLS bool) []byte {
	identity.Cluster = c.fingerprint()
	body, err := json.Marshal(map[string]any{
		"Protocol": link.Protocol, "Shape": partition.Shape{Partitions: 6, Groups: 3}, "Cluster": clusterid.Affiliation{ID: c.id()},
		"Node": identity, "Knock": startTLS,
	})
	c.must(err)
	return append([]byte{port.FeedByte, byte(len(body) >> 8), byte(len(body))}, body...)
}

// feeds reports whether a node opens a feed connection with a holder of credentials who gives an identity.
func (c cluster) feeds(node *local.Process, folder string, identity replica.Identity) bool {
	connection := c.secure(node, folder, c.hello(identity, true))
	connection.Write(c.hello(identity, false)) // the node may hang up first
	var head [3]byte
	if _, err := io.ReadFull(connection, head[:]); err != nil {
		return false
	}
	_, err := io.CopyN(io.Discard, connection, int64(head[1])<<8+int64(head[2])+1) // its hello, and the start of a frame
	return err == nil
}

func TestFeedsAreOnlyBetweenTheRightNodes(t *testing.T) {
	plan := smallest()
	plan.Regions = []string{"asia", "europe"}
	c := start(t, plan)
	origin, relay, host := c.Origins[0], c.Relays["europe"][0], c.Hosts[1]
	var (
		asOrigin       = replica.Identity{Role: replica.Origin, Site: local.OriginSite, Name: "origin-2"}
		asRelay        = replica.Identity{Role: replica.Relay, Site: "europe", Name: "europe-relay-2"}
		asForeignRelay = replica.Identity{Role: replica.Relay, Site: "asia", Name: "asia-relay-1"}
		asHost         = replica.Identity{Role: replica.Host, Site: "europe", Name: "any"}
		asForeignHost  = replica.Identity{Role: replica.Host, Site: "asia", Name: "any"}
	)
	own := c.holders()
	foreignRelay, foreignHost := c.Credentials(trust.Relay, "asia-relay-1"), c.Credentials(trust.Host, "asia")
	var trying sync.WaitGroup
	for name, test := range map[string]struct {
		node     *local.Process
		folder   string
		identity replica.Identity
		fed      bool
	}{
		"a relay at the origin":               {origin, own["relay"], asRelay, true},
		"a host at its relay":                 {relay, own["host"], asHost, true},
		"a relay at its region's host":        {host, own["relay"], asRelay, true},
		"a relay as an origin node":           {relay, foreignRelay, asOrigin, false},
		"a relay as one of another region":    {origin, foreignRelay, asRelay, false},
		"a relay as its sibling":              {origin, c.Credentials(trust.Relay, relay.Name), asRelay, false},
		"a relay at another region's host":    {host, foreignRelay, asForeignRelay, false},
		"a host at the origin":                {origin, own["host"], asHost, false},
		"a host as a relay, at the origin":    {origin, own["host"], asRelay, false},
		"a host as a relay, at a host":        {host, own["host"], asRelay, false},
		"a host at a host":                    {host, own["host"], asHost, false},
		"a host at another region's relay":    {relay, foreignHost, asForeignHost, false},
		"a host as one of the relay's region": {relay, foreignHost, asHost, false},
		"a reader as a host":                  {relay, own["reader"], asHost, false},
		"an operator as a relay":              {origin, own["operator"], asRelay, false},
		"an origin node at an origin node":    {origin, own["origin"], asOrigin, false},
	} {
		trying.Go(func() { // side by side, since a refusal takes some seconds to end
			if fed := c.feeds(test.node, test.folder, test.identity); fed != test.fed {
				t.Errorf("%s: connected is %v", name, fed)
			}
		})
	}
	trying.Wait()
}

func TestRenewedCertificatesAreTakenUpWithoutARestart(t *testing.T) {
	c := start(t, smallest())
	trainer := newTrainer(c.publisher("trainer"))
	for _, days := range []int{3, 400} {
		c.must(c.Certify("--renew", "--days", fmt.Sprint(days)))
		for _, node := range c.Processes() {
			c.await(func() error {
				end := time.Unix(int64(c.metric(node, `freshet_certificate_expiry_timestamp_seconds{certificate="node"}`)), 0)
				if left := time.Until(end).Hours() / 24; math.Round(left) != float64(days) {
					return fmt.Errorf("%s has %.1f days left, not %d", node.Name, left, days)
				}
				return nil
			})
		}
		c.await(func() error {
			warnings := c.status().Warnings
			if slices.ContainsFunc(warnings, func(w *freshetv1.Warning) bool { return strings.Contains(w.String(), "renew it") }) != (days == 3) {
				return fmt.Errorf("with %d days left, the warnings are %v", days, warnings)
			}
			return nil
		})
	}
	c.Relays["europe"][0].Kill() // so that every kind of connection is made afresh
	c.Origins[0].Kill()
	c.must(errors.Join(c.Relays["europe"][0].Start(), c.Origins[0].Start()))
	c.must(trainer.step(c.ctx))
	c.awaitEqual(trainer)
}

func TestCommandsUnderTLS(t *testing.T) {
	c := start(t, smallest())
	transcripts(t, "secured-*.txtar", "CONFIG="+c.ConfigPath, "CERTS="+c.Credentials(""),
		"ORIGIN="+c.Origins[0].Address, "RELAY="+c.Relays["europe"][0].Address, "HOST="+c.Hosts[0].Address)
}
