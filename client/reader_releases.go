package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/catalog"
)

// refreshBeforeSwitch takes the place of refreshEvery while the region has another release that it could switch to.
const refreshBeforeSwitch = 2 * time.Second

// hostsAskedForReleases is how many hosts a reader asks which release is live, while no relay can tell.
const hostsAskedForReleases = 8

var errLiveUnknown = errors.New("cannot tell which release is live: none has been chosen for the region, or no relay is in touch with the origin and no host is ready: see `freshet status`")

// Release returns the name of the release that the table belongs to. That of the configuration's tables is "base".
func (t Table) Release() string { return catalog.ReleaseOf(t.Name) }

// Release returns the release that the reader reads. It never changes, so no two lookups of
// one Reader mix training runs. For one from [NewReader] it is the release that was live then.
func (r *Reader) Release() string { return r.release }

// Live returns a reader of its model's release that is live in the region now. Call it once for each request that you rank.
// It makes no call, shares r's connections, and need not be closed.
func (r *Reader) Live() *Reader { return r.liveInPlaceOf(r.release) }

func (r *Reader) liveInPlaceOf(release string) *Reader {
	known := &r.routes.Load().releases
	live := r.InRelease(known.liveInPlaceOf(release))
	live.presumed = !known.confirmed
	return live
}

// InRelease is like Live for any release that the region has, such as a canary.
func (r *Reader) InRelease(name string) *Reader {
	return &Reader{connections: r.connections, release: name, borrowed: true}
}

// findTable looks for a table in the reader's release, unless the name has its own, as in "items@v2".
func (r *Reader) findTable(view *routes, name string) (Table, error) {
	if first := view.releases.firstLive; r.presumed && first != "" && first != r.release {
		return Table{}, fmt.Errorf("this reader began on release %s while the region could not tell that %s is live: use Reader.Live, or make a new reader", r.release, first)
	}
	name = catalog.NameIn(r.release, name)
	if err := view.releases.check(catalog.ReleaseOf(name)); err != nil {
		return Table{}, err
	}
	return findTable(view.tables, name)
}

// noteWhereBaseIsMeant leaves out the tables that are base's only by default. A host then refuses them if another release is live.
func (all results) noteWhereBaseIsMeant(queries []Query, releaseIsChosen bool) {
	for i, rows := range all {
		rows.meansBase = !catalog.NamesRelease(rows.Table.Name) && (releaseIsChosen || catalog.NamesRelease(queries[i].Table))
	}
}

// releases is the newest that a reader has heard of them. The zero value is a cluster that has only its base release.
type releases struct {
	revision uint64
	region   string
	all      []*freshetv1.Release
	// tables has those of all the releases, of which a relay on an old disk lacks some.
	tables []Table
	// fromHostAt is when a host said the above, if it is only a host's word. Otherwise it is zero.
	fromHostAt time.Time
	// confirmed says that some node has answered that had caught up with the origin since it started.
	confirmed bool
	// firstLive is the release that was live by the first such answer, or "" until then.
	firstLive string
}

// updated goes by the revision, so that a relay which is behind, or on an old disk, takes no reader back.
//
// But any host can make up a revision, so a host's word stands only until a relay must know better. One that was cut off
// just before a switch still vouches for a while. So it overrules the host only if it was asked after that while had passed.
func (r releases) updated(description *freshetv1.DescribeResponse, asked, answered time.Time) releases {
	confirmed := !description.ReleasesUnconfirmed
	fromHost := description.Role == freshetv1.Role_ROLE_HOST
	mustKnow := description.ReleasesRevision == r.revision || asked.Sub(r.fromHostAt) >= catalog.SettlingTime
	overrulesHost := !r.fromHostAt.IsZero() && confirmed && !fromHost && mustKnow
	if description.ReleasesRevision > r.revision || overrulesHost {
		r.revision, r.region, r.all = description.ReleasesRevision, description.Site, r.withLastChoices(description)
		r.tables, r.fromHostAt = tablesOf(description), time.Time{}
		if fromHost {
			r.fromHostAt = answered
		}
	}
	r.confirmed = r.confirmed || confirmed
	if confirmed && r.firstLive == "" {
		r.firstLive = r.live()
	}
	return r
}

