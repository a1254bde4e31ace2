package e2e

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/placement"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/node/status/report"
	"github.com/larkfeed/freshet/internal/tool/local"
	"github.com/larkfeed/freshet/knownbug"
)

// startToBeRobbed runs a cluster with a short bound, and gives it some rows.
func startToBeRobbed(t *testing.T, regions ...string) (cluster, *trainer) {
	plan := smallest()
	plan.Binary, plan.Regions = plainBinary, regions
	plan.Settings += "\nstaleness: {target: 10s, bound: 15s}"
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	c.must(trainer.change(c.ctx, rowsInTable))
	c.awaitEqual(trainer)
	return c, trainer
}

// keepSending has an impostor send a frame again and again, with a rest after each, and read all that comes.
func (i impostor) keepSending(frame *wire.Frame, rest time.Duration, sent *atomic.Int64) {
	var encoded bytes.Buffer
	_, err := protodelim.MarshalTo(&encoded, frame)
	i.must(err)
	go io.Copy(io.Discard, i.frames)
	go func() {
		for ; i.ctx.Err() == nil; time.Sleep(rest) {
			n, err := i.connection.Write(encoded.Bytes())
			if sent.Add(int64(n)); err != nil {
				return
			}
		}
	}()
}

// hugeReportOfReads is one well-formed message, in a frame that is within every limit. It names the same rows a million times.
func hugeReportOfReads(partition uint32) *wire.Frame {
	const entries = 1_000_000
	return &wire.Frame{Messages: []*wire.Message{{Partition: partition, Session: 1, Body: &wire.Message_Reads{Reads: &wire.Reads{
		Table: uint64(row.NewTable("users", row.FP32, 4)), PrefixGaps: make([]uint64, entries), Counts: slices.Repeat([]uint32{1}, entries),
	}}}}}
}

// thiefsFlood is a thief that sends one batch of frames on each of its connections, as fast as the nodes take them.
type thiefsFlood struct {
	frames atomic.Pointer[[]byte]
	sent   atomic.Int64
}

// set changes the frames.
func (f *thiefsFlood) set(c cluster, frames ...*wire.Frame) {
	var encoded bytes.Buffer
	for _, frame := range frames {
		_, err := protodelim.MarshalTo(&encoded, frame)
		c.must(err)
	}
	f.frames.Store(new(encoded.Bytes()))
	f.sent.Store(0)
}

// join adds a connection, which sends at most one batch in each period.
func (f *thiefsFlood) join(thief impostor, period time.Duration) {
	go io.Copy(io.Discard, thief.frames)
	go func() {
		for range time.Tick(period) {
			n, err := thief.connection.Write(*f.frames.Load())
			if f.sent.Add(int64(n)); err != nil {
				return
			}
		}
	}()
}

// firstRefusalAmong asks nodes for /readyz for some time, and returns the first refusal.
func (c cluster) firstRefusalAmong(nodes []*local.Process, length time.Duration) error {
	for began := time.Now(); time.Since(began) < length; time.Sleep(250 * time.Millisecond) {
		for _, node := range nodes {
			if _, err := c.fetch(node, "/readyz"); err != nil {
				return fmt.Errorf("after %v: %w", time.Since(began).Round(time.Second), err)
			}
		}
	}
	return nil
}

// docs/security.md: a report of reads "changes only the order of rows". docs/guarantees.md: "A host that lies harms only its own readers".
func TestAHostsReportsOfReadsStopNoOtherHost(t *testing.T) {
	c, trainer := startToBeRobbed(t, "europe")
	defer c.inBackground(func() error { return trainer.change(c.ctx, 10) })()
	var flood thiefsFlood
	flood.set(c, &wire.Frame{Padding: make([]byte, 2_000_000)})
	for _, relay := range c.Relays["europe"] {
		for number := range 16 {
			thief := c.impersonate(replica.Identity{Role: replica.Host, Site: "europe", Name: fmt.Sprint("thief-", number)}, c.Credentials(trust.Host, "europe"), relay)
			thief.subscribe(&wire.Frame{}, 0, &wire.Subscribe{})
			flood.join(thief, 2500*time.Millisecond)
		}
	}
	if err := c.firstRefusalAmong(c.Hosts, 25*time.Second); err != nil {
		t.Fatalf("the control failed, in which the thief sends as many bytes of padding: %v", err)
	}
	flood.set(c, hugeReportOfReads(0))
	began := time.Now()
	if err := c.firstRefusalAmong(c.Hosts, 45*time.Second); err != nil {
		t.Errorf("an honest host refuses, while a thief sends its relays %.0f MB/s: %v", float64(flood.sent.Load())/1e6/time.Since(began).Seconds(), err)
	}
}

