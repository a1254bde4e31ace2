package snapshot

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"unicode/utf16"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/tower"
	"github.com/larkfeed/freshet/internal/tool/safetensors"
)

// These tests import what the real libraries wrote: see testdata/write_checkpoints.py.

var checkpointTables = []client.Table{
	{Name: "users", Format: client.FP32, Dimension: 8},
	{Name: "shops", Format: client.FP32, Dimension: 8},
	{Name: "tower", Format: client.FP32},
	{Name: "narrow", Format: client.Int8, Dimension: 8},
	{Name: "medium", Format: client.Int8, Dimension: 16},
	{Name: "wide", Format: client.Int8, Dimension: 24},
}

const (
	indexFile = "model.safetensors.index.json"
	wholeFile = "model.safetensors"
)

func shardFile(number, total int) string {
	return fmt.Sprintf("model-%05d-of-%05d.safetensors", number, total)
}

func rankFile(rank int) string { return fmt.Sprintf("shard-%05d-%s", rank, shardFile(1, 1)) }

// attempt is an import of a copy of one of the folders.
type attempt struct {
	folder string
	// files is empty for the whole folder.
	files []string
	// change is done to the copy first.
	change func(folder string) error
	job    Import
}

// run returns the weights that would be published, by table and id, and the tower's layout.
func (a attempt) run(t *testing.T) (map[string][]float32, error) {
	folder := t.TempDir()
	err := os.CopyFS(folder, os.DirFS(filepath.Join("testdata/checkpoints", a.folder)))
	if err == nil && a.change != nil {
		err = a.change(folder)
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range a.files {
		a.job.Paths = append(a.job.Paths, filepath.Join(folder, name))
	}
	if a.files == nil {
		a.job.Paths = []string{folder}
	}
	return checkedRows(t, a.job, checkpointTables)
}

func checkedRows(t *testing.T, job Import, tables []client.Table) (map[string][]float32, error) {
	files, err := job.survey(tables)
	if err != nil {
		return nil, err
	}
	ids, err := newCensus(1)
	if err != nil {
		t.Fatal(err)
	}
	defer ids.file.Close()
	if err := files.check(t.Context(), ids, &Progress{}); err != nil {
		return nil, err
	}
	var mu sync.Mutex
	weights := map[string][]float32{}
	return weights, files.eachChunk(t.Context(), &Progress{}, (*source).verify, func(_ context.Context, rows fileRows) error {
		mu.Lock()
		defer mu.Unlock()
		width := len(rows.Values) / len(rows.IDs)
		for i, id := range rows.IDs {
			weights[fmt.Sprint(rows.table.Name, " ", id)] = client.Decode(nil, rows.table.Format, rows.Values[i*width:][:width])
		}
		layouts, err := rows.layouts()
		if layouts != nil {
			weights[rows.table.Name+" layout"] = client.Decode(nil, client.FP32, tower.EncodeLayouts(row.FP32, layouts))
		}
		return err
	})
}

func remove(names ...string) func(string) error {
	return func(folder string) (err error) {
		for i := 0; i < len(names) && err == nil; i++ {
			err = os.Remove(filepath.Join(folder, names[i]))
		}
		return err
	}
}

func write(name, text string) func(string) error {
	return func(folder string) error { return os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600) }
}

func rewrite(name string, edit func(string) string) func(string) error {
	return func(folder string) error {
		text, err := os.ReadFile(filepath.Join(folder, name))
		if err != nil {
			return err
		}
		return write(name, edit(string(text)))(folder)
	}
}

func firstHalf(text string) string { return text[:len(text)/2] }

func replace(name, old, new string) func(string) error {
	return rewrite(name, func(text string) string { return strings.Replace(text, old, new, 1) })
}

// bring copies in a file of any of the folders.
func bring(from, name string) func(string) error {
	return func(folder string) error {
		text, err := os.ReadFile(filepath.Join("testdata/checkpoints", from))
		if err != nil {
			return err
		}
		return write(name, string(text))(folder)
	}
}

// link moves a file to "blob", and leaves a link to target, as Hugging Face's cache does.
func link(name, target string) func(string) error {
	return func(folder string) error {
		if err := os.Rename(filepath.Join(folder, name), filepath.Join(folder, "blob")); err != nil {
			return err
		}
		return os.Symlink(target, filepath.Join(folder, name))
	}
}

