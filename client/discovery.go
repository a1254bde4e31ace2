package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/network/direct"
	"github.com/larkfeed/freshet/internal/network/trust"
)

// forgetAfter is how long a host that no relay lists remains a last resort.
// Hosts go on serving while their relays restart. One that has answered remains until ready hosts have taken its place,
// since it serves until the bound, though its relays may refuse its protocol or be cut off from it.
const forgetAfter = time.Minute

// refusalRest is how long a relay that has placed the reader in another site is left alone.
// Each try crosses a link, and no budget counts it.
const refusalRest = time.Minute

// hostsAsked is how many hosts a reader asks for the region's relays, each time that it doubts those that it knows.
// hintsOfAHost is how many of the relays that one names are tried. One is enough, for it lists the others.
const hostsAsked, hintsOfAHost = 2, 4

// hintRest is the least time between two rounds of that while some relay answers.
// hintTimeout is how long such a round may hold that relay's news back.
const hintRest, hintTimeout = 2 * time.Second, time.Second

// routes is one view of a region. It never changes once made.
type routes struct {
	tables []Table
	// imported has the full names of the tables to which an import has given rows.
	imported []string
	releases releases
	// holders lists each partition's hosts by address, so that the partitions
	// of one shard have equal lists, and one choice sends them to one host.
	holders [][]*server
	// refusing has, by model, the hosts that are ready only for others.
	refusing map[string]map[*server]bool
}

// server is a host as a Reader knows it.
type server struct {
	connection *grpc.ClientConn
	direct     *direct.Pool
	options    []grpc.DialOption
	region     string                    // of the relay that first listed it
	ready      atomic.Bool               // by a relay's latest word
	avoidUntil atomic.Pointer[time.Time] // set after it failed or stalled
	// answered says that it has given this reader rows, and isRelay that it is at a relay's address.
	answered, isRelay atomic.Bool
	// refusal is its latest, or nil.
	refusal atomic.Pointer[refusal]
	// givenUp is set while it is on trial.
	givenUp atomic.Pointer[givenUp]
	load    hostLoad

	// Only discovery touches these.
	// shards has all that the latest listings of its address gave. Any host can list another's address, so none may replace another.
	shards []span
	listed time.Time
}

// refusal says which partitions a host could answer for, when it refused others.
type refusal struct {
	at    time.Time
	ready []uint32
	// silent says that it was out of reach or stalled, which counts as refusing all until it answers.
	silent bool
}

func (s *server) close() {
	s.direct.Close()
	s.connection.Close()
}

func (s *server) isSilent() bool {
	last := s.refusal.Load()
	return last != nil && last.silent
}

func (s *server) noteSilence() { s.refusal.Store(&refusal{at: time.Now(), silent: true}) }

// proven reports whether it is more than a listing, which any host can make up.
func (s *server) proven() bool { return s.answered.Load() || s.isRelay.Load() }

// isNeeded reports whether it has answered, and holds a partition that is not served.
func (s *server) isNeeded(served []bool) bool {
	return s.answered.Load() && slices.ContainsFunc(s.shards, func(shard span) bool {
		return slices.Contains(served[min(int(shard.first), len(served)):min(int(shard.end), len(served))], false)
	})
}

// discovery learns a region's hosts from its relays. Apart from clusterID, it is not safe for concurrent use.
type discovery struct {
	options []grpc.DialOption
	// cluster is the id of the cluster that the reader stays with, or nil until a relay has told it one.
	// It is read by every lookup.
	cluster atomic.Pointer[string]
	// region is that of the first relays that answered. A node of any other is not believed.
	region string
	// last is what a relay said in the last refresh that succeeded.
	last *freshetv1.DescribeResponse
	// releases is the newest word so far.
	releases releases
	// given is the addresses of the relays that the caller named. Unlike the others, they are forgotten only if they are of another site.
	given   []string
	relays  map[string]*grpc.ClientConn // by address
	servers map[string]*server          // by address
	// refused is when each relay placed the reader in another site, unless it has answered since.
	refused map[string]time.Time
	// failed says that the last refresh did.
	failed bool
	// lacking counts the refreshes in a row whose routes suggest relays that the reader does not know. One may be a blip.
	lacking int
	// hints is the addresses among relays that only a host has named, and hinted is when hosts were last asked.
	hints  []string
	hinted time.Time
	// refreshed is when relays last answered, and resumed when they first did after a long gap.
	refreshed, resumed time.Time
}

