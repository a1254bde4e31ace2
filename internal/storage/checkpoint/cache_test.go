package checkpoint

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

const (
	target = 10 * time.Minute
	rows   = 100
)

var (
	items = row.NewTable("items", row.FP16, 128)
	owner = disk.Identity{Cluster: "test", Role: "relay", Node: "a", Partitions: 1, Groups: 1}
)

// node is a cache of one copy. The copy is an origin's, which a test can write to directly.
type node struct {
	*Cache
	copy writableCopy
}

// writableCopy is never ready, like a copy that is still being filled.
type writableCopy struct{ *exporter.Copy }

func (writableCopy) Ready(time.Duration) error { return errors.New("not ready") }

func start(t *testing.T, folder disk.FS, self disk.Identity) node {
	t.Helper()
	cache, err := OpenCache(folder, self, target, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	if cache.ClusterID() == clusterid.None {
		cache.SetClusterID(clusterid.New([16]byte{1}))
	}
	copies := exporter.New(exporter.Options{Options: replica.Options{Self: replica.Identity{Role: replica.Origin}, Partitions: 1, Target: target}})
	t.Cleanup(copies.Close)
	n := node{cache, writableCopy{copies.Hold(0, partition.BaseModel.Copy(0))}}
	cache.Load(0, partition.BaseModel.Copy(0), n.copy)
	return n
}

func valueOf(version row.Version) []byte { return bytes.Repeat([]byte{byte(version)}, items.Width()) }

func (n node) write(version row.Version, count int) {
	var writes []exporter.Write
	for id := range uint64(count) {
		writes = append(writes, exporter.Write{Table: items, Key: items.Key(id), Value: valueOf(version)})
	}
	n.copy.Commit(0, version, writes)
}

// version returns the one version that all rows have, or zero if there are none.
func (n node) version(t *testing.T) (version row.Version) {
	t.Helper()
	for id := range uint64(rows) {
		n.copy.Read(items, items.Key(id), func(r row.Row) {
			if id == 0 {
				version = r.Version
			}
			if r.Version != version || version != 0 && !bytes.Equal(r.Value, valueOf(version)) {
				t.Fatalf("row %d is at version %d with value %x, beside a row at version %d", id, r.Version, r.Value, version)
			}
		})
	}
	return version
}

func TestACrashAtEveryWriteKeepsWhatWasSaved(t *testing.T) {
	folder, random := disk.NewMemory(), rand.New(rand.NewPCG(1, 1))
	var saved row.Version
	crash := func(disk.Operation, string) error {
		for range 10 {
			restarted := start(t, folder.Crash(random), owner)
			if got := restarted.version(t); got != saved && got != saved+1 || restarted.Totals().Discarded > 0 {
				t.Fatalf("version %d was saved, and %d came back with %+v", saved, got, restarted.Totals())
			}
			if names, _ := restarted.folder.List(); len(names) > 3 { // the checkpoint, and the cluster's id twice
				t.Fatalf("the folder holds %v", names)
			}
		}
		return nil
	}
	folder.Inject(crash)
	n := start(t, folder, owner)
	for ; saved < 3; saved++ {
		n.write(saved+1, rows)
		n.SaveAll()
	}
	if got := start(t, folder.Crash(random), owner).version(t); got != saved {
		t.Fatalf("version %d came back, want %d", got, saved)
	}
}

func TestDamagedFilesAreDiscardedAndForeignOnesRefused(t *testing.T) {
	folder := disk.NewMemory()
	n := start(t, folder, owner)
	n.write(1, rows)
	n.SaveAll()
	stranger := owner
	stranger.Cluster = "another"
	if _, err := OpenCache(folder.Clone(), stranger, target, slog.Default()); !errors.Is(err, disk.ErrForeign) {
		t.Errorf("another cluster's folder gave %v", err)
	}
	for _, test := range []struct {
		damage string
		self   disk.Identity
		want   row.Version
	}{{"partition-0000", owner, 0}, {disk.IdentityFile, owner, 1}, {disk.IdentityFile, stranger, 0}} {
		damaged := folder.Clone()
		damaged.FlipBit(test.damage, 100_000)
		restarted := start(t, damaged, test.self)
		if got := restarted.version(t); got != test.want || restarted.Totals().Discarded == 0 {
			t.Errorf("%+v: version %d, %+v", test, got, restarted.Totals())
		}
	}
}

func TestABadDiskIsTroubleUntilASaveSucceeds(t *testing.T) {
	for cause, spoil := range map[error]func(*disk.Memory){
		syscall.ENOSPC: func(folder *disk.Memory) { folder.SetCapacity(0) },
		syscall.EIO: func(folder *disk.Memory) {
			folder.Inject(func(operation disk.Operation, _ string) error {
				return map[disk.Operation]error{disk.Sync: syscall.EIO}[operation]
			})
		},
	} {
		folder := disk.NewMemory()
		spoil(folder)
		n := start(t, folder, owner)
		n.write(1, rows)
		if !n.SaveNext(target) || !errors.Is(n.Trouble(), cause) || n.SaveNext(target+time.Second) {
			t.Fatalf("want one attempt, and trouble with %v; got %v", cause, n.Trouble())
		}
		if changed, _ := n.copy.Unsaved(); changed == 0 {
			t.Error("the copy was told that it is durable")
		}
		folder.SetCapacity(1 << 20)
		folder.Inject(nil)
		if !n.SaveNext(2*target) || n.Trouble() != nil || start(t, folder.Clone(), owner).version(t) != 1 {
			t.Fatalf("after the disk was mended: %v", n.Trouble())
		}
	}
}

func TestWhenAPartitionIsDue(t *testing.T) {
	type moment struct {
		at      time.Duration
		changed int64 // of 100 bytes held
		ready   bool
		due     bool
	}
	for name, moments := range map[string][]moment{
		"a fill is saved once it ends": {{time.Second, 100, false, false}, {2 * time.Second, 100, true, true}, {3 * time.Second, 20, true, false}},
		"a long fill is saved midway":  {{target / 5, 100, false, true}},
		"a restart is not":             {{time.Second, 2, true, false}},
		"half the bytes are":           {{0, 0, true, false}, {target, 40, true, false}, {target, 50, true, true}},
		"but not without a rest":       {{0, 0, true, false}, {target / 20, 900, true, false}, {target / 10, 900, true, true}},
		"a small change waits":         {{2 * target, 1, true, false}, {3 * target, 1, true, true}, {4 * target, 1, true, false}},
		"no change never is":           {{100 * target, 0, true, false}},
	} {
		var s schedule
		for _, m := range moments {
			if due := s.urgency(m.at, target, standing{changed: m.changed, held: 100, ready: m.ready}) >= 1; due != m.due {
				t.Errorf("%s: %+v: due is %v", name, m, due)
			} else if due {
				s.attempted(m.at)
			}
		}
	}
}

// A tombstone goes only below a saved frontier, which may pass it after the last change.
func TestAFrontierIsSavedForATombstonesSake(t *testing.T) {
	folder := disk.NewMemory()
	n := start(t, folder, owner)
	n.copy.Commit(0, 1, []exporter.Write{{Table: items, Key: 1}})
	n.SaveAll()
	restarted := start(t, folder.Clone(), owner)
	if first, second := restarted.SaveNext(3*target), restarted.SaveNext(9*target); !first || second {
		t.Fatalf("want one save and no more, got %v and %v", first, second)
	}
}

func TestRowsOfAnUnknownOrAnotherClusterAreNotLoaded(t *testing.T) {
	folder := disk.NewMemory()
	n := start(t, folder, owner)
	n.write(1, rows)
	n.SaveAll()

	unsigned := folder.Clone()
	if err := disk.RemoveClusterID(unsigned); err != nil {
		t.Fatal(err)
	}
	version := start(t, unsigned, owner).version(t)
	if names, _ := unsigned.List(); version != 0 || !slices.Contains(names, unknownPrefix+fileName(partition.BaseModel.Copy(0))) {
		t.Errorf("version %d was loaded, and the folder holds %v", version, names)
	}

	err := ReadPartition(folder, owner, clusterid.NewUpgraded([16]byte{2}), partition.BaseModel.Copy(0), readFirstByte)
	if !errors.Is(err, disk.ErrDamaged) {
		t.Errorf("reading the file as another cluster's gave %v", err)
	}
}

func TestAHostWritesNoRowsUntilItStops(t *testing.T) {
	folder := disk.NewMemory()
	n := start(t, folder, owner)
	folder.Inject(func(operation disk.Operation, name string) error {
		if operation != disk.Remove {
			t.Errorf("a running host did %v to %s", operation, name)
		}
		return nil
	})
	for version := row.Version(1); version < 20; version++ {
		n.write(version, rows)
		n.RemoveOutdated(time.Duration(version) * target)
	}
	folder.Inject(nil)
	n.SaveAll()
	if got := start(t, folder.Clone(), owner).version(t); got != 19 {
		t.Fatalf("version %d came back after a clean stop", got)
	}
}

func TestAHostKeepsTheFileOfItsLastStopUntilThatIsOutOfDate(t *testing.T) {
	folder := disk.NewMemory()
	n := start(t, folder, owner)
	n.write(1, rows)
	n.SaveAll()
	folder = folder.Clone()
	n = start(t, folder, owner)
	afterACrash := func() row.Version { return start(t, folder.Clone(), owner).version(t) }

	n.RemoveOutdated(100 * target)
	if afterACrash() != 1 {
		t.Fatal("the file went though no row had changed")
	}
	n.write(2, 1)
	n.RemoveOutdated(target)
	if afterACrash() != 1 {
		t.Fatal("the file went soon after one row had changed")
	}
	n.RemoveOutdated(targetsBetween * target)
	if afterACrash() != 0 {
		t.Fatal("the file is still there, and so is the row's old value")
	}
}

func TestAFileFromBeforeIDsIsKeptAndNotLoaded(t *testing.T) {
	for _, id := range []clusterid.ID{clusterid.Legacy, clusterid.NewUpgraded([16]byte{2})} {
		folder := disk.NewMemory()
		old := start(t, disk.NewMemory(), owner)
		old.write(9, rows)
		save := func(w io.Writer) error { _, err := old.copy.Save(w); return err }
		if err := errors.Join(disk.Sign(folder, owner), disk.WriteClusterID(folder, id), Write(folder, fileName(partition.BaseModel.Copy(0)), label(owner, clusterid.Legacy, partition.BaseModel.Copy(0)), save)); err != nil {
			t.Fatal(err)
		}
		n := start(t, folder, owner)
		if version := n.version(t); version != 0 {
			t.Errorf("%s: version %d was loaded", id, version)
		}
		n.write(1, rows)
		n.RemoveOutdated(10 * target)
		n.SaveAll()
		if err := Read(folder, unknownPrefix+fileName(partition.BaseModel.Copy(0)), label(owner, clusterid.Legacy, partition.BaseModel.Copy(0)), readFirstByte); err != nil {
			t.Errorf("%s: the old file was not kept: %v", id, err)
		}
		if version := start(t, folder.Clone(), owner).version(t); id.Upgraded() && version != 1 {
			t.Errorf("the new file has version %d", version)
		}
	}
}

func TestEachModelHasItsOwnFileAndLabel(t *testing.T) {
	for model, want := range map[partition.Model][2]string{
		partition.BaseModel: {"partition-0000", "test: partition 0 of 1 in 1 groups"},
		"ads":               {"partition-0000-model-ads", "test: partition 0 of model ads of 1 in 1 groups"},
	} {
		id := model.Copy(0)
		if got := [2]string{fileName(id), label(owner, clusterid.Legacy, id)}; got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
