package snapshot

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/larkfeed/freshet/internal/tool/safetensors"
)

// torch.distributed.checkpoint's HuggingFaceStorageWriter has each rank write its own shard of a tensor, under the whole
// tensor's name. A file's metadata says where each shard begins. Nothing says how large the whole is, or how many ranks there were.

// shardingKey has JSON such as {"users.weight": {"saved_offsets": [500, 0]}}.
const shardingKey = "DCP_SHARDING_INFO"

func (s *source) isDistributed() bool { return s.chunks != nil || s.header.Metadata[shardingKey] != "" }

// shards returns the file's tensors, each with its place in the whole.
func (s *source) shards() ([]shard, error) {
	if s.chunks != nil {
		return s.chunkShards(), nil
	}
	var sharding map[string]struct {
		Offsets []int64 `json:"saved_offsets"`
	}
	if s.isDistributed() {
		if err := json.Unmarshal([]byte(s.header.Metadata[shardingKey]), &sharding); err != nil {
			return nil, fmt.Errorf("its %s cannot be read (%w): save the checkpoint again", shardingKey, err)
		}
	}
	var shards []shard
	for _, t := range s.header.Tensors {
		corner := make([]int64, len(t.Shape))
		if s.isDistributed() {
			corner = sharding[t.Name].Offsets
		}
		outOfRange := slices.ContainsFunc(corner, func(offset int64) bool { return offset < 0 || offset > 1<<60 })
		if len(corner) != len(t.Shape) || outOfRange {
			return nil, fmt.Errorf("its %s gives %s the offsets %v, which do not fit the shape %v: save the checkpoint again", shardingKey, t.Name, corner, t.Shape)
		}
		shards = append(shards, shard{Tensor: t, source: s, corner: corner})
	}
	return shards, nil
}

// joinShards works out the whole tensor's shape, and fails unless the shards cover that exactly once.
func (t *tensor) joinShards() error {
	t.Shape, t.Bytes = make([]int64, len(t.Shape)), 0
	for i, part := range t.shards {
		if part.Type != t.Type || len(part.Shape) != len(t.Shape) {
			return t.errorf("is %s%v in %s, so the files are of different saves: save into an empty folder", part.Type, part.Shape, part.source.path)
		}
		if at := slices.IndexFunc(t.shards[:i], part.overlaps); at >= 0 {
			return t.errorf("has shards that overlap, in %s and %s, so the files are of different saves: save into an empty folder", t.shards[at].source.path, part.source.path)
		}
		for d := range t.Shape {
			t.Shape[d] = max(t.Shape[d], part.corner[d]+part.Shape[d])
		}
		t.Bytes += part.Bytes
	}
	size := safetensors.ElementBytes(t.Type)
	if size == 0 {
		return nil // A tensor of an unknown type is never read.
	}
	whole := big.NewInt(size)
	for _, length := range t.Shape {
		whole.Mul(whole, big.NewInt(length))
	}
	if whole.Cmp(big.NewInt(t.Bytes)) != 0 {
		return t.errorf("is at least %v, and its shards have only %d of those %d bytes, so a rank's shard is missing: give the files of all ranks. "+
			"If they are all there, a rank had several shards and saved one: gather the tensor before saving it", t.Shape, t.Bytes, whole)
	}
	return nil
}

func (s shard) overlaps(other shard) bool {
	for d := range s.Shape {
		if max(s.corner[d], other.corner[d]) >= min(s.corner[d]+s.Shape[d], other.corner[d]+other.Shape[d]) {
			return false
		}
	}
	return true
}

// checkRanks fails unless a distributed checkpoint with no index has the files of as many ranks as the operator says.
//
// Without its last rank's file, such a checkpoint looks just like a whole one of a model with fewer rows or tables.
func checkRanks(sources []*source, ranks int) error {
	saves := map[string][]*source{}
	for _, s := range sources {
		if s.isDistributed() && s.index == nil && s.chunks == nil {
			saves[s.save()] = append(saves[s.save()], s)
		}
	}
	if len(saves) == 0 && ranks != 0 {
		return errors.New("--ranks: the files are not those that ranks save with save_distributed=True: leave the flag out")
	}
	const otherwise = "or save with enable_consolidation=True"
	for _, files := range saves {
		what := files[0].path
		if tensors := files[0].header.Tensors; len(tensors) > 0 {
			what += ", which has " + tensors[0].Name + ","
		}
		if ranks == 0 {
			return fmt.Errorf("%s is one rank's part of a checkpoint, and nothing in the files would show that the last rank's is missing: "+
				"say with --ranks how many ranks wrote files, %s", what, otherwise)
		}
		if want := ranks * max(files[0].series.total, 1); len(files) != want {
			return fmt.Errorf("%s is one of %d files, and %d ranks write %d: give the files of all ranks and of one save, %s", what, len(files), ranks, want, otherwise)
		}
	}
	return nil
}
