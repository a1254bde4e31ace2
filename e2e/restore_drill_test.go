package e2e

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/tool/local"
	"github.com/larkfeed/freshet/knownbug"
)

// A backup has the live cluster's id, and the addresses of its relays. No file or flag of the drill names any of those.
func TestARestoreDrillKeepsAwayFromTheLiveCluster(t *testing.T) {
	if knownbug.StillFails(t, "has joined the live relay") {
		return
	}
	plan := smallest()
	plan.TLS = false
	live := start(t, plan)
	backups := live.backUpOrigin()

	plan.Binary, plan.Folder, plan.NoInit = binary, t.TempDir(), true
	running, err := local.Start(plan)
	live.must(err)
	defer running.Stop()
	drill, shard := cluster{running, t, live.ctx}, partition.Shard{Count: 1}
	unused := drill.Relays["europe"]
	for range 2 {
		_, err := drill.AddRelay("europe", shard)
		drill.must(err)
	}
	for _, node := range drill.Processes() {
		node.Kill()
	}
	drill.must(drill.RemoveRelays(unused...))
	folders := map[*local.Process]string{}
	for i, node := range drill.Origins {
		folders[node] = backups[live.Origins[i]]
	}
	drill.restartOn(folders, drill.Origins...)
	drill.startAll(drill.Relays["europe"][0])
	host, err := drill.AddHost("europe", shard)
	drill.must(err)

	joined := func(relay *local.Process) bool {
		return strings.Contains(relay.Log(10000), "msg=connected peer="+host.Name)
	}
	for began := time.Now(); time.Since(began) < 2*time.Minute; time.Sleep(200 * time.Millisecond) {
		if i := slices.IndexFunc(live.Relays["europe"], joined); i >= 0 {
			t.Fatalf("the drill's %s has joined the live relay %s", host.Name, live.Relays["europe"][i].Name)
		}
	}
}