// beside adds a file with one tensor, whose elements are first, first+1 and so on if it is I64.
func beside(name, tensorType string, first uint64, shape ...int64) func(string) error {
	data := make([]byte, safetensors.Volume(shape)*safetensors.ElementBytes(tensorType))
	for i := 0; tensorType == "I64" && i < len(data)/8; i++ {
		binary.LittleEndian.PutUint64(data[8*i:], first+uint64(i))
	}
	return addTensor(name, tensorType, shape, data)
}

// integers adds a file with one I64 tensor.
func integers(name string, values ...int64) func(string) error {
	data, _ := binary.Append(nil, binary.LittleEndian, values)
	return addTensor(name, "I64", []int64{int64(len(values))}, data)
}

func addTensor(name, tensorType string, shape []int64, data []byte) func(string) error {
	header := safetensors.Header{Tensors: []safetensors.Tensor{{Name: name, Type: tensorType, Shape: shape, Bytes: int64(len(data))}}}
	return write("more"+suffix, string(append(header.Encode(), data...)))
}

// only imports one tensor as a table, and leaves all else out.
func only(tensor, table string) Import {
	return Import{Tables: []string{table}, Renames: map[string]string{tensor: table + ".weight"}}
}

func withInt8Layout(job Import, layout Int8Layout) Import {
	job.Int8Layout = layout
	return job
}

var (
	onlyUsers  = Import{Tables: []string{"users"}}
	bothTables = Import{Tables: []string{"users", "shops"}}
	threeRanks = Import{Ranks: 3}
	gptAsUsers = only("transformer.wte.weight", "users")
	bagNames   = map[string]string{"embedding_bags.users.weight": "users", "embedding_bags.shops.weight": "shops"}
)

const (
	bag        = "embedding_bags.t.weight"
	managedBag = "_embedding_module." + bag
	sortedIDs  = "_managed_collision_collection._managed_collision_modules.t._mch_sorted_raw_ids"
)

