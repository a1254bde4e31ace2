package host

import (
	"strings"
	"testing"

	"github.com/larkfeed/freshet/internal/model/partition"
)

func TestAScanFailsIfItsHostRestartsWithAnotherShard(t *testing.T) {
	t.Parallel()
	r := newRegion(t)
	r.publish(items, model(100, 1))
	options := r.hostOptions(whole)
	host, stop := r.startHost(options)
	r.await(r.holds(host, "items", model(100, 1)))
	rows := 0
	for page, err := range host.Scan(t.Context(), "items") {
		if err != nil && strings.Contains(err.Error(), "page_token") {
			return
		}
		r.check(err)
		rows += len(page.IDs)
		if options.Shard == whole {
			stop()
			options.Shard, options.Data = partition.Shard{Index: 0, Count: 2}, t.TempDir()
			r.startHost(options)
			r.await(func() error { return host.Ready(t.Context()) })
		}
	}
	t.Errorf("the scan ended with %d of 100 rows, and no error", rows)
}