func (d *discovery) addRelay(address string) error {
	if d.relays[address] != nil {
		return nil
	}
	connection, err := dial(trust.Relay, address, d.options)
	if err == nil {
		d.relays[address] = connection
	}
	return err
}

// refresh asks every relay for the hosts that it feeds, so that it depends on no one of them.
// If all that it knew may have been replaced, it first asks hosts where the relays are.
func (d *discovery) refresh(ctx context.Context) (*routes, error) {
	switch {
	case d.isRefusedByAll():
	case d.failed:
		d.takeHints(ctx, describeTimeout)
	case d.lacking > 1 && time.Since(d.hinted) >= hintRest:
		d.takeHints(ctx, hintTimeout)
	}
	view, err := d.refreshFromRelays(ctx)
	if d.failed = err != nil; !d.failed && d.mayLackRelays(view) {
		d.lacking++
	} else {
		d.lacking = 0
	}
	return view, err
}

// mayLackRelays looks for the signs of relays that were replaced behind a cut, and still answer with their old list:
// a host has left them, or a partition has no host that serves. Any host can claim to be ready, so one that has failed does not count.
func (d *discovery) mayLackRelays(view *routes) bool {
	serves := func(host *server) bool { return host.ready.Load() && host.avoidUntil.Load() == nil }
	_, left := d.plainHosts()
	return len(left) > 0 || slices.ContainsFunc(view.holders, func(hosts []*server) bool { return !slices.ContainsFunc(hosts, serves) })
}

// plainHosts returns those that the last relays to answer listed, and those that they did not.
func (d *discovery) plainHosts() (listed, left []*server) {
	for _, server := range d.servers {
		switch {
		case server.isRelay.Load():
		case server.listed.Equal(d.refreshed):
			listed = append(listed, server)
		default:
			left = append(left, server)
		}
	}
	return listed, left
}

// isRefusedByAll reports whether every relay has placed the reader in another site. A call to a host would then cross a link.
func (d *discovery) isRefusedByAll() bool {
	for address := range d.relays {
		if d.refused[address].IsZero() {
			return false
		}
	}
	return true
}

// takeHints replaces the hints with those of a few hosts. Any host can make one up, so a hint only says where to ask:
// what answers there must prove to be a relay of the reader's region and cluster, like any other.
func (d *discovery) takeHints(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	hosts, left := d.plainHosts()
	likeliest := someOf(left, 1)
	hosts = slices.Concat(likeliest, someOf(append(hosts, left[len(likeliest):]...), hostsAsked-len(likeliest)))
	named := make([][]*freshetv1.Node, len(hosts))
	var asking sync.WaitGroup
	for i, host := range hosts {
		asking.Go(func() {
			if description, _ := describeNodes(ctx, host.connection); description.GetSite() == d.region {
				named[i] = description.GetRelays()
			}
		})
	}
	asking.Wait()
	d.hinted = time.Now()

	// A refusal outlives its hint, or the same hint would cross a link in each round.
	maps.DeleteFunc(d.refused, func(address string, at time.Time) bool {
		return d.relays[address] == nil && time.Since(at) > refusalRest
	})
	var wanted []string
	for _, relays := range named {
		relays = slices.DeleteFunc(relays, func(relay *freshetv1.Node) bool {
			return d.relays[relay.Address] != nil && !slices.Contains(d.hints, relay.Address)
		})
		for _, relay := range someOf(relays, hintsOfAHost) {
			wanted = append(wanted, relay.Address)
		}
	}
	for _, address := range d.hints {
		if connection := d.relays[address]; connection != nil && !slices.Contains(wanted, address) {
			connection.Close()
			delete(d.relays, address)
		}
	}
	d.hints = slices.DeleteFunc(wanted, func(address string) bool { return d.addRelay(address) != nil })
}

// someOf shuffles all, and returns at most so many of them.
func someOf[T any](all []T, most int) []T {
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all[:min(most, len(all))]
}

