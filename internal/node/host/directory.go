package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/network/sites"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

const (
	// relaysFile remembers the region's relays, an address a line, so that a
	// host can restart while the one on its command line is down or gone.
	// It also has those that were on the command line, each after givenPrefix.
	relaysFile  = "relays"
	givenPrefix = "--relay="
	// sitesFile remembers where the sites are, so that a host refuses callers of other sites while its relays are silent.
	sitesFile = "sites"
	// maxRemembered bounds what a relay that describes ever more addresses can make a host keep.
	maxRemembered = 4096
	// askTimeout is how long one relay may take to answer.
	askTimeout = time.Second
	// askRest is the least time between two rounds of asking.
	askRest = 200 * time.Millisecond
	// followEvery is how often, on average, a host that has joined asks again.
	followEvery = 30 * time.Second
	// followRest is the same for a host that has reason to doubt what it was told.
	followRest = 2 * time.Second
	// wrongRelayRest is the least time before a node that is no relay of the region is asked again.
	// It may be in another site, and a host has no share of any budget.
	wrongRelayRest = time.Minute
)

// errWrongRelay says that a node answered, but is not a relay of the host's region.
var errWrongRelay = errors.New("give --relay the address of a relay of the region, or correct --region")

// directory is what a relay has told a host of its cluster. The host takes its partitions from that
// when it joins. It takes its tables, its relays and its bound from the catalog, which comes with the rows.
type directory struct {
	region      string
	credentials *trust.Credentials
	folder      disk.FS
	log         *slog.Logger
	// relays is whom to ask: those given on the command line, and those remembered
	// on the disk or described since. Only join and then follow touch these.
	relays, given, remembered []string
	// saved says that the disk has the remembered ones.
	saved bool
	// redirected says that the folder was last used with none of the given relays; see recall.
	redirected bool
	// unanswered says that the last refresh found no relay.
	unanswered bool
	// wrong has, by address, the last answer of each node that turned out to be no relay of the region.
	wrong map[string]wrongAnswer
	doubt chan struct{}
	moves moves
	// announced is the last resort of a host whose relays have all moved.
	announced announced

	description atomic.Pointer[freshetv1.DescribeResponse]
	// sites places callers as the last relay to answer does.
	// toldSites is what that relay said, and savedSites is what the disk has.
	sites                 *sites.Map
	toldSites, savedSites *freshetv1.DescribeResponse

	mu      sync.Mutex
	trouble error
}

type wrongAnswer struct {
	err error
	at  time.Duration
}

func newDirectory(options Options, folder disk.FS) *directory {
	d := &directory{
		region: options.Region, credentials: options.Security.Credentials, folder: folder, log: options.Log, given: strings.Split(options.Relay, ","),
		wrong:   map[string]wrongAnswer{},
		doubt:   make(chan struct{}, 1),
		sites:   sites.NewMap(options.Region),
		trouble: errors.New("none has answered yet"),
	}
	d.addRelays(d.given...)
	// Without the file there is only one relay to ask, which is how every host begins.
	_ = checkpoint.Read(folder, relaysFile, d.region, func(r io.Reader) error {
		text, err := io.ReadAll(r)
		d.recall(strings.Fields(string(text)))
		d.saved = d.saved && err == nil
		return err
	})
	_ = checkpoint.Read(folder, sitesFile, d.region, func(r io.Reader) error {
		encoded, err := io.ReadAll(r)
		saved := &freshetv1.DescribeResponse{}
		if err = errors.Join(err, proto.Unmarshal(encoded, saved)); err == nil {
			d.savedSites = saved
			d.setSites(saved.Sites)
		}
		return err
	})
	return d
}

func (d *directory) setSites(described []*freshetv1.Site) {
	d.toldSites = &freshetv1.DescribeResponse{Sites: described}
	d.sites.Set(config.DescribedSites(described))
}

func (d *directory) rememberSites() {
	if proto.Equal(d.toldSites, d.savedSites) {
		return
	}
	err := checkpoint.Write(d.folder, sitesFile, d.region, func(w io.Writer) error {
		encoded, err := proto.Marshal(d.toldSites)
		if err == nil {
			_, err = w.Write(encoded)
		}
		return err
	})
	if err != nil {
		d.log.Warn("cannot remember where the sites are", "error", err)
		return
	}
	d.savedSites = d.toldSites
}

