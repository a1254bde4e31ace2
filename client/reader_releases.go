package client

import (
	"fmt"
	"slices"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/catalog"
)

// refreshBeforeSwitch takes the place of refreshEvery while the region has another release that it could switch to.
const refreshBeforeSwitch = 2 * time.Second

// Release returns the name of the release that the table belongs to. That of the configuration's tables is "base".
func (t Table) Release() string { return catalog.ReleaseOf(t.Name) }

// Release returns the release that the reader reads. It never changes, so no two lookups of
// one Reader mix training runs. For one from [NewReader] it is the release that was live then.
func (r *Reader) Release() string { return r.release }

// Live returns a reader of the release that is live in the region now. Call it once for each request that you rank.
// It makes no call, shares r's connections, and need not be closed.
func (r *Reader) Live() *Reader { return r.InRelease(r.routes.Load().releases.live()) }

// InRelease is like Live for any release that the region has, such as a canary.
func (r *Reader) InRelease(name string) *Reader {
	return &Reader{connections: r.connections, release: name, borrowed: true}
}

// findTable looks for a table in the reader's release, unless the name has its own, as in "items@v2".
func (r *Reader) findTable(view *routes, name string) (Table, error) {
	name = catalog.NameIn(r.release, name)
	if err := view.releases.check(catalog.ReleaseOf(name)); err != nil {
		return Table{}, err
	}
	return findTable(view.tables, name)
}

// releases is the newest that a reader has heard of them. The zero value is a cluster that has only its base release.
type releases struct {
	revision uint64
	region   string
	all      []*freshetv1.Release
}

// updated goes by the revision, so that a relay which is behind, or on an old disk, takes no reader back.
func (r releases) updated(description *freshetv1.DescribeResponse) releases {
	if description.ReleasesRevision <= r.revision {
		return r
	}
	return releases{revision: description.ReleasesRevision, region: description.Site, all: description.Releases}
}

func (r releases) live() string {
	for _, release := range r.all {
		if slices.Contains(release.LiveIn, r.region) {
			return release.Name
		}
	}
	return catalog.BaseRelease
}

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
		return fmt.Errorf("release %s was retired: use Reader.Live, which gives %s", name, r.live())
	}
	return nil
}

func (r releases) refreshEvery() time.Duration {
	live := r.live()
	for _, release := range r.all {
		if release.Name != live && !catalog.ReleaseState(release.State).Ended() {
			return refreshBeforeSwitch
		}
	}
	return refreshEvery
}