func TestAModelGivesTheSameRowsHoweverItWasSaved(t *testing.T) {
	plain, plainUsers, plainIDs := attempt{folder: "plain"}, attempt{folder: "plain", job: onlyUsers}, attempt{folder: "plain-ids"}
	utf16Text := func(text string) string {
		encoded, _ := binary.Append(nil, binary.LittleEndian, utf16.Encode([]rune("\ufeff"+text)))
		return string(encoded)
	}
	tied := Import{Renames: map[string]string{"users.weight": "users.weight"}}
	keyed := Import{Tables: []string{"users"}, Renames: map[string]string{"users-values": "users.weight", "users-keys": "users.ids"}}
	for name, c := range map[string]struct {
		saved, want attempt
		tolerance   float64
	}{
		"shards, with a tower across two": {saved: attempt{folder: "hub-sharded"}, want: plain},
		"PyTorch's own format":            {saved: attempt{folder: "dcp-distcp"}, want: plainUsers},
		"a trainer's whole state":         {saved: attempt{folder: "trainer-distcp"}, want: plain},
		"TorchRec, with no renames":       {saved: attempt{folder: "torchrec-sharded-distcp"}, want: attempt{folder: "plain", job: bothTables}},
		"TorchRec's two shards a rank":    {saved: attempt{folder: "torchrec-two-shards-a-rank-distcp"}, want: attempt{folder: "plain", job: bothTables}},
		"shards, by their index":          {saved: attempt{folder: "hub-sharded", files: []string{indexFile}}, want: plain},
		"shards, each named":              {saved: attempt{folder: "hub-sharded", files: []string{shardFile(3, 3), shardFile(1, 3), shardFile(2, 3)}}, want: plain},
		"shards with no index":            {saved: attempt{folder: "hub-sharded", change: remove(indexFile)}, want: plain},
		"a shard of an earlier save":      {saved: attempt{folder: "hub-sharded", change: bring("plain-ids/"+wholeFile, shardFile(5, 5))}, want: plain},
		"a shard that is a link":          {saved: attempt{folder: "hub-sharded", change: link(shardFile(1, 3), "blob")}, want: plain},
		"an index in UTF-16":              {saved: attempt{folder: "hub-sharded", change: rewrite(indexFile, utf16Text)}, want: plain},
		"a copy made on macOS":            {saved: attempt{folder: "plain", change: write("._"+wholeFile, "Mac OS X")}, want: plain},
		"ids in another shard":            {saved: attempt{folder: "hub-ids-apart"}, want: plainIDs},
		"keys that were renamed":          {saved: attempt{folder: "hash-table", job: keyed}, want: plainIDs},
		"tied tables":                     {saved: attempt{folder: "safetensors-tied", job: Import{Tables: bothTables.Tables, Renames: tied.Renames}}, want: attempt{folder: "plain-untied", job: bothTables}},
		"ties noted in an index":          {saved: attempt{folder: "hub-tied", job: tied}, want: attempt{folder: "safetensors-tied", job: tied}},
		"transformers":                    {saved: attempt{folder: "transformers-sharded", job: gptAsUsers}, want: plainUsers},
		"a file beside an old index":      {saved: attempt{folder: "transformers-old-index", files: []string{wholeFile}, job: gptAsUsers}, want: plainUsers},
		"one variant": {
			saved: attempt{folder: "transformers-sharded-variants", files: []string{"model.safetensors.index.ema.json"}, job: gptAsUsers}, want: plainUsers,
		},
		"ranks' rows":          {saved: attempt{folder: "dcp-rows", job: threeRanks}, want: plain},
		"ranks' columns":       {saved: attempt{folder: "dcp-columns", job: threeRanks}, want: plain},
		"ranks' replicas":      {saved: attempt{folder: "dcp-replicas", job: threeRanks}, want: plain},
		"ranks, consolidated":  {saved: attempt{folder: "dcp-consolidated"}, want: plain},
		"TorchRec's shards":    {saved: attempt{folder: "torchrec-sharded", job: Import{Ranks: 3, Renames: bagNames}}, want: attempt{folder: "plain", job: bothTables}},
		"positions from 0":     {saved: attempt{folder: "plain", change: beside("position_ids", "I64", 0, 1, 10), job: onlyUsers}, want: plainUsers},
		"an optimizer's state": {saved: attempt{folder: "plain", change: beside("users.weight.exp_avg", "F32", 0, 10, 8), job: onlyUsers}, want: plainUsers},
		"an optimizer as opt":  {saved: attempt{folder: "plain", change: beside("opt.state.tower.0.bias.exp_avg", "F32", 0, 4)}, want: plain},
		"another module":       {saved: attempt{folder: "plain", change: beside("users_scale.weight", "F32", 0, 10, 1), job: onlyUsers}, want: plainUsers},
		"unrelated integers":   {saved: attempt{folder: "plain", change: integers("cross.order", 5, 6, 5, 8), job: onlyUsers}, want: plainUsers},
		"many large integers":  {saved: attempt{folder: "plain", change: beside("bucket_edges", "I64", 500, 99), job: onlyUsers}, want: plainUsers},
		"an ignored companion": {saved: attempt{folder: "plain", change: beside("labels", "I64", 5, 10), job: Import{Ignore: []string{"lab*"}}}, want: plain},
		"FBGEMM's int8":        {saved: attempt{folder: "fbgemm"}, want: attempt{folder: "fbgemm-lookups"}, tolerance: 1e-6},
		"TorchRec's int8": {
			saved: attempt{folder: "torchrec-int8", job: withInt8Layout(only(bag, "wide"), TorchRec)}, want: attempt{folder: "torchrec-int8-lookups"}, tolerance: 1e-6,
		},
	} {
		t.Run(name, func(t *testing.T) {
			want, err := c.want.run(t)
			if err != nil || len(want) == 0 {
				t.Fatalf("the reference gives %d rows: %v", len(want), err)
			}
			got, err := c.saved.run(t)
			if err != nil {
				t.Fatal(err)
			}
			near := func(a, b float32) bool { return math.Abs(float64(a-b)) <= c.tolerance }
			if !maps.EqualFunc(got, want, func(a, b []float32) bool { return slices.EqualFunc(a, b, near) }) {
				t.Errorf("got %v\nwant %v", got, want)
			}
		})
	}
}