// recall takes in the lines of relaysFile, unless they have none of the relays that the host is given now.
//
// Then either all the relays have moved, or the folder is a copy, and this host belongs to a restore drill. In the first case
// the old addresses are of no use. In the second they would join it to the live cluster, whose id the drill shares.
func (d *directory) recall(lines []string) {
	var given, remembered []string
	for _, line := range lines {
		if address, wasGiven := strings.CutPrefix(line, givenPrefix); wasGiven {
			given = append(given, address)
		} else {
			remembered = append(remembered, address)
		}
	}
	isKnown := func(address string) bool {
		return slices.Contains(given, address) || slices.Contains(remembered, address)
	}
	if !slices.ContainsFunc(d.given, isKnown) {
		d.redirected = true
		d.log.Warn("the data folder was last used with other relays, which will not be called: if --relay is mistaken, correct it")
		return
	}
	d.remembered, d.saved = remembered, slices.Equal(given, d.given)
	d.addRelays(remembered...)
}

func (d *directory) addRelays(addresses ...string) {
	for _, address := range addresses {
		if !slices.Contains(d.relays, address) {
			d.relays = append(d.relays, address)
		}
	}
}

// join asks until a relay answers. It returns nil, nil if ctx ends first.
func (d *directory) join(ctx context.Context) (*freshetv1.DescribeResponse, error) {
	for attempt := 0; ; attempt++ {
		for i, address := range d.relays {
			description, err := d.askRelay(ctx, address)
			if err == nil {
				d.setTrouble(nil)
				d.setSites(description.Sites)
				description.Sites = nil // clients need not hear of them
				d.description.Store(description)
				return description, nil
			}
			// A host that has run before goes on: its first relay may have been removed, and the address used again.
			if i == 0 && errors.Is(err, errWrongRelay) && len(d.remembered) == 0 {
				return nil, err
			}
			d.setTrouble(err)
			if attempt == 0 {
				d.log.Warn("a relay does not answer; trying on", "error", err)
			}
		}
		if !clock.Sleep(ctx, askRest+rand.N(askRest)) {
			return nil, nil
		}
	}
}

// follow keeps the description up to date until ctx ends. The caller owns the data folder.
// confirmed reports whether a description is known to be up to date.
func (d *directory) follow(ctx context.Context, own func() clusterid.ID, confirmed func(*freshetv1.DescribeResponse) bool) {
	for {
		d.rememberRelays(confirmed(d.description.Load()))
		d.rememberSites()
		if !clock.Sleep(ctx, followRest/2+rand.N(followRest)) {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-d.doubt:
		case <-time.After(followEvery/2 + rand.N(followEvery)):
		}
		d.refresh(ctx, own())
	}
}

// askSoon has follow ask again without waiting for its turn.
func (d *directory) askSoon() {
	select {
	case d.doubt <- struct{}{}:
	default:
	}
}

// rememberRelays adds the described relays to those to ask, now and after a restart. It forgets the others only if the
// description is confirmed: one from a relay that was down while it was replaced names none of those that still run.
func (d *directory) rememberRelays(confirmed bool) {
	var addresses []string
	if !confirmed {
		addresses = slices.Clone(d.remembered)
	}
	for _, relay := range d.description.Load().Relays {
		if !slices.Contains(addresses, relay.Address) && len(addresses) < maxRemembered {
			addresses = append(addresses, relay.Address)
		}
	}
	d.relays = slices.Clone(d.given)
	d.addRelays(addresses...)
	if d.saved && slices.Equal(addresses, d.remembered) {
		return
	}
	err := checkpoint.Write(d.folder, relaysFile, d.region, func(w io.Writer) error {
		lines := slices.Clone(addresses)
		for _, address := range d.given {
			lines = append(lines, givenPrefix+address)
		}
		_, err := io.WriteString(w, strings.Join(lines, "\n"))
		return err
	})
	if err != nil {
		d.log.Warn("cannot remember the region's relays", "error", err)
	}
	d.saved = err == nil
	d.remembered = addresses
}