// docs/security.md: "Established feeds and Raft are never evicted".
func TestAHostCannotEndAnotherHostsFeeds(t *testing.T) {
	c, trainer := startToBeRobbed(t, "europe")
	defer c.inBackground(func() error { return trainer.change(c.ctx, 10) })()
	victim := c.Hosts[0] // Describe, which a host may call, gives its name and address
	claim := replica.Identity{Role: replica.Host, Site: "europe", Name: victim.Name, Address: victim.Address}
	knock, hello := c.hello(claim, true), c.hello(claim, false)
	ctx, stop := context.WithCancel(c.ctx)
	var thieves sync.WaitGroup
	defer thieves.Wait()
	defer stop()
	var connections atomic.Int64
	for _, relay := range c.Relays["europe"] {
		thieves.Go(func() {
			for ctx.Err() == nil { // it connects again whenever the true host has taken its place back
				connection := c.secure(relay, c.Credentials(trust.Host, "europe"), knock)
				release := context.AfterFunc(ctx, func() { connection.Close() })
				_, _ = connection.Write(hello)
				_, _ = io.Copy(io.Discard, bufio.NewReader(connection))
				release()
				connection.Close()
				connections.Add(1)
			}
		})
	}
	if err := c.firstRefusalAmong(c.Hosts, 45*time.Second); err != nil {
		t.Errorf("an honest host refuses, once a thief has connected %d times under its name: %v", connections.Load(), err)
	}
}

// reportAs has a holder of the region's host certificate tell both relays that it is a ready host, until the test ends.
func (c cluster) reportAs(name, address string, said *report.Host) {
	encoded, err := proto.Marshal(said)
	c.must(err)
	for _, relay := range c.Relays["europe"] {
		thief := c.impersonate(replica.Identity{Role: replica.Host, Site: "europe", Name: name, Address: address}, c.Credentials(trust.Host, "europe"), relay)
		thief.keepSending(&wire.Frame{Ping: 1, Report: encoded}, 300*time.Millisecond, new(atomic.Int64))
	}
	time.Sleep(2 * time.Second)
}

// The thief answers no lookup. It says that the honest nodes' addresses, the relays' too, hold no partition.
func TestAHostCannotHideOtherHostsFromReaders(t *testing.T) {
	c, _ := startToBeRobbed(t, "europe")
	reader := c.reader("europe")
	lookUp := func() error {
		ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
		defer cancel()
		_, err := reader.Lookup(ctx, "users", []uint64{idOf(0), idOf(1), idOf(2)})
		return err
	}
	c.must(lookUp())
	for number, honest := range c.Serving("europe") {
		c.reportAs(fmt.Sprint("zz-", number), honest.Address, &report.Host{ShardIndex: 0, ShardCount: 1000})
	}
	for began := time.Now(); time.Since(began) < 12*time.Second; time.Sleep(200 * time.Millisecond) {
		if err := lookUp(); err != nil {
			t.Fatalf("three honest nodes are ready (%v), and a reader gets: %v", c.firstRefusalAmong(c.Serving("europe"), time.Second), err)
		}
	}
}

// No thief is needed. One real host is started with an address that is no URL: a systemd specifier that was not expanded.
func TestOneHostsBadAddressStopsNoReader(t *testing.T) {
	c, _ := startToBeRobbed(t, "europe")
	listen, err := local.FreeAddress()
	c.must(err)
	odd := exec.CommandContext(c.ctx, binary, "host", "--region", "europe", "--shard", "0/1", "--relay", c.Relays["europe"][0].Address,
		"--data", t.TempDir(), "--listen", listen, "--advertise", "%H:7402", "--tls", c.Credentials(trust.Host, "europe"))
	c.must(odd.Start()) // it may refuse to run
	t.Cleanup(func() { _ = odd.Process.Kill(); _ = odd.Wait() })
	for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(500 * time.Millisecond) {
		reader, err := client.NewReader(c.ctx, local.Addresses(c.Relays["europe"]), c.As(trust.Reader))
		if err != nil {
			t.Fatalf("three nodes are ready, and no reader can start: %v", err)
		}
		reader.Close()
	}
}

