package snapshot

import (
	"context"
	"encoding/hex"
	"slices"
	"strings"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/tower"
)

// mostTags is how many an import leaves in a table's row of tags.
const mostTags = 1024

func tagsID(table client.Table, partitions int) uint64 { return tower.TagsID(idOf(table), partitions) }

// describes reports whether a row is one of those that say how layer 0 is laid out.
func (m *importer) describes(table client.Table, id uint64) bool {
	return table.Dimension == 0 && (id == tower.LayoutID || id == tower.AllLayoutsID || id == tagsID(table, m.ids.partitions))
}

// An export notes evalMode for such weights, under modeKey and their tensor's name. Some stored ones have evalSuffix after the layout instead.
const modeKey, evalMode, evalSuffix = "freshet.mode.", "eval", ",eval"

// tag adds that of the bytes which a block's layer 0 is about to have, if the files say what their layout is.
func (m *importer) tag(ctx context.Context, b *block, value []byte) error {
	layouts, err := b.layouts()
	if err != nil || len(layouts) == 0 || m.publisher == nil {
		return err
	}
	inEval := b.source.header.Metadata[modeKey+b.weights.Name] == evalMode || strings.HasSuffix(b.layoutNote(), evalSuffix)
	writes, err := m.toTag(ctx, b.table, tower.TagOf(layouts[0], value), inEval)
	if err != nil {
		return err
	}
	return publishInOrder(ctx, m.publisher, writes)
}

// toTag returns the write that adds a tag and voids any record, unless the origin needs neither.
// Without its mark a record is as so many old tags, and an import's weights may be from another trainer.
// A salvage brings its weights' own record with it, so it leaves alone a row that has their tag.
func (m *importer) toTag(ctx context.Context, table client.Table, ours tower.Tag, inEval bool) ([]client.Batch, error) {
	id := tagsID(table, m.ids.partitions)
	live, err := readLayer(ctx, m.Origin, table, id)
	tags := tower.DecodeTags(row.Format(table.Format), live)
	isTagged := slices.Contains(tags, ours) && (!inEval || slices.Contains(tags, ours.InEval()))
	isSalvage := m.publisher == nil
	if err != nil || isTagged && (isSalvage || tags[0] != tower.RecordMark) {
		return nil, err
	}
	tags = slices.DeleteFunc(tags, func(other tower.Tag) bool { return other == ours || other == tower.RecordMark })
	if inEval {
		tags = append(tags, ours.InEval())
	}
	tags = append(tags[max(0, len(tags)-mostTags+1):], ours)
	return []client.Batch{exactLayer(table, id, tower.EncodeTags(row.Format(table.Format), tags))}, nil
}

// salvagedTags returns those that a salvage has for a table. Their id depends on the partitions of the cluster that it is from.
func (c *contents) salvagedTags(table client.Table) ([]tower.Tag, error) {
	b := c.layer(table, tagsID(table, len(c.salvage.Partitions)))
	if b == nil {
		return nil, nil
	}
	rows, err := b.chunks()[0].read()
	return tower.DecodeTags(row.Format(table.Format), rows.Values), err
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
		switch live, ours := tower.DecodeTags(row.Format(table.Format), tags), tower.TagOf(l, pages[at].Values); {
		case slices.Contains(live, ours.InEval()):
			return hex.EncodeToString(l[:]), true, nil
		case slices.Contains(live, ours):
			return hex.EncodeToString(l[:]), false, nil
		}
	}
	return "", false, err
}

func (b *block) layoutNote() string { return b.source.header.Metadata[layoutKey+b.weights.Name] }

// exportedLayout returns the layout that an export has noted for a block, if any.
func (b *block) exportedLayout() []tower.Layout {
	noted, err := hex.DecodeString(strings.TrimSuffix(b.layoutNote(), evalSuffix))
	if err != nil || len(noted) != len(tower.Layout{}) || b.layer != 0 || b.table.Dimension > 0 {
		return nil
	}
	return []tower.Layout{tower.Layout(noted)}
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