func (d *discovery) refreshFromRelays(ctx context.Context) (*routes, error) {
	asked := time.Now()
	answers, err := d.ask(ctx)
	if len(answers) == 0 {
		return nil, fmt.Errorf("no relay answered: %w", err)
	}
	var descriptions []*freshetv1.DescribeResponse
	for _, address := range slices.Sorted(maps.Keys(answers)) {
		if !slices.Contains(d.hints, address) || d.isLikeTheLast(answers[address]) {
			descriptions = append(descriptions, answers[address])
		}
	}
	descriptions, err = d.ofOneCluster(descriptions)
	if err != nil {
		return nil, err
	}
	if d.region != "" {
		descriptions = slices.DeleteFunc(descriptions, func(relay *freshetv1.DescribeResponse) bool { return relay.Site != d.region })
	}
	if len(descriptions) == 0 {
		return nil, fmt.Errorf("no relay belongs to region %q, with which this reader began: make a new reader", d.region)
	}
	now, first := time.Now(), descriptions[0]
	view := &routes{holders: make([][]*server, first.Partitions)}
	ready := map[string]bool{}
	for _, description := range descriptions {
		if description.Site != first.Site || description.Fingerprint != first.Fingerprint {
			return nil, fmt.Errorf("relays %s and %s serve different regions or clusters: list one region's relays", first.Node, description.Node)
		}
		if len(description.Tables) > len(view.tables) { // a new table may not have reached every relay
			view.tables, view.imported = tablesOf(description), importedIn(description)
		}
		d.releases = d.releases.updated(description, asked, now)
		if err := d.learn(now, description, ready); err != nil {
			return nil, err
		}
	}
	d.region, d.last = first.Site, first
	if !d.releases.confirmed {
		d.askHostsForReleases(ctx, describeTimeout, func(address string, _ *server) bool { return ready[address] })
	} else if !slices.ContainsFunc(descriptions, func(relay *freshetv1.DescribeResponse) bool { return !relay.ReleasesUnconfirmed }) {
		d.askHostsForReleases(ctx, hintTimeout, isPlainHost) // a relay that the reader does not reach may feed them
	}
	view.refusing = d.refusingHosts(descriptions)
	view.setReleases(d.releases)
	d.hints = slices.DeleteFunc(d.hints, func(address string) bool { return !slices.Contains(descriptions, answers[address]) })
	d.forgetRemovedRelays(descriptions)
	if now.Sub(d.refreshed) > forgetAfter/2 {
		d.resumed = now // a relay that returns answers before its hosts have found it
	}
	d.refreshed = now
	served := make([]bool, len(view.holders))
	for address, server := range d.servers {
		for _, shard := range server.shards {
			for p := shard.first; ready[address] && p < shard.end && int(p) < len(served); p++ {
				served[p] = true
			}
		}
	}
	for _, address := range slices.Sorted(maps.Keys(d.servers)) {
		server := d.servers[address]
		if min(now.Sub(server.listed), now.Sub(d.resumed)) > forgetAfter && !server.isNeeded(served) {
			server.close()
			delete(d.servers, address)
			continue
		}
		server.ready.Store(ready[address])
		if d.relays[address] != nil {
			server.isRelay.Store(true)
		}
		for _, shard := range server.shards {
			for p := shard.first; p < shard.end && int(p) < len(view.holders); p++ {
				if held := view.holders[p]; len(held) == 0 || held[len(held)-1] != server {
					view.holders[p] = append(held, server)
				}
			}
		}
	}
	return view, nil
}

// isLikeTheLast keeps a hint from choosing the reader's cluster, or from failing each refresh with a relay that disagrees.
func (d *discovery) isLikeTheLast(relay *freshetv1.DescribeResponse) bool {
	isOurs := d.cluster.Load() != nil || d.last.GetClusterId() == "" || relay.ClusterId == d.last.ClusterId
	return isOurs && relay.Fingerprint == d.last.GetFingerprint()
}

// forgetRemovedRelays stops asking the relays that none lists any more. Each refresh would wait for one whose machine is gone.
func (d *discovery) forgetRemovedRelays(descriptions []*freshetv1.DescribeResponse) {
	wanted := slices.DeleteFunc(slices.Clone(d.given), func(address string) bool { return !d.refused[address].IsZero() })
	for _, description := range descriptions {
		for _, relay := range description.Relays {
			wanted = append(wanted, relay.Address)
		}
	}
	d.hints = slices.DeleteFunc(d.hints, func(address string) bool { return slices.Contains(wanted, address) })
	wanted = append(wanted, d.hints...) // they have just answered
	slices.Sort(wanted)
	for address, connection := range d.relays {
		if _, found := slices.BinarySearch(wanted, address); !found {
			connection.Close()
			delete(d.relays, address)
		}
	}
}

