package snapshot

import (
	"errors"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/tool/safetensors"
	"github.com/larkfeed/freshet/knownbug"
)

// writtenLater gives all files one time, and then one of them a later one.
func writtenLater(name string, first ...func(string) error) func(string) error {
	return func(folder string) (err error) {
		for _, change := range first {
			err = errors.Join(err, change(folder))
		}
		now := time.Now()
		entries, _ := os.ReadDir(folder)
		for _, entry := range entries {
			err = errors.Join(err, os.Chtimes(filepath.Join(folder, entry.Name()), now, now))
		}
		return errors.Join(err, os.Chtimes(filepath.Join(folder, name), now, now.Add(time.Minute)))
	}
}

// copiedAt gives .metadata a time, and the three ranks' files so much later ones.
func copiedAt(first, second, third time.Duration) func(string) error {
	return func(folder string) (err error) {
		now := time.Now()
		for name, after := range map[string]time.Duration{".metadata": 0, "__0_0.distcp": first, "__1_0.distcp": second, "__2_0.distcp": third} {
			err = errors.Join(err, os.Chtimes(filepath.Join(folder, name), now, now.Add(after)))
		}
		return err
	}
}

// tiedInside is what save_model writes for two tables that share a weight inside a module "sparse".
func tiedInside(folder string) error {
	header := safetensors.Header{
		Tensors:  []safetensors.Tensor{{Name: "sparse.shops.weight", Type: "F32", Shape: []int64{1, 8}, Bytes: 32}},
		Metadata: map[string]string{"sparse.users.weight": "sparse.shops.weight"},
	}
	return write(wholeFile, string(append(header.Encode(), make([]byte, 32)...)))(folder)
}

func TestAFolderOfTwoSavesOrHalfOfOneIsRefused(t *testing.T) {
	marker := write(shardFile(2, 3)+".aria2", "")
	for name, c := range map[string]struct {
		attempt
		want string
	}{
		"a killed save over ranks":  {attempt{folder: "dcp-distcp", change: writtenLater("__0_0.distcp")}, "later save into this folder"},
		"a killed save over a copy": {attempt{folder: "dcp-distcp", change: copiedAt(time.Hour, 2*time.Minute, 3*time.Minute)}, "later save into this folder"},
		"a killed save over shards": {attempt{folder: "hub-sharded", change: writtenLater(shardFile(1, 3))}, "later save into this folder"},
		"the same, by its files": {
			attempt{folder: "hub-sharded", change: writtenLater(shardFile(1, 3)), files: []string{shardFile(1, 3), shardFile(2, 3), shardFile(3, 3)}}, "later save into this folder",
		},
		"a save without collectives":  {attempt{folder: "dcp-distcp", change: write("__0.metadata", "")}, "use_collectives"},
		"a .metadata being written":   {attempt{folder: "dcp-distcp", change: write(".metadata.tmp", "")}, "has not finished"},
		"both formats":                {attempt{folder: "dcp-distcp", change: bring("plain/"+wholeFile, wholeFile)}, "holds both"},
		"a newer pickle":              {attempt{folder: "plain", change: writtenLater("pytorch_model.bin", write("pytorch_model.bin", ""))}, "may be a later save"},
		"half a download, by index":   {attempt{folder: "hub-sharded", change: marker, files: []string{indexFile}}, "has not finished"},
		"half a download, by name":    {attempt{folder: "plain", change: write(wholeFile+".aria2", ""), files: []string{wholeFile}}, "has not finished"},
		"half a download of a rank":   {attempt{folder: "dcp-distcp", change: write("__1_0.distcp.aria2", "")}, "has not finished"},
		"a tie inside another module": {attempt{folder: "plain", change: tiedInside}, "--rename sparse.users.weight=users.weight"},
	} {
		t.Run(name, func(t *testing.T) {
			if rows, err := c.run(t); err == nil || !strings.Contains(err.Error(), c.want) {
				t.Errorf("want a refusal with %q, and got %d rows: %v", c.want, len(rows), err)
			}
		})
	}
}

func TestAKilledSaveSoonAfterASlowCopyIsRefused(t *testing.T) {
	a := attempt{folder: "dcp-distcp", change: copiedAt(6*time.Minute, 2*time.Minute, 3*time.Minute)}
	if _, err := a.run(t); err == nil {
		t.Error("the folder passed for one copy")
	}
}