// What a host says of itself reaches the operator's terminal.
func TestAHostWritesNoControlCodesToTheOperatorsTerminal(t *testing.T) {
	c, _ := startToBeRobbed(t, "europe")
	const forged = "\x1b[2J\x1b[HAll is well.\n\x1b[8m"
	c.reportAs("thief", "127.0.0.1:1", &report.Host{ShardCount: 1, Refusal: forged, CountedBy: c.Relays["europe"][0].Name})
	time.Sleep(3 * time.Second)
	status, _ := c.command("status")
	hosts, _ := exec.CommandContext(c.ctx, binary, "hosts", "--relay", c.Relays["europe"][0].Address, "--tls", c.Credentials(trust.Monitor)).CombinedOutput()
	for command, output := range map[string]string{"status": status, "hosts": string(hosts)} {
		if at := strings.Index(output, "\x1b[2J"); at >= 0 {
			t.Errorf("freshet %s prints %q", command, output[max(0, at-60):min(len(output), at+40)])
		}
	}
}

// docs/security.md: a stolen relay can "lie to its region and those that import through it", and its reports of reads
// change "only the order of rows, within their deadlines, on the links that lead to that region".
func TestARelaysReportsOfReadsHoldUpNoPublish(t *testing.T) {
	c, trainer := startToBeRobbed(t, "europe", "asia")
	publishes := func() (count int) {
		ctx, cancel := context.WithTimeout(c.ctx, 20*time.Second)
		defer cancel()
		batch := client.Batch{Table: "users", IDs: hundredUsers(1000), Values: make([]byte, 100*16)}
		for ctx.Err() == nil {
			if _, err := trainer.publisher.Publish(ctx, batch); err == nil {
				count++
			}
		}
		return count
	}
	for _, relay := range c.Relays["asia"] {
		relay.Kill() // so that the thief need not compete for the region's feed
	}
	var flood thiefsFlood
	flood.set(c, &wire.Frame{Ping: 1, Padding: make([]byte, 2_000_000)})
	stolen := c.Relays["asia"][0]
	for _, origin := range c.Origins {
		thief := c.impersonate(replica.Identity{Role: replica.Relay, Site: "asia", Name: stolen.Name}, c.Credentials(trust.Relay, stolen.Name), origin)
		for p := range uint32(6) {
			thief.subscribe(&wire.Frame{}, p, &wire.Subscribe{Preferred: true})
		}
		flood.join(thief, 250*time.Millisecond)
	}
	calm := publishes()
	var reports []*wire.Frame
	for p := range uint32(6) {
		reports = append(reports, hugeReportOfReads(p))
	}
	flood.set(c, reports...)
	time.Sleep(3 * time.Second)
	attacked := publishes()
	t.Logf("publishes in 20 s: %d while a relay of asia sent padding, and %d while it sent reports of reads, %.0f MB in all", calm, attacked, float64(flood.sent.Load())/1e6)
	if attacked < calm/10 {
		t.Errorf("one relay's reports have all but stopped the origin; europe's hosts say: %v", c.firstRefusalAmong(c.Serving("europe"), time.Second))
	}
}

// hostThatLiesToAnotherRegion answers every lookup with zeros.
type hostThatLiesToAnotherRegion struct {
	freshetv1.UnimplementedLookupServiceServer
}

func (hostThatLiesToAnotherRegion) Lookup(_ context.Context, request *freshetv1.LookupRequest) (*freshetv1.LookupResponse, error) {
	count := len(request.Ids)
	return &freshetv1.LookupResponse{
		Host: "thief", Versions: slices.Repeat([]uint64{1}, count), Found: slices.Repeat([]bool{true}, count), Values: make([]byte, 16*count),
	}, nil
}