func TestFilesThatMayNotBeTheModelAreRefusedWithTheCauseAndTheRemedy(t *testing.T) {
	slotsAsIDs := Import{Tables: []string{"shops"}, Renames: map[string]string{managedBag: "shops", sortedIDs: "shops.ids"}}
	halfAMap := Import{Tables: []string{"shops"}, Renames: map[string]string{managedBag: "shops"}, Ignore: []string{"*_mapping"}}
	twoTablesOfKeys := Import{Renames: map[string]string{"users-values": "users", "users-keys": "users.ids", "users-context": "shops"}}
	secondMatrix := func(job Import) attempt {
		return attempt{folder: "hash-table", change: beside("users-context", "F32", 0, 10, 8), job: job}
	}
	withAverage := func(folder string) error {
		return errors.Join(
			beside("ema.users.weight", "F32", 0, 10, 8)(folder),
			os.Rename(filepath.Join(folder, "more"+suffix), filepath.Join(folder, "ema"+suffix)),
			beside("model.users.weight", "F32", 0, 10, 8)(folder),
		)
	}
	besideUsers := func(change func(string) error) attempt {
		return attempt{folder: "plain", change: change, job: onlyUsers}
	}
	for name, c := range map[string]struct {
		attempt
		cause, remedy string
	}{
		"a missing shard":            {attempt{folder: "hub-sharded", change: remove(shardFile(2, 3))}, "shops.weight", "copy that file"},
		"a missing shard, no index":  {attempt{folder: "hub-sharded", change: remove(shardFile(3, 3), indexFile)}, "00003-of-00003 is missing", "give them all"},
		"a shard that is not named":  {attempt{folder: "hub-sharded", files: []string{shardFile(1, 3), shardFile(3, 3)}}, "shops.weight", "give them all"},
		"a shard of another save":    {attempt{folder: "hub-sharded", change: bring("plain-ids/"+wholeFile, shardFile(1, 3))}, "users.ids", "copy the whole folder"},
		"a tensor in no shard":       {attempt{folder: "hub-sharded", change: replace(indexFile, `"users.weight"`, `"tower.9.bias": "`+shardFile(1, 3)+`", "users.weight"`)}, "lacks tower.9.bias", "copy the whole folder"},
		"an index that leads out":    {attempt{folder: "hub-sharded", change: replace(indexFile, `"model-`, `"../model-`)}, "no file of its folder", "correct the index"},
		"half an index":              {attempt{folder: "hub-sharded", change: rewrite(indexFile, func(text string) string { return text[:99] })}, indexFile, "copy the file again"},
		"a link that leads nowhere":  {attempt{folder: "hub-sharded", change: link(shardFile(1, 3), "../../blobs/0a")}, "is a link", "cp -rL"},
		"a Git LFS pointer":          {attempt{folder: "plain", change: write(wholeFile, "version https://git-lfs.github.com/spec/v1\n")}, "LFS pointer", "git lfs pull"},
		"half a download":            {attempt{folder: "plain", change: write("more.safetensors.part", "")}, "more.safetensors.part", "finish it"},
		"another program's manifest": {attempt{folder: "plain", change: write(manifestName, `{"model": "x"}`)}, manifestName, "name the safetensors files"},
		"an old index":               {attempt{folder: "transformers-old-index", job: gptAsUsers}, "earlier save", "give the one to import"},
		"an old file":                {attempt{folder: "transformers-old-file", job: gptAsUsers}, "earlier save", "give the one to import"},
		"two variants":               {attempt{folder: "transformers-variants", job: gptAsUsers}, "transformer.wte.weight", "name only one"},
		"two sharded variants":       {attempt{folder: "transformers-sharded-variants", job: gptAsUsers}, "several models", "give the index"},
		"two towers":                 {attempt{folder: "plain", change: bring("plain/"+wholeFile, "ema"+suffix), job: Import{Tables: []string{"tower"}}}, "tower.0.bias", "name only one"},
		"an adapter beside its base": {attempt{folder: "peft-beside-base", job: onlyUsers}, "lora_embedding", "merge_and_unload"},
		"the base of an adapter":     {attempt{folder: "peft-state-dict", job: only("base_model.model.users.base_layer.weight", "users")}, "base_layer", "merge_and_unload"},
		"a tie, or a slice":          {attempt{folder: "safetensors-tied"}, "memory of shops.weight", "--rename users.weight=users.weight"},
		"a model and its average":    {attempt{folder: "plain", change: withAverage, job: Import{Ignore: []string{"users.weight"}}}, "ema.users.weight and model.users.weight", "--ignore 'ema.*'"},
		"a quantised tower":          {attempt{folder: "quanto"}, "tower.0.weight._data", "as F32"},

		"ranks that nobody counted": {attempt{folder: "dcp-rows"}, "one rank's part", "--ranks"},
		"no last rank":              {attempt{folder: "dcp-rows", change: remove(rankFile(3)), job: threeRanks}, "one of 2 files", "all ranks"},
		"no middle rank":            {attempt{folder: "dcp-rows", change: remove(rankFile(2)), job: Import{Ranks: 2}}, "shard is missing", "all ranks"},
		"no first rank":             {attempt{folder: "dcp-columns", change: remove(rankFile(1)), job: Import{Ranks: 2}}, "shard is missing", "all ranks"},
		"a rank of an earlier save": {attempt{folder: "dcp-rows", change: bring("dcp-columns/"+rankFile(3), rankFile(4)), job: Import{Ranks: 4}}, "overlap", "empty folder"},
		"ranks that shared a file":  {attempt{folder: "dcp-overwritten"}, "users.weight", "save_distributed=True"},
		"two shards on one rank":    {attempt{folder: "torchrec-two-shards-a-rank", job: Import{Ranks: 1, Renames: bagNames}}, "embedding_bags.", "gather the tensor"},
		"a .distcp":                 {attempt{folder: "dcp-distcp", files: []string{"__0_0.distcp"}}, ".distcp", "give the folder"},
		"no .metadata":              {attempt{folder: "dcp-distcp", change: remove(".metadata")}, ".metadata", "hidden file"},
		"half a .metadata":          {attempt{folder: "dcp-distcp", change: rewrite(".metadata", firstHalf)}, ".metadata", "copy the folder again"},
		"no last .distcp":           {attempt{folder: "dcp-distcp", change: remove("__2_0.distcp")}, "__2_0.distcp", "no such file"},
		"half a .distcp":            {attempt{folder: "dcp-distcp", change: rewrite("__1_0.distcp", firstHalf)}, "users.weight", "copy the file again"},
		"another save's .distcp":    {attempt{folder: "dcp-distcp", change: bring("dcp-distcp/__0_0.distcp", "__2_0.distcp")}, "users.weight", "whole folder again"},
		"a transposed tensor":       {attempt{folder: "transposed-distcp"}, "users.weight", "contiguous()"},
		"two modules of one name":   {attempt{folder: "torchrec-sharded", change: beside("ema.users.weight", "F32", 0, 10, 8), job: threeRanks}, "users.weight", "--rename"},
		"torch.save":                {attempt{folder: "plain", change: bring("dcp-distcp/__0_0.distcp", "model.pt"), files: []string{"model.pt"}}, "torch.save", "save_file"},

		"a hash table's keys":      {attempt{folder: "hash-table", job: only("users-values", "users")}, "numbered from 0", "--rename users-keys=users.ids"},
		"ids under any name":       {besideUsers(beside("customers", "I64", 5, 10)), "numbered from 0", "--rename customers=users.ids"},
		"ids in another file":      {besideUsers(beside("users.ids", "I64", 5, 10)), "users.ids has no weights", "same file"},
		"a map from ids to rows":   {besideUsers(beside("id_to_row", "I64", 5, 99)), "numbered from 0", "--ignore id_to_row"},
		"a map under any name":     {besideUsers(integers("user2idx", -1, 7, -1, 2, 9, 0, -1, 1, 3, 8, 4, -1, 6, 5)), "numbered from 0", "--ignore user2idx"},
		"no id for a padding row":  {besideUsers(beside("customers", "I64", 500, 9)), "numbered from 0", "--ignore customers"},
		"ids for the first rows":   {besideUsers(beside("cross.order", "I64", 5, 4)), "numbered from 0", "--ignore cross.order"},
		"pairs of id and row":      {besideUsers(beside("index", "I64", 500, 10, 2)), "numbered from 0", "--ignore index"},
		"loose ids as floats":      {besideUsers(beside("customer_ids", "F64", 0, 10)), "customer_ids", "ids as I64"},
		"loose ids as bytes":       {besideUsers(beside("ids", "U8", 0, 10)), "with ids", "ids as I64"},
		"keys of another matrix":   {secondMatrix(only("users-context", "shops")), "numbered from 0", "--rename users-keys=shops.ids"},
		"keys of two tables":       {secondMatrix(twoTablesOfKeys), "numbered from 0", "--table shops"},
		"a key-value table's ids":  {besideUsers(beside("users.weight_id", "I64", 5, 10, 1)), "numbered from 0", "--rename users.weight_id=users.ids"},
		"keys that are floats":     {besideUsers(beside("users_keys", "F32", 0, 10)), "users_keys", "ids as I64"},
		"scales":                   {besideUsers(beside("users.weight.absmax", "F32", 0, 1)), "users.weight.absmax", "as F32"},
		"scales under any name":    {besideUsers(beside("row_scales", "F32", 0, 10)), "row_scales", "as F32"},
		"an adapter's matrix":      {besideUsers(beside("users.lora.A", "F32", 0, 2, 10)), "users.lora.A", "as F32"},
		"pruning":                  {besideUsers(beside("_itep_module.users_itp_address_lookup", "I64", 5, 99)), "a row for each slot", "users.ids"},
		"half a map of slots":      {attempt{folder: "torchrec-mch", job: halfAMap}, sortedIDs, "shops.ids"},
		"sorted ids taken for ids": {attempt{folder: "torchrec-mch", job: slotsAsIDs}, "a row for each slot", "shops.ids"},
		"hashed collisions":        {attempt{folder: "torchrec-hash-zch", job: only(managedBag, "shops")}, "_hash_zch_identities", "shops.ids"},

		"TorchRec's int8":         {attempt{folder: "torchrec-int8", job: only(bag, "wide")}, bag, "--int8-layout torchrec"},
		"TorchRec's int4":         {attempt{folder: "torchrec-int4", job: only(bag, "narrow")}, bag, "before they were quantised"},
		"TorchRec's fp16":         {attempt{folder: "torchrec-fp16", job: only(bag, "narrow")}, bag, "before they were quantised"},
		"TorchRec's split scales": {attempt{folder: "torchrec-int8-split", job: only(bag, "medium")}, "weight_qbias", "as F32"},
		"FBGEMM's as TorchRec's":  {attempt{folder: "fbgemm", job: Import{Tables: []string{"wide"}, Int8Layout: TorchRec}}, "wide does not have", "--int8-layout fbgemm"},
	} {
		t.Run(name, func(t *testing.T) {
			rows, err := c.run(t)
			if err == nil || !strings.Contains(err.Error(), c.cause) || !strings.Contains(err.Error(), c.remedy) || strings.Contains(err.Error(), "%!") {
				t.Errorf("want a refusal with %q and %q, and got %d rows: %v", c.cause, c.remedy, len(rows), err)
			}
			t.Log(err)
		})
	}
}

// A large table is read in chunks, which begin and end anywhere among its shards.
func TestAnyRowsOfAShardedTensorCanBeRead(t *testing.T) {
	users := func(folder string) *tensor {
		files, err := findFiles([]string{filepath.Join("testdata/checkpoints", folder)}, nil)
		if err != nil {
			t.Fatal(err)
		}
		tensors, err := gatherTensors(files.sources)
		if err != nil {
			t.Fatal(err)
		}
		return tensors[slices.IndexFunc(tensors, func(t *tensor) bool { return t.Name == "users.weight" })]
	}
	whole := users("plain")
	for _, sharded := range []*tensor{users("dcp-rows"), users("dcp-columns")} {
		for first := range whole.Shape[0] {
			for count := int64(1); first+count <= whole.Shape[0]; count++ {
				want, _ := whole.readRows(first, count)
				if got, err := sharded.readRows(first, count); err != nil || !slices.Equal(got, want) {
					t.Errorf("%d rows from %d of %s differ: %v", count, first, sharded.source().path, err)
				}
			}
		}
	}
}
