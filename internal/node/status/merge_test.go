package status

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/serving"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/network/link"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

// enrolled is what each origin node says of its cluster.
var enrolled = &report.Enrolment{ClusterId: "0123456789abcdef0123456789abcdef"}

func testConfig(t testing.TB) *config.Config {
	cluster, err := config.Parse([]byte(`
cluster: test
partitions: 2
groups: 1
tables: [{name: items, format: fp16, dimension: 8}]
origin: {nodes: [{name: o1, address: "o:1"}, {name: o2, address: "o:2"}, {name: o3, address: "o:3"}]}
regions: [{name: eu, relays: [{name: r1, address: "r:1"}, {name: r2, address: "r:2"}]}]
links: [{from: origin, to: eu, budget: 10Mbps}]`))
	if err != nil {
		t.Fatal(err)
	}
	return cluster
}

// scene is what the nodes of a small cluster know. It starts out well.
type scene struct {
	origins []*report.ReportResponse
	relays  []string
	age     time.Duration
	hosts   map[string]*report.Host
}

func newScene(hosts int) *scene {
	s := &scene{relays: []string{"r1", "r2"}, age: 90 * time.Second, hosts: map[string]*report.Host{}}
	for i := range 3 {
		s.origins = append(s.origins, &report.ReportResponse{
			Enrolment: enrolled,
			Sender:    &report.Sender{Name: fmt.Sprint("o", i+1), Links: []*report.Link{{To: "eu", BudgetBitsPerSecond: 10e6, UsedBitsPerSecond: 3e6, BacklogRows: 500}}},
			Groups:    []*report.Group{{Leading: i == 1}},
		})
	}
	s.origins[1].Sender.Links[0].PartitionsFed = 2
	for i := range hosts {
		s.hosts[fmt.Sprint("h", i)] = &report.Host{ShardIndex: uint32(i % 2), ShardCount: 2, CountedBy: "r1", Audits: &report.Audits{}}
	}
	return s
}

// state is what a relay's replica would say.
func (s *scene) state() (state replica.Status) {
	for _, p := range partition.All(2) {
		state.Copies = append(state.Copies, replica.CopyStatus{ID: partition.BaseModel.Copy(p), Age: s.age, Rows: 1000})
	}
	for name, said := range s.hosts {
		encoded, _ := proto.Marshal(said)
		state.Peers = append(state.Peers, replica.PeerStatus{Identity: replica.Identity{Name: name, Role: replica.Host}, Report: encoded})
	}
	return state
}

func newTestRelay(name string) *Relay {
	return NewRelay(Node{Self: replica.Identity{Name: name}}, 2, nil)
}

func (s *scene) status(t *testing.T) *freshetv1.StatusResponse {
	for _, name := range s.relays {
		said := newTestRelay(name).observe(time.Hour, s.state())
		said.Sender = &report.Sender{Name: name}
		for _, origin := range s.origins {
			origin.Relays = append(origin.Relays, said)
		}
	}
	return merge(testConfig(t), s.origins)
}

func TestPrintARegionThatIsCatchingUp(t *testing.T) {
	s := newScene(4)
	s.age, s.origins = 13*time.Minute, s.origins[:2]
	s.hosts["h2"].Refusal = "partition 0 is catching up after a start"
	sender := s.origins[1].Sender.Links[0]
	sender.OverdueRows, sender.OverduePeak, sender.GainRowsPerSecond = 300, 1200, 4

	var got strings.Builder
	Print(&got, s.status(t))
	const want = `Cluster test: staleness target 10m, bound 15m

REGION  RELAYS UP  HOSTS READY  FRONTIER AGE  OUTLASTS A CUT OF  ROWS   BACKLOG  CATCH-UP
eu      2/2        3/4          13m           2m                 2,000  1,000    75%, about 1m15s to go

LINK          BUDGET                IN USE
origin -> eu  10Mbps (unconfirmed)  60%
eu -> origin  10Mbps (unconfirmed)  0%

ORIGIN NODE  ADDRESS  STATE  LEADS GROUPS
o1           o:1      up     -
o2           o:2      up     0
o3           o:3      down   -

VERSION       RUN BY
an older one  every origin node and relay that reports

CRITICAL eu: is 13m behind, and hosts could begin to refuse lookups in 2m. It is catching up, with about 1m15s to go
WARNING o3: does not answer at o:3: start it or check its network, for its groups cannot lose another member. If it has been replaced, remove it from origin.nodes
WARNING eu: 1 of 4 hosts not ready, such as h2: partition 0 is catching up after a start. ` + "`freshet hosts` lists them\n"
	if got.String() != want {
		t.Errorf("got:\n%s\nwant:\n%s", &got, want)
	}
}