// withLastChoices returns a description's releases. A model for which the region has none chosen keeps the one that was last live.
func (r releases) withLastChoices(description *freshetv1.DescribeResponse) []*freshetv1.Release {
	isLive := func(release *freshetv1.Release) bool { return slices.Contains(release.GetLiveIn(), description.Site) }
	all := slices.Clone(description.Releases)
	for i, release := range all {
		isChosen := func(other *freshetv1.Release) bool { return other.Model == release.Model && isLive(other) }
		if r.confirmed && isLive(releaseNamed(r.all, release.Name)) && !slices.ContainsFunc(all, isChosen) {
			all[i] = proto.CloneOf(release)
			all[i].LiveIn = append(all[i].LiveIn, description.Site)
		}
	}
	return all
}

// inDoubt reports whether the cluster has releases, and what is known of them may be from before a switch.
func (r releases) inDoubt() bool { return len(r.all) > 0 && !r.confirmed }

// askHostsForReleases takes the newest word of those that say they are ready: they have heard from the origin within the bound.
// A relay's listing may be old, so it only favours a candidate, and each has a chance to be asked.
func (d *discovery) askHostsForReleases(ctx context.Context, timeout time.Duration, isCandidate func(address string, host *server) bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var likely, others []*server
	for address, host := range d.servers {
		switch {
		case !isCandidate(address, host):
		case host.ready.Load() || host.answered.Load():
			likely = append(likely, host)
		default:
			others = append(others, host)
		}
	}
	hosts := someOf(likely, hostsAskedForReleases/2)
	hosts = slices.Concat(hosts, someOf(append(others, likely[len(hosts):]...), hostsAskedForReleases-len(hosts)))
	descriptions := make([]*freshetv1.DescribeResponse, len(hosts))
	asked := time.Now()
	var asking sync.WaitGroup
	for i, host := range hosts {
		asking.Go(func() { descriptions[i], _ = describe(ctx, host.connection) }) // the next refresh asks again
	}
	asking.Wait()
	for _, description := range descriptions {
		if description != nil && description.Site == d.region && hasReadyHost(description) {
			d.releases = d.releases.updated(description, asked, time.Now())
		}
	}
}

// withHostsReleases keeps a reader that reaches no relay from staying on an old release for as long as its hosts have that.
func (d *discovery) withHostsReleases(ctx context.Context, view routes) *routes {
	if d.isRefusedByAll() {
		return &view
	}
	d.askHostsForReleases(ctx, describeTimeout, isPlainHost)
	view.setReleases(d.releases)
	return &view
}

func isPlainHost(_ string, host *server) bool { return !host.isRelay.Load() }

func (view *routes) setReleases(known releases) {
	view.releases = known
	if len(known.tables) > len(view.tables) {
		view.tables = known.tables
	}
}

// awaitLiveRelease refreshes a view until it is sure to name the live release.
func (d *discovery) awaitLiveRelease(ctx context.Context, view *routes) (*routes, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	for view.releases.inDoubt() {
		select {
		case <-ctx.Done():
			return nil, errLiveUnknown
		case <-time.After(refreshGap):
		}
		if newer, err := d.refresh(ctx); err == nil {
			view = newer
		}
	}
	return view, nil
}

// live returns the base model's live release.
func (r releases) live() string { return r.liveInPlaceOf(catalog.BaseRelease) }

// check spares the hosts a lookup that all of them would refuse.
func (r releases) check(name string) error {
	i := slices.IndexFunc(r.all, func(release *freshetv1.Release) bool { return release.Name == name })
	switch {
	case i < 0 && name == catalog.BaseRelease:
	case i < 0:
		return fmt.Errorf("the region knows no release %q: see `freshet release list`", name)
	case r.all[i].State == freshetv1.ReleaseState_RELEASE_STATE_LOADING:
		return fmt.Errorf("release %s is still loading: see `freshet release list`", name)
	case r.all[i].State != freshetv1.ReleaseState_RELEASE_STATE_COMPLETE:
		return fmt.Errorf("release %s was retired: use Reader.Live, which gives %s", name, r.liveInPlaceOf(name))
	}
	return nil
}

func (r releases) refreshEvery() time.Duration {
	if !r.confirmed {
		return refreshBeforeSwitch
	}
	for _, release := range r.all {
		if !slices.Contains(release.LiveIn, r.region) && !catalog.ReleaseState(release.State).Ended() {
			return refreshBeforeSwitch
		}
	}
	return refreshEvery
}