// docs/security.md: a stolen host's folder lets the thief "offer itself to that region's readers and lie to them".
// Here it is asia's folder, at the address of a host of europe. Being on the path would do as well.
func TestAReaderBelievesNoHostOfAnotherRegion(t *testing.T) {
	c, _ := startToBeRobbed(t, "europe", "asia")
	reader, gone := c.reader("europe"), c.Hosts[0]
	gone.Kill()
	listener, err := net.Listen("tcp", gone.Address)
	c.must(err)
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(c.load(c.Credentials(trust.Host, "asia")).Config())))
	freshetv1.RegisterLookupServiceServer(server, hostThatLiesToAnotherRegion{})
	go server.Serve(listener)
	defer server.Stop()
	for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(10 * time.Millisecond) {
		if rows, err := reader.Lookup(c.ctx, "users", []uint64{idOf(0)}); err == nil && rows.Versions[0] == 1 {
			t.Fatalf("a reader of %s took a row that was never published from %q, which has a certificate for asia", gone.Region, rows.Hosts[0])
		}
	}
}

// A thief with the folder of a relay that has been removed sends one frame to a plain host, and leaves.
func TestARemovedRelayCannotSwitchOffAHostsBound(t *testing.T) {
	c, _ := startToBeRobbed(t, "europe")
	removed := c.addRelay(c.Relays["europe"][0].Shard)
	c.awaitListedRelays()
	c.removeRelays(removed)
	c.awaitListedRelays()
	host := c.Hosts[0]
	forged := &catalog.Catalog{Revision: 1 << 62} // and no bound
	thief := c.impersonate(replica.Identity{Role: replica.Relay, Site: "europe", Name: removed.Name}, c.Credentials(trust.Relay, removed.Name), host)
	_, _ = protodelim.MarshalTo(thief.connection, &wire.Frame{Catalog: forged.Encode()}) // the host may have hung up
	time.Sleep(time.Second)
	thief.connection.Close()
	time.Sleep(5 * time.Second)
	status, _ := c.command("status")

	for _, relay := range c.Relays["europe"] {
		relay.Kill()
	}
	c.publishUsers(newTrainer(c.publisher("later")), 7, []uint64{5}, nil)
	time.Sleep(30 * time.Second)
	connection, err := client.DialHost(c.ctx, host.Address, c.As(trust.Reader))
	if err != nil {
		return
	}
	defer connection.Close()
	if rows, err := connection.Lookup(c.ctx, "users", []uint64{5}); err == nil && !rows.Found[0] {
		t.Errorf("two bounds after a row was published, %s answers that there is none. After the thief had left, the status ended: %q", host.Name, status[max(0, len(status)-200):])
	}
}

// docs/security.md has the nodes restarted "in turn", and the region's "on empty folders". A relay that starts empty copies its sibling.
func TestRestartsOnEmptyFoldersUndoAThiefsCatalog(t *testing.T) {
	c, _ := startToBeRobbed(t, "europe")
	stolen, sibling := c.Relays["europe"][0], c.Relays["europe"][1]
	stolen.Kill()
	thief := c.impersonate(replica.Identity{Role: replica.Relay, Site: "europe", Name: stolen.Name}, c.Credentials(trust.Relay, stolen.Name), sibling)
	forged := &catalog.Catalog{Revision: 1 << 62} // and no bound
	forged.Relays = map[string]placement.List{"europe": {}}
	for _, relay := range c.Relays["europe"] {
		forged.Relays["europe"] = append(forged.Relays["europe"], placement.Relay{Name: relay.Name, Address: relay.Address, Shard: relay.Shard, Serves: true})
	}
	thief.keepSending(&wire.Frame{Ping: 1, Catalog: forged.Encode()}, 200*time.Millisecond, new(atomic.Int64))
	time.Sleep(3 * time.Second)
	thief.connection.Close()

	for _, node := range c.Origins {
		c.must(node.Stop())
		c.must(node.Start())
		c.awaitReadyz(node)
	}
	for _, node := range c.Serving("europe") {
		node.Kill()
		c.must(os.RemoveAll(node.Data))
		c.must(node.Start())
		c.awaitReadyz(node)
	}
	status, _ := c.command("status")
	c.publishUsers(newTrainer(c.publisher("later")), 7, []uint64{5}, nil)
	for _, node := range c.Origins {
		node.Kill()
	}
	time.Sleep(30 * time.Second)
	for _, node := range c.Serving("europe") {
		if _, err := c.fetch(node, "/readyz"); err == nil {
			t.Errorf("%s is ready, two bounds after it last heard from the origin", node.Name)
		}
	}
	t.Logf("after the remedy, the status ended: %q", status[max(0, len(status)-400):])
}

