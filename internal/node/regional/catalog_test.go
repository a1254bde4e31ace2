package regional

import (
	"log/slog"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/serving"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/network/port"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

func openOn(t *testing.T, folder disk.FS) *Node { return openHolding(t, folder, []partition.ID{0}) }

func openHolding(t *testing.T, folder disk.FS, holds []partition.ID) *Node {
	return openOf(t, folder, holds, 1)
}

func openOf(t *testing.T, folder disk.FS, holds []partition.ID, partitions int) *Node {
	listener, err := port.Listen("127.0.0.1:0", port.Security{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	options := replica.Options{Self: replica.Identity{Role: replica.Host}, Partitions: partitions, Groups: 1, Target: time.Minute, Log: slog.New(slog.DiscardHandler)}
	n, err := Open(Options{
		Replica: serving.NewHost(serving.HostOptions{Options: options, Relays: func(partition.ID) []string { return nil }}),
		Holds:   holds, Folder: folder, Port: listener,
		Owner: disk.Identity{Cluster: "ranking", Role: "host", Node: "east", Partitions: partitions, Groups: 1},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = n.Close() })
	n.load(t.Context())
	return n
}

// The node dies just after it has saved rows, and before its next look for a new catalog.
func TestRowsOnDiskAreNeverNewerThanTheSavedCatalog(t *testing.T) {
	folder := disk.NewMemory()
	n := openOn(t, folder)
	if err := n.Cluster.Adopt(clusterid.New([16]byte{1})); err != nil {
		t.Fatal(err)
	}
	n.Replica.Learn(&catalog.Catalog{Revision: 7})
	n.Replica.Copy(partition.BaseModel.Copy(0)).Partition.Rows.Advance(5)
	n.Replica.Copy(partition.BaseModel.Copy(0)).Partition.Changed++
	n.Cache.SaveAll()

	restarted := openOn(t, folder.Clone())
	if frontier := restarted.Replica.Copy(partition.BaseModel.Copy(0)).Partition.Rows.Frontier; frontier != 5 {
		t.Fatalf("the rows were not saved: the frontier is %d", frontier)
	}
	if restarted.Replica.Catalog() == nil {
		t.Error("the node has the rows that came after a catalog, and would feed them without it")
	}
}