func TestEachProblemHasItsOwnWarning(t *testing.T) {
	for want, change := range map[string]func(*scene){
		"":                              func(*scene) {},
		"target_missed":                 func(s *scene) { s.age = 601 * time.Second },
		"bound_near":                    func(s *scene) { s.age = 751 * time.Second },
		"bound_passed":                  func(s *scene) { s.age = 901 * time.Second },
		"age_unknown":                   func(s *scene) { s.age = replica.UnknownAge },
		"relay_silent":                  func(s *scene) { s.relays = s.relays[:1] },
		"region_silent":                 func(s *scene) { s.relays = nil },
		"no_leader origin_down":         func(s *scene) { s.origins = slices.Delete(s.origins, 1, 2) },
		"origin_unchecked":              func(s *scene) { s.origins[0].Groups[0].AbsentRelays = []string{"europe-1"} },
		"member_waiting":                func(s *scene) { s.origins[0].Groups[0].Waiting = "catching up" },
		"origin_closed":                 func(s *scene) { s.origins[0].Groups[0].Closed = true },
		"origin_rows_aside":             func(s *scene) { s.origins[0].Groups[0].Quarantined = []string{"in a folder"} },
		"budgets_differ":                func(s *scene) { s.origins[2].Sender.Links[0].BudgetBitsPerSecond = 20e6 },
		"node_trouble":                  func(s *scene) { s.hosts["h0"].Trouble = "the disk is full" },
		"rows_unserved hosts_not_ready": func(s *scene) { s.hosts["h1"].Refusal = "stale" },
	} {
		s := newScene(2)
		change(s)
		var codes []string
		for _, warning := range s.status(t).Warnings {
			codes = append(codes, warning.Code)
		}
		if got := strings.Join(codes, " "); got != want {
			t.Errorf("got warnings %q, want %q", got, want)
		}
	}
}

func TestANodeThatKeepsOnlyAFolderOfAGroupIsNotWaitedFor(t *testing.T) {
	s := newScene(2)
	s.origins[2].Groups[0] = &report.Group{Quarantined: []string{"in a folder"}, Seatless: true, Waiting: "it has no seat"}
	status := s.status(t)
	if len(status.Warnings) != 2 || status.Warnings[0].Code != "origin_rows_aside" || status.Warnings[1].Code != "few_voters" {
		t.Errorf("want warnings only of the folder and of the two voters, and got %v", status.Warnings)
	}
	if members := status.Groups[0].Members; len(members) != 2 {
		t.Errorf("the members are %v", members)
	}
}

func TestTheBudgetInForceIsTheHighestObeyed(t *testing.T) {
	s := newScene(2)
	s.origins[1].Sender.Links[0].BudgetBitsPerSecond = 20e6
	if got := s.status(t).Links[0].BudgetBitsPerSecond; got != 20e6 {
		t.Errorf("budget in force = %v", got)
	}
}

func TestARelaysReportDoesNotGrowWithItsHosts(t *testing.T) {
	size := func(hosts int) int {
		s := newScene(hosts)
		for _, host := range s.hosts {
			host.Refusal, host.Trouble = strings.Repeat("x", 1000), strings.Repeat("y", 1000)
		}
		return proto.Size(newTestRelay("r1").observe(time.Hour, s.state()))
	}
	if few, many := size(2), size(2000); many > few+4 || few > 3*maxText {
		t.Errorf("a report takes %d bytes for 2 hosts, and %d for 2,000", few, many)
	}
}

