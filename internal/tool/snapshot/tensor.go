package snapshot

import (
	"fmt"
	"maps"
	"slices"

	"github.com/larkfeed/freshet/internal/tool/safetensors"
)

// tensor is a whole tensor of the model, however many files it lies in.
type tensor struct {
	Name, Type string
	Shape      []int64
	Bytes      int64
	// shards cover it exactly. There is one, unless it is of a distributed checkpoint.
	shards []shard
	// tiedTo is set if the files have this tensor's values only under another name.
	tiedTo *tensor
	// derive is set if its rows are worked out from other tensors.
	derive func(first, count int64) ([]byte, error)
}

// shard is a box of a tensor's elements, as one file has it.
type shard struct {
	safetensors.Tensor
	source *source
	// corner is where it begins in the whole tensor, in each dimension.
	corner []int64
	// locate is set if the Offset of its values must be looked up.
	locate func() (int64, error)
}

// source returns the file that has the tensor, or its first shard.
func (t *tensor) source() *source { return t.shards[0].source }

// errorf returns an error that names the tensor and its file.
func (t *tensor) errorf(format string, args ...any) error {
	return fmt.Errorf("%s: %s %w", t.source().path, t.Name, fmt.Errorf(format, args...))
}

// inSave is a name within the files that were saved together.
type inSave struct{ save, name string }

// gatherTensors lists the files' tensors. It joins those that ranks saved in shards, and gives tied ones all their names.
func gatherTensors(sources []*source) ([]*tensor, error) {
	var all []*tensor
	byName := map[inSave]*tensor{}
	for _, s := range sources {
		shards, err := s.shards()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", s.path, err)
		}
		for _, part := range shards {
			key := inSave{s.save(), part.Name}
			if byName[key] == nil || !s.isDistributed() {
				byName[key] = &tensor{Name: part.Name, Type: part.Type, Shape: part.Shape, Bytes: part.Bytes}
				all = append(all, byName[key])
			}
			byName[key].shards = append(byName[key].shards, part)
		}
	}
	for _, t := range all {
		if t.source().isDistributed() || len(t.shards) > 1 {
			if err := t.joinShards(); err != nil {
				return nil, err
			}
		}
	}
	return append(all, tiedTensors(all, byName)...), nil
}

// tiedTensors returns a tensor for each name that the writer left out because it shares its values with another.
// The metadata then maps the name that was left out to the one that was kept.
func tiedTensors(stored []*tensor, byName map[inSave]*tensor) (tied []*tensor) {
	otherNames := map[*source]map[string][]string{}
	for _, kept := range stored {
		s := kept.source()
		if otherNames[s] == nil {
			otherNames[s] = s.metadataKeysByValue()
		}
		for _, name := range otherNames[s][kept.Name] {
			if byName[inSave{s.save(), name}] == nil {
				other := *kept
				other.Name, other.tiedTo = name, kept
				tied = append(tied, &other)
			}
		}
	}
	return tied
}

// metadataKeysByValue inverts the metadata of a file and of its index.
func (s *source) metadataKeysByValue() map[string][]string {
	metadata := map[string]string{}
	if s.index != nil {
		for key, value := range s.index.Metadata {
			metadata[key] = fmt.Sprint(value)
		}
	}
	maps.Copy(metadata, s.header.Metadata)
	keys := map[string][]string{}
	for _, key := range slices.Sorted(maps.Keys(metadata)) {
		keys[metadata[key]] = append(keys[metadata[key]], key)
	}
	return keys
}

// readAll returns the tensor's bytes, in row-major order.
func (t *tensor) readAll() ([]byte, error) {
	if len(t.shards) == 1 && t.derive == nil {
		return t.shards[0].read(0, t.Bytes)
	}
	return t.readRows(0, t.Shape[0])
}

// readRows returns the bytes of t[first:first+count].
func (t *tensor) readRows(first, count int64) ([]byte, error) {
	if t.derive != nil {
		return t.derive(first, count)
	}
	if t.Bytes == 0 {
		return nil, nil
	}
	width := t.Bytes / t.Shape[0]
	if len(t.shards) == 1 {
		return t.shards[0].read(first*width, count*width)
	}
	rows := make([]byte, count*width)
	for _, part := range t.shards {
		from, to := max(first, part.corner[0]), min(first+count, part.corner[0]+part.Shape[0])
		if from >= to || part.Bytes == 0 {
			continue
		}
		partWidth := part.Bytes / part.Shape[0]
		values, err := part.read((from-part.corner[0])*partWidth, (to-from)*partWidth)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", part.source.path, err)
		}
		for row := from; row < to; row++ {
			paste(rows[(row-first)*width:][:width], t.Shape[1:], values[(row-from)*partWidth:][:partWidth], part.Shape[1:], part.corner[1:])
		}
	}
	return rows, nil
}

// paste copies a box of elements into a larger array, at a corner. Both are in row-major order.
func paste(array []byte, arrayShape []int64, box []byte, boxShape, corner []int64) {
	if len(array) == len(box) {
		copy(array, box)
		return
	}
	arrayStride, boxStride := int64(len(array))/arrayShape[0], int64(len(box))/boxShape[0]
	if arrayStride == boxStride {
		copy(array[corner[0]*arrayStride:], box)
		return
	}
	for i := range boxShape[0] {
		paste(array[(corner[0]+i)*arrayStride:][:arrayStride], arrayShape[1:], box[i*boxStride:][:boxStride], boxShape[1:], corner[1:])
	}
}

func (s shard) read(offset, length int64) ([]byte, error) {
	file, err := s.source.open()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if s.locate != nil {
		if s.Offset, err = s.locate(); err != nil {
			return nil, fmt.Errorf("%s %w", s.Name, err)
		}
	}
	values := make([]byte, length)
	_, err = file.ReadAt(values, s.Offset+offset)
	return values, err
}