// ofOneCluster leaves out the relays of other clusters. The reader's cluster is that of
// the first relays that vouch for their id. A relay on the wrong folder never does.
func (d *discovery) ofOneCluster(all []*freshetv1.DescribeResponse) ([]*freshetv1.DescribeResponse, error) {
	if d.cluster.Load() == nil {
		// A relay that cannot reach the origin since it started cannot vouch, but its hosts may well be serving.
		i := slices.IndexFunc(all, func(relay *freshetv1.DescribeResponse) bool {
			return relay.ClusterId != "" && (relay.ClusterIdDoubt == "" || hasReadyHost(relay))
		})
		if i < 0 {
			return all, nil
		}
		d.cluster.Store(&all[i].ClusterId)
	}
	ours := slices.DeleteFunc(slices.Clone(all), func(relay *freshetv1.DescribeResponse) bool {
		return !clusterid.ID(d.clusterID()).Matches(clusterid.ID(relay.ClusterId))
	})
	if len(ours) == 0 {
		return nil, fmt.Errorf("no relay belongs to %s, with which this reader began: if the cluster was made anew, make a new reader",
			clusterid.ID(d.clusterID()).Describe())
	}
	return ours, nil
}

func (d *discovery) clusterID() string {
	if id := d.cluster.Load(); id != nil {
		return *id
	}
	return ""
}

// hostOptions has a host refuse lookups once it belongs to another cluster than the reader.
func (d *discovery) hostOptions() []grpc.DialOption {
	return append(slices.Clip(d.options), trust.InCluster(d.clusterID))
}

func hasReadyHost(relay *freshetv1.DescribeResponse) bool {
	return slices.ContainsFunc(relay.Hosts, (*freshetv1.Host).GetReady)
}

func (d *discovery) learn(now time.Time, description *freshetv1.DescribeResponse, ready map[string]bool) error {
	for _, relay := range description.Relays {
		if err := d.addRelay(relay.Address); err != nil {
			return err
		}
	}
	for _, host := range description.Hosts {
		if d.servers[host.Address] == nil {
			connection, err := dial(trust.Host, host.Address, d.hostOptions())
			if err != nil {
				continue // a host chooses its own address, and a bad one must not hide the other hosts
			}
			d.servers[host.Address] = &server{
				connection: connection, options: d.hostOptions(), region: description.Site,
				direct: directPool(host.Address, description.Site, d.clusterID, d.options),
			}
		}
		server := d.servers[host.Address]
		if !server.listed.Equal(now) {
			server.shards, server.listed = nil, now
		}
		if shard := shardOf(host, int(description.Partitions)); !slices.Contains(server.shards, shard) {
			server.shards = append(server.shards, shard)
		}
		ready[host.Address] = ready[host.Address] || host.Ready
	}
	return nil
}

// ask returns the descriptions of the relays that answer, by address, and the errors of the
// rest. It waits for the first as long as ctx allows, and only briefly for the others.
func (d *discovery) ask(ctx context.Context) (map[string]*freshetv1.DescribeResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hurry := sync.OnceFunc(func() { time.AfterFunc(describeTimeout, cancel) })
	addresses := slices.Sorted(maps.Keys(d.relays))
	descriptions := make([]*freshetv1.DescribeResponse, len(addresses))
	failures := make([]error, len(addresses))
	asked := make([]bool, len(addresses))
	var asking sync.WaitGroup
	for i, address := range addresses {
		if at, refused := d.refused[address]; refused && time.Since(at) < refusalRest {
			failures[i] = fmt.Errorf("%s: %s", address, trust.OtherSiteAdvice)
			continue
		}
		asked[i] = true
		asking.Go(func() {
			switch description, err := askDirectory(ctx, d.relays[address], &freshetv1.DescribeRequest{OnlyOwnHosts: true}); {
			case err != nil:
				failures[i] = fmt.Errorf("%s: %w", address, err)
			case description.Role != freshetv1.Role_ROLE_RELAY:
				failures[i] = fmt.Errorf("%s is %s, which is not a relay: give a relay's address", address, description.Node)
			default:
				descriptions[i] = description
				hurry()
			}
		})
	}
	asking.Wait()
	answered := map[string]*freshetv1.DescribeResponse{}
	for i, address := range addresses {
		if failures[i] == nil {
			answered[address] = descriptions[i]
			delete(d.refused, address)
		} else if asked[i] && strings.Contains(failures[i].Error(), trust.OtherSite) {
			failures[i] = errors.Join(failures[i], d.rest(address))
		}
	}
	return answered, errors.Join(failures...)
}

// rest replaces the connection to a relay, which would redial by itself, with one that waits until it is used.
func (d *discovery) rest(address string) error {
	if d.refused == nil {
		d.refused = map[string]time.Time{}
	}
	d.refused[address] = time.Now()
	d.relays[address].Close()
	delete(d.relays, address)
	return d.addRelay(address)
}

func (d *discovery) close() {
	for _, connection := range d.relays {
		connection.Close()
	}
	for _, server := range d.servers {
		server.close()
	}
}