func TestHostsThatAreNotReadyAreCountedByCause(t *testing.T) {
	s := newScene(2000)
	refuse := func(name, relay string, refusal error) {
		host := s.hosts[name]
		host.CountedBy, host.Refusal, host.Cause = relay, textOf(refusal), causeOf(refusal)
	}
	refuse("h1", "r1", &serving.NotReady{Reason: serving.Restoring})
	refuse("h2", "r1", &serving.NotReady{Reason: serving.Stale, Age: time.Hour})
	refuse("h3", "r1", &serving.NotReady{Reason: serving.Stale, Age: time.Hour})
	refuse("h4", "r2", &serving.NotReady{Reason: serving.Stale, Age: replica.UnknownAge})
	want := []*freshetv1.UnreadyHosts{
		{Cause: freshetv1.UnreadyCause_UNREADY_CAUSE_STALE, Count: 3,
			Examples: []string{"h2: partition 0 may be 1h0m0s stale", "h4: partition 0 has no proof of freshness yet"}},
		{Cause: freshetv1.UnreadyCause_UNREADY_CAUSE_CATCHING_UP, Count: 1, Examples: []string{"h1: partition 0 is catching up after a start"}},
	}
	if got := s.status(t).Regions[0].Unready; !slices.EqualFunc(got, want, func(a, b *freshetv1.UnreadyHosts) bool { return proto.Equal(a, b) }) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAHostThatGoesIsMissedForAWhile(t *testing.T) {
	s, relay := newScene(2), newTestRelay("r1")
	relay.observe(0, s.state())
	delete(s.hosts, "h1")
	said := relay.observe(time.Minute, s.state())
	if said.Hosts.Ready != 1 || said.Hosts.Lost.Example != "h1" || !slices.Equal(said.Served, []bool{true, false}) {
		t.Errorf("after a minute: %v", said)
	}
	if said = relay.observe(rememberLost+time.Minute, s.state()); said.Hosts.Lost.Count != 0 {
		t.Errorf("much later: %v", said)
	}
}

func TestAHostThatRestartsIsCountedBeforeItHasChosenARelay(t *testing.T) {
	s, relay := newScene(2), newTestRelay("r1")
	relay.observe(0, s.state())
	s.hosts["h1"].CountedBy, s.hosts["h1"].Refusal = "", "loading its checkpoints"
	if said := relay.observe(time.Minute, s.state()); said.Hosts.Ready != 1 || notReady(said.Hosts).Count != 1 {
		t.Errorf("the hosts are %v", said.Hosts)
	}
}

func TestAGaugeFollowsACatchUp(t *testing.T) {
	var g linkTrend
	var part *report.Link
	for second := range 20 {
		feeds := []replica.FeedStatus{{Site: "eu", Receiver: "r1", OverdueRows: 1000 - 10*second}, {Site: "us", Receiver: "r9", OverdueRows: 7}}
		part = g.observe(time.Duration(second)*time.Second, link.Usage{Site: "eu", Bytes: int64(100 * second)}, feeds)
	}
	want := &report.Link{To: "eu", UsedBitsPerSecond: 800, OverdueRows: 810, OverduePeak: 1000, GainRowsPerSecond: 10, PartitionsFed: 1}
	if !proto.Equal(part, want) {
		t.Errorf("got %v, want %v", part, want)
	}
}

func TestNoEstimateLeavesOutRowsThatAreStillLacked(t *testing.T) {
	gaining := func(second int) replica.FeedStatus {
		return replica.FeedStatus{Site: "eu", Receiver: "r1", OverdueRows: 21 - second}
	}
	full := replica.FeedStatus{Site: "eu", Receiver: "r2", OverdueRows: 100000}
	for story, c := range map[string]struct {
		before, last replica.FeedStatus // the other partition's
		want         string
	}{
		"its session ends":  {full, replica.FeedStatus{Site: "eu"}, "1 of its 2 partitions are not being fed"},
		"it compares again": {full, replica.FeedStatus{Site: "eu", Receiver: "r2", Comparing: true}, "1 of its 2 partitions are not being fed"},
		"it is nearly done": {replica.FeedStatus{Site: "eu", Receiver: "r2", OverdueRows: 50}, replica.FeedStatus{Site: "eu", Receiver: "r2"}, "about 1.0s to go"},
	} {
		var g linkTrend
		for second := range 20 {
			g.observe(time.Duration(second)*time.Second, link.Usage{Site: "eu"}, []replica.FeedStatus{gaining(second), c.before})
		}
		s := newScene(2)
		s.age = time.Hour
		s.origins[1].Sender.Links[0] = g.observe(20*time.Second, link.Usage{Site: "eu"}, []replica.FeedStatus{gaining(20), c.last})
		if got := s.status(t).Warnings[0].Text; !strings.Contains(got, c.want) {
			t.Errorf("%s: the status says %q", story, got)
		}
	}
}

func TestRowsThatMoveToAnotherSenderAreNoGain(t *testing.T) {
	var g linkTrend
	stuck := replica.FeedStatus{Site: "eu", Receiver: "r1", OverdueRows: 1000}
	g.observe(0, link.Usage{Site: "eu"}, []replica.FeedStatus{stuck, stuck})
	if part := g.observe(time.Second, link.Usage{Site: "eu"}, []replica.FeedStatus{stuck}); part.GainRowsPerSecond != 0 {
		t.Errorf("the gain is %v rows a second", part.GainRowsPerSecond)
	}
}

func TestAnAuditIsDoneOnlyOnceEveryCopyHasHadIt(t *testing.T) {
	s, relay := newScene(2), newTestRelay("r1")
	s.hosts["h1"].Audits = &report.Audits{Age: 6000, RowsRepaired: 5}
	observe := func(now time.Duration, audits ...int) map[string]*report.Relay {
		state := s.state()
		state.Copies[0].Audits, state.Copies[1].Audits = audits[0], audits[1]
		return map[string]*report.Relay{"r1": relay.observe(now, state)}
	}
	before := observe(0, 3, 3)
	check := func(after map[string]*report.Relay, want bool) []*freshetv1.Audit {
		t.Helper()
		response, done := auditOutcome(testConfig(t), before, after, 10*time.Second)
		if done != want {
			t.Fatalf("done = %t with %v", done, after)
		}
		return response.Audits
	}
	s.hosts["h1"].Audits = &report.Audits{Age: 10, RowsRepaired: 7}
	check(observe(60*time.Second, 4, 3), false)
	audits := check(observe(61*time.Second, 4, 4), true)
	if !audits[0].Complete || audits[0].HostRowsMended != 2 || audits[1].Complete {
		t.Errorf("with r2 silent: %v", audits)
	}
	s.hosts["h0"].Audits.Age = unknownAge
	check(observe(62*time.Second, 4, 4), false)
}

// FuzzReports takes the same bytes as a host's report and as a relay's.
func FuzzReports(f *testing.F) {
	host, _ := proto.Marshal(newScene(1).hosts["h0"])
	said := newTestRelay("r1").observe(0, newScene(2).state())
	said.Sender = &report.Sender{Name: "r1", Links: []*report.Link{{To: "origin"}}}
	relay, _ := proto.Marshal(said)
	f.Add(host)
	f.Add(relay)
	cluster := testConfig(f)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		state := newScene(0).state()
		state.Peers = []replica.PeerStatus{{Identity: replica.Identity{Role: replica.Host}, Report: encoded}}
		newTestRelay("r1").observe(0, state)
		if said := (&report.Relay{}); proto.Unmarshal(encoded, said) == nil {
			reports := []*report.ReportResponse{{Enrolment: enrolled, Relays: []*report.Relay{said}}}
			Print(&strings.Builder{}, merge(cluster, reports))
			auditOutcome(cluster, nil, newestRelays(reports), time.Second)
		}
	})
}

func TestAGroupWithOnlyTwoCurrentCopiesIsShown(t *testing.T) {
	s := newScene(2)
	for _, node := range s.origins {
		if group := node.Groups[0]; group.Leading {
			group.Behind = []string{"origin-3"}
		}
	}
	warnings := s.status(t).Warnings
	if len(warnings) != 1 || warnings[0].Code != "member_behind" || !strings.Contains(warnings[0].Text, "only two current copies, since origin-3") {
		t.Errorf("got the warnings %v", warnings)
	}
}
