package host

import (
	"errors"
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// A host on an empty folder learns the cluster's id only from a relay of its shard. If those
// that it was told of have since been replaced, it must hear of the new ones without an id.
func TestAHostWithNoClusterIDHearsOfNewRelays(t *testing.T) {
	r := newRegion(t)
	options := r.hostOptions(whole)
	folder, err := disk.OS(options.Data)
	r.check(err)
	d := newDirectory(options, folder)
	_, err = d.join(t.Context())
	r.check(err)

	outdated := d.describe()
	outdated.Relays = []*freshetv1.Node{{Name: "gone", Address: "127.0.0.1:1"}}
	d.description.Store(outdated)
	r.await(func() error {
		d.refresh(t.Context(), clusterid.None)
		if d.describe().Relays[0].Name == "gone" {
			return errors.New("it still knows only of a relay that is gone")
		}
		return nil
	})
}
