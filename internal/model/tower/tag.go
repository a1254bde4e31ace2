package tower

// Anyone may write layer 0, so the list of layouts cannot say which weights have one. A tag does: it is a hash
// of a layout and of the layer's bytes. One row has the latest tags, oldest first, and no reader loads weights without one.
//
// Invariant: weights are tagged only by a writer that knows their layout, and before they are published.

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"math"
	"regexp"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
)

// tagWeights is the weights that a tag takes in the row. They are from 0 to 255, which any format holds.
const tagWeights = 8

// TagsID is the highest id below LayoutID in layer 0's partition. In another, a full link could keep the tags far behind the weights.
func TagsID(table row.Table, partitions int) uint64 {
	id := uint64(LayoutID - 1)
	for partition.Of(table.Key(id), partitions) != partition.Of(table.Key(0), partitions) {
		id--
	}
	return id
}

// Tag says that some bytes of layer 0 have a layout.
type Tag [tagWeights]byte

// TagOf returns the tag of a value of layer 0.
func TagOf(l Layout, value []byte) (s Tag) {
	sum := xxh3.New()
	_, _ = sum.Write(l[:]) // a hash cannot fail
	_, _ = sum.Write(value)
	binary.BigEndian.PutUint64(s[:], sum.Sum64())
	return s
}

// InEval returns the second tag of weights that a mirror has copied in eval mode. Rankers load them in that mode.
func (s Tag) InEval() (second Tag) {
	binary.BigEndian.PutUint64(second[:], xxh3.Hash(append([]byte("eval"), s[:]...)))
	return second
}

// DecodeTags returns none for a row that holds no tags.
func DecodeTags(format row.Format, value []byte) []Tag {
	if len(value) == 0 {
		return nil
	}
	weights := weight.Unpack(nil, format, value)
	if len(weights)%tagWeights != 0 {
		return nil
	}
	tags := make([]Tag, len(weights)/tagWeights)
	for i, weight := range weights {
		tags[i/tagWeights][i%tagWeights] = byte(math.Round(float64(weight)))
	}
	return tags
}

// EncodeTags returns the row that has them.
func EncodeTags(format row.Format, tags []Tag) []byte {
	weights := make([]float32, tagWeights*len(tags))
	for i := range weights {
		weights[i] = float32(tags[i/tagWeights][i%tagWeights])
	}
	return weight.Pack(nil, format, weights)
}

// RecordMark begins a row of tags in which a mirror has recorded its embeddings' options:
//
//	RecordMark | the row's last tag | the length of the text | the text, as JSON under zlib | zeros
//
// A writer that knows nothing of it adds a tag at the end, and so voids the record.
var RecordMark = Tag([]byte("trained\x01"))

// maxRecordBytes bounds what a damaged or hostile record may unpack to.
const maxRecordBytes = 16 << 20

// Record has, by a table's name without its release, each option as JSON gives it.
type Record map[string]map[string]any

// RecordIn returns nil if the row has no record, or a void one.
func RecordIn(tags []Tag) (Record, error) {
	if len(tags) < 4 || tags[0] != RecordMark || tags[1] != tags[len(tags)-1] {
		return nil, nil
	}
	var text []byte
	for _, piece := range tags[3:] {
		text = append(text, piece[:]...)
	}
	length := binary.BigEndian.Uint64(tags[2][:])
	if length > uint64(len(text)) {
		return nil, errors.New("it is cut short")
	}
	unpacked, err := zlib.NewReader(bytes.NewReader(text[:length]))
	if err != nil {
		return nil, err
	}
	if text, err = io.ReadAll(io.LimitReader(unpacked, maxRecordBytes)); err != nil {
		return nil, err
	}
	var record Record
	err = json.Unmarshal(stringOrNonFinite.ReplaceAllFunc(text, quoted), &record)
	return record, err
}

// Python writes a number that is not finite as a bare word, which is no JSON. A Record has that word as a string.
var stringOrNonFinite = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|-?Infinity|NaN`)

func quoted(word []byte) []byte {
	if word[0] == '"' {
		return word
	}
	return []byte(`"` + string(word) + `"`)
}