// refresh takes the tables, the relays and the sites from a relay of the host's cluster.
// It asks in a random order, so that one whose news is old cannot hold the host back for long.
// One that has a relay at an address that it has left is believed only if no other answers.
// One that has only announced itself is asked only if none of those answers either.
func (d *directory) refresh(ctx context.Context, own clusterid.ID) {
	addresses := slices.Clone(d.relays)
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	for _, address := range d.moves.destinations() {
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	known := len(addresses)
	if announced := d.announced.take(); own != clusterid.None { // without an id, it could not tell another cluster's relay
		addresses = append(addresses, announced...)
	}
	next := d.describe()
	var best *freshetv1.DescribeResponse
	for i, address := range addresses {
		if i >= known && best != nil {
			break
		}
		told, err := d.askRelay(ctx, address)
		if err != nil || told.Fingerprint != next.Fingerprint {
			continue
		}
		// A host that has no id yet believes any relay, as it did when it joined. Those that it was told of then may all be gone.
		if own != clusterid.None && !own.Matches(clusterid.ID(told.ClusterId)) {
			continue
		}
		if !d.moves.areMissedBy(told) {
			best = told
			break
		}
		best = cmp.Or(best, told)
	}
	if best == nil && !d.unanswered && ctx.Err() == nil {
		d.log.Warn("no relay answers; if all of them have new addresses and empty folders, restart this host with one in --relay", "tried", len(addresses))
	}
	if d.unanswered = best == nil; d.unanswered {
		return
	}
	d.setSites(best.Sites)
	next.Tables, next.Relays = best.Tables, best.Relays
	d.description.Store(next)
	d.setTrouble(outdated(next, best))
}

// outdated says whether the cluster has changed in a way that takes a restart.
func outdated(joined, told *freshetv1.DescribeResponse) error {
	if proto.Equal(joined.Target, told.Target) {
		return nil
	}
	return fmt.Errorf("relay %s has another staleness.target than when this host joined: restart the host", told.Node)
}

// describe returns a copy of the cluster's description. The host must have joined.
func (d *directory) describe() *freshetv1.DescribeResponse {
	return proto.CloneOf(d.description.Load())
}

func (d *directory) setTrouble(err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.trouble = err
}

// Trouble returns what an operator should put right, or nil.
func (d *directory) Trouble() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.trouble
}

// waiting returns why the host has not joined yet.
func (d *directory) waiting() error {
	if err := d.Trouble(); err != nil {
		return fmt.Errorf("waiting for a relay to describe the cluster: %w", err)
	}
	return errors.New("opening its data folder")
}

// askRelay asks for a description, unless the address has lately turned out to be wrong.
func (d *directory) askRelay(ctx context.Context, address string) (*freshetv1.DescribeResponse, error) {
	maps.DeleteFunc(d.wrong, func(_ string, answer wrongAnswer) bool { return clock.Now()-answer.at > wrongRelayRest })
	if answer, known := d.wrong[address]; known {
		return nil, answer.err
	}
	told, err := d.call(ctx, address)
	if errors.Is(err, errWrongRelay) {
		d.wrong[address] = wrongAnswer{err, clock.Now()}
	}
	return told, err
}

func (d *directory) call(ctx context.Context, address string) (*freshetv1.DescribeResponse, error) {
	connection, err := trust.Dial(trust.Relay, address, askTimeout, d.credentials.DialOption(), trust.ExplainSilence)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	told, err := freshetv1.NewDirectoryServiceClient(connection).Describe(ctx, &freshetv1.DescribeRequest{WithoutHosts: true, WithSites: true})
	switch {
	case trust.Misdirected(err):
		return nil, fmt.Errorf("%s: %w: %w", address, err, errWrongRelay)
	case err != nil:
		return nil, fmt.Errorf("%s: %w", address, err)
	case told.Role != freshetv1.Role_ROLE_RELAY || told.Site != d.region:
		role := strings.ToLower(strings.TrimPrefix(told.Role.String(), "ROLE_"))
		return nil, fmt.Errorf("%s is %s %q of %q, not a relay of %q: %w", address, role, told.Node, told.Site, d.region, errWrongRelay)
	case told.Partitions == 0 || told.Groups == 0 || len(told.Relays) == 0 || told.Target.AsDuration() <= 0:
		return nil, fmt.Errorf("%s describes a cluster with no partitions, groups, relays or target", address)
	}
	return told, nil
}