func TestEachRemedyForSuchAFolderWorks(t *testing.T) {
	for name, a := range map[string]attempt{
		"a copy's times":       {folder: "dcp-distcp", change: writtenLater("__0_0.distcp"), job: Import{IgnoreTimes: true}},
		"a slow copy":          {folder: "dcp-distcp", change: copiedAt(time.Minute, 2*time.Minute, 3*time.Minute), job: Import{IgnoreTimes: true}},
		"naming .metadata":     {folder: "dcp-distcp", change: bring("plain/"+wholeFile, wholeFile), files: []string{".metadata"}},
		"a later optimizer.pt": {folder: "plain", change: writtenLater("optimizer.pt", write("optimizer.pt", ""))},
		"naming the tie":       {folder: "plain", change: tiedInside, job: Import{Renames: map[string]string{"sparse.users.weight": "users.weight"}}},
		"a dict of optimizers": {folder: "plain", change: beside("optimizer.dense.state.tower.0.bias.exp_avg", "F32", 0, 4)},
		"a list of optimizers": {folder: "plain", change: beside("optimizers.0.state.tower.0.bias.exp_avg", "F32", 0, 4)},
	} {
		if rows, err := a.run(t); err != nil || rows["users 0"] == nil {
			t.Errorf("%s gives %d rows: %v", name, len(rows), err)
		}
	}
}

func TestAnImportNamesAllThatItLeavesOut(t *testing.T) {
	var notes []string
	change := func(folder string) error {
		return errors.Join(beside("opt.state.0.exp_avg", "F32", 0, 4)(folder), os.Mkdir(filepath.Join(folder, "step-9"), 0o700))
	}
	_, err := attempt{folder: "plain", change: change, job: Import{Note: func(text string) { notes = append(notes, text) }}}.run(t)
	for _, want := range []string{"opt.state.0.exp_avg", "step-9", "medium, narrow, wide"} {
		if err != nil || !strings.Contains(strings.Join(notes, "\n"), want) {
			t.Errorf("no word of %s in %q: %v", want, notes, err)
		}
	}
}

func TestNoFlippedBitInADistributedCheckpointChangesARow(t *testing.T) {
	folder := t.TempDir()
	if err := os.CopyFS(folder, os.DirFS("testdata/checkpoints/dcp-distcp")); err != nil {
		t.Fatal(err)
	}
	job := Import{Paths: []string{folder}, IgnoreTimes: true}
	want, err := checkedRows(t, job, checkpointTables)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"__1_0.distcp", ".metadata"} {
		file, err := os.OpenFile(filepath.Join(folder, name), os.O_RDWR, 0)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		whole, _ := os.ReadFile(file.Name())
		for at, sound := range whole {
			_, _ = file.WriteAt([]byte{sound ^ 16}, int64(at))
			if got, err := checkedRows(t, job, checkpointTables); err == nil && !maps.EqualFunc(got, want, slices.Equal) {
				t.Fatalf("damage at byte %d of %s gives other rows", at, name)
			}
			_, _ = file.WriteAt([]byte{sound}, int64(at))
		}
	}
}

func TestAHugeIntegerInMetadataIsRefused(t *testing.T) {
	huge := "\x80\x04\x8b\x00\x00\x20\x00" + strings.Repeat("\x7f", 2<<20) + "."
	if _, err := (attempt{folder: "dcp-distcp", change: write(".metadata", huge)}).run(t); err == nil || !strings.Contains(err.Error(), "opcode 0x8b") {
		t.Error(err)
	}
}

func TestRanksAreToldFromTheIDsAfterAResumeOnFewer(t *testing.T) {
	one := func(s *source) *tensor {
		return &tensor{shards: []shard{{Tensor: safetensors.Tensor{Shape: []int64{6}}, corner: []int64{0}, source: s}}}
	}
	gathered, ofOneRank := one(&source{}), one(&source{header: safetensors.Header{Metadata: map[string]string{shardingKey: "{}"}}})
	few := []uint64{1, freeSlot, freeSlot, freeSlot, freeSlot, freeSlot}
	for name, c := range map[string]struct {
		sorted    *tensor
		ids, want []uint64
	}{
		"two ranks, gathered":     {gathered, []uint64{1, 2, freeSlot, 7, 8, freeSlot}, []uint64{3, 6}},
		"resumed on one":          {gathered, []uint64{1, 2, 7, 8, 9, freeSlot}, []uint64{6}},
		"with few ids":            {ofOneRank, few, []uint64{6}},
		"which may be either one": {gathered, few, nil},
	} {
		if got, found := rankBounds(c.sorted, c.ids, []uint64{0, 3, 6, math.MaxUint64}); found != (c.want != nil) || found && !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, %t", name, got, found)
		}
	}
}

// A second save has replaced one shard before the first wrote its index, and has then stopped.
func TestTwoSavesThatOverlappedAreRefused(t *testing.T) {
	if knownbug.StillFails(t, "pass for one") {
		return
	}
	replaceShard := func(folder string) error {
		path := filepath.Join(folder, shardFile(2, 3))
		shard, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		shard[len(shard)-4] ^= 1
		return os.WriteFile(path, shard, 0o600)
	}
	if _, err := (attempt{folder: "hub-sharded", change: writtenLater(indexFile, replaceShard)}).run(t); err == nil {
		t.Error("the shards of two saves pass for one")
	}
}