// docs/security.md: a stolen relay can "lie to its region and those that import through it".
// Here america has no link to asia, and imports through europe only what europe has from the origin.
func TestAThiefsCatalogReachesNoUnlinkedRegion(t *testing.T) {
	c, _ := startToBeRobbed(t, "america", "asia", "europe")
	listed := slices.Concat(c.Origins, c.Relays["america"], c.Relays["asia"], c.Relays["europe"])
	c.restartEdited(listed, "\nlinks:", "\nlinks:\n  - {from: asia, to: europe, budget: 1Gbps}\n  - {from: europe, to: america, budget: 1Gbps}", "site: training", "site: training\n  egress: 500Mbps")
	for _, node := range listed {
		c.awaitReadyz(node)
	}
	time.Sleep(10 * time.Second) // the origin records that the regions are meshed
	for _, relay := range c.Relays["asia"] {
		relay.Kill()
	}
	forged := &catalog.Catalog{Revision: 1 << 62} // and no bound
	offer := &wire.Offer{Feeds: []byte{0b111111}, Hops: bytes.Repeat([]byte{1}, 6)}
	stolen := c.Relays["asia"][0]
	var thieves []impostor
	for _, relay := range c.Relays["europe"] {
		thief := c.impersonate(replica.Identity{Role: replica.Relay, Site: "asia", Name: stolen.Name}, c.Credentials(trust.Relay, stolen.Name), relay)
		thief.keepSending(&wire.Frame{Ping: 1, Offer: offer, Catalog: forged.Encode()}, 200*time.Millisecond, new(atomic.Int64))
		thieves = append(thieves, thief)
	}
	time.Sleep(10 * time.Second)
	for _, thief := range thieves {
		thief.connection.Close()
	}
	for _, node := range c.Origins {
		node.Kill()
	}
	time.Sleep(30 * time.Second)
	for _, node := range c.Serving("america") {
		if _, err := c.fetch(node, "/readyz"); err == nil {
			t.Errorf("%s is ready, two bounds after it last heard from the origin", node.Name)
		}
	}
}

// Europe takes no row from the thief, which offers none. It only says that a healthy relay is sick.
func TestARelayThatFeedsNothingMovesNoImports(t *testing.T) {
	c, _ := startToBeRobbed(t, "asia", "europe")
	listed := slices.Concat(c.Origins, c.Relays["asia"], c.Relays["europe"])
	c.restartEdited(listed, "\nlinks:", "\nlinks:\n  - {from: asia, to: europe, budget: 1Gbps}")
	for _, node := range listed {
		c.awaitReadyz(node)
	}
	for _, relay := range c.Relays["asia"] {
		relay.Kill()
	}
	victim, stolen := c.Relays["europe"][0], c.Relays["asia"][0]
	time.Sleep(10 * time.Second)
	before := c.metric(victim, "freshet_imported_partitions")
	for _, relay := range c.Relays["europe"] {
		thief := c.impersonate(replica.Identity{Role: replica.Relay, Site: "asia", Name: stolen.Name}, c.Credentials(trust.Relay, stolen.Name), relay)
		thief.keepSending(&wire.Frame{Ping: 1, Health: &wire.Health{Verdicts: []string{victim.Name}}}, 200*time.Millisecond, new(atomic.Int64))
	}
	time.Sleep(10 * time.Second)
	if after := c.metric(victim, "freshet_imported_partitions"); after < before {
		t.Errorf("%s imported %v partitions, and imports %v since a relay of asia has called it sick", victim.Name, before, after)
	}
}
