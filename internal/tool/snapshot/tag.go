package snapshot

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"math"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// Anyone may write a dense table's layer 0, so its list of layouts cannot say which weights have one.
// A tag does: it is a hash of a layout and of the layer's bytes. One row has the latest tags,
// oldest first, and load_dense loads no weights without one.
//
// Invariant: weights are tagged only by a writer that knows their layout, and before they are published.
//
// Python's freshet/torch/layout.py keeps the same row, with the same hashes.
const (
	// tagWeights is the weights that a tag takes in the row. They are from 0 to 255, which any format holds.
	tagWeights = 8
	mostTags   = 1024
)

// tagsID is the highest id below layoutID in layer 0's partition. In another, a full link could keep the tags far behind the weights.
func tagsID(table client.Table, partitions int) uint64 {
	keys, id := idOf(table), uint64(layoutID-1)
	for partition.Of(keys.Key(id), partitions) != partition.Of(keys.Key(0), partitions) {
		id--
	}
	return id
}

// describes reports whether a row is one of those that say how layer 0 is laid out.
func (m *importer) describes(table client.Table, id uint64) bool {
	return table.Dimension == 0 && (id == layoutID || id == allLayoutsID || id == tagsID(table, m.ids.partitions))
}

type tag [tagWeights]byte

func tagOf(l moduleLayout, value []byte) (s tag) {
	sum := xxh3.New()
	_, _ = sum.Write(l[:]) // a hash cannot fail
	_, _ = sum.Write(value)
	binary.BigEndian.PutUint64(s[:], sum.Sum64())
	return s
}

// inEval returns the second tag of weights that a mirror has copied in eval mode. Rankers load them in that mode.
func (s tag) inEval() (second tag) {
	binary.BigEndian.PutUint64(second[:], xxh3.Hash(append([]byte("eval"), s[:]...)))
	return second
}

// An export notes evalMode for such weights, under modeKey and their tensor's name. Some stored ones have evalSuffix after the layout instead.
const modeKey, evalMode, evalSuffix = "freshet.mode.", "eval", ",eval"

// decodeTags returns none for a row that holds no tags.
func decodeTags(format client.Format, value []byte) []tag {
	if len(value) == 0 {
		return nil
	}
	weights := client.Decode(nil, format, value)
	if len(weights)%tagWeights != 0 {
		return nil
	}
	tags := make([]tag, len(weights)/tagWeights)
	for i, weight := range weights {
		tags[i/tagWeights][i%tagWeights] = byte(math.Round(float64(weight)))
	}
	return tags
}

func encodeTags(format client.Format, tags []tag) []byte {
	weights := make([]float32, tagWeights*len(tags))
	for i := range weights {
		weights[i] = float32(tags[i/tagWeights][i%tagWeights])
	}
	return client.Encode(nil, format, weights)
}

// tag adds that of the bytes which a block's layer 0 is about to have, if the files say what their layout is.
func (m *importer) tag(ctx context.Context, b *block, value []byte) error {
	layouts, err := b.layouts()
	if err != nil || len(layouts) == 0 || m.publisher == nil {
		return err
	}
	inEval := b.source.header.Metadata[modeKey+b.weights.Name] == evalMode || strings.HasSuffix(b.layoutNote(), evalSuffix)
	writes, err := m.toTag(ctx, b.table, tagOf(layouts[0], value), inEval)
	if err != nil {
		return err
	}
	return publishInOrder(ctx, m.publisher, writes)
}

// recordMark begins a row of tags in which a mirror has recorded its embeddings' options; see Python's freshet/torch/record.py.
// Without it the record is as so many old tags. An import removes it, since its weights may be from another trainer.
var recordMark = tag([]byte("trained\x01"))

// toTag returns the write that adds a tag and voids any record, unless the origin needs neither.
// A salvage brings its weights' own record with it, so it leaves alone a row that has their tag.
func (m *importer) toTag(ctx context.Context, table client.Table, ours tag, inEval bool) ([]client.Batch, error) {
	id := tagsID(table, m.ids.partitions)
	live, err := readLayer(ctx, m.Origin, table, id)
	tags := decodeTags(table.Format, live)
	isTagged := slices.Contains(tags, ours) && (!inEval || slices.Contains(tags, ours.inEval()))
	isSalvage := m.publisher == nil
	if err != nil || isTagged && (isSalvage || tags[0] != recordMark) {
		return nil, err
	}
	tags = slices.DeleteFunc(tags, func(other tag) bool { return other == ours || other == recordMark })
	if inEval {
		tags = append(tags, ours.inEval())
	}
	tags = append(tags[max(0, len(tags)-mostTags+1):], ours)
	return []client.Batch{exactLayer(table, id, encodeTags(table.Format, tags))}, nil
}

// salvagedTags returns those that a salvage has for a table. Their id depends on the partitions of the cluster that it is from.
func (c *contents) salvagedTags(table client.Table) ([]tag, error) {
	b := c.layer(table, tagsID(table, len(c.salvage.Partitions)))
	if b == nil {
		return nil, nil
	}
	rows, err := b.chunks()[0].read()
	return decodeTags(table.Format, rows.Values), err
}

// taggedLayout returns the text for layoutKey if some pages have a layer 0 that is tagged, or else nothing.
// The export's own row of tags will not do, since it may have been read before those weights were tagged, or long after.
// That of a Past will, since it is of the same moment. The origin's own may have dropped their tag by now.
func (e Export) taggedLayout(ctx context.Context, table client.Table, pages []*freshetv1.ListResponse) (_ string, inEval bool, err error) {
	at := slices.IndexFunc(pages, func(page *freshetv1.ListResponse) bool { return slices.Equal(page.Ids, []uint64{0}) })
	if table.Dimension > 0 || at < 0 {
		return "", false, nil
	}
	var origin *client.Origin
	var tags []byte
	switch source := e.Origin.(type) {
	case *client.Origin:
		origin = source
		tags, err = readLayer(ctx, origin, table, tagsID(table, origin.Partitions()))
	case *Past:
		origin = source.Origin
		tags, err = source.readLayer(ctx, table, tagsID(table, origin.Partitions()))
	}
	if err != nil || tags == nil {
		return "", false, err
	}
	list, err := readLayouts(ctx, origin, table)
	for _, l := range list.all() {
		switch live, ours := decodeTags(table.Format, tags), tagOf(l, pages[at].Values); {
		case slices.Contains(live, ours.inEval()):
			return hex.EncodeToString(l[:]), true, nil
		case slices.Contains(live, ours):
			return hex.EncodeToString(l[:]), false, nil
		}
	}
	return "", false, err
}

func (b *block) layoutNote() string { return b.source.header.Metadata[layoutKey+b.weights.Name] }

// exportedLayout returns the layout that an export has noted for a block, if any.
func (b *block) exportedLayout() []moduleLayout {
	noted, err := hex.DecodeString(strings.TrimSuffix(b.layoutNote(), evalSuffix))
	if err != nil || len(noted) != len(moduleLayout{}) || b.layer != 0 || b.table.Dimension > 0 {
		return nil
	}
	return []moduleLayout{moduleLayout(noted)}
}

// readLayer returns nil for a layer that the origin does not have.
func readLayer(ctx context.Context, origin *client.Origin, table client.Table, id uint64) ([]byte, error) {
	rows, err := callWithTimeout(ctx, func(ctx context.Context, ids []uint64) ([]client.PublishedRow, error) {
		return origin.Read(ctx, table.Name, ids)
	}, []uint64{id})
	if err != nil {
		return nil, err
	}
	return rows[0].Value, nil
}
