package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/tower"
)

// tagTimeout is how long a load waits for a tag that its weights have overtaken, and tagPause is how often it looks.
const tagTimeout, tagPause = 5 * time.Second, 20 * time.Millisecond

// firstRows is how many ids, from 0 on, show whether an embedding was left empty.
const firstRows = 64

// secondHostTimeout is the longest that a load waits for a second host, when it has an answer already.
const secondHostTimeout = 5 * time.Second

var errTowersStale = errors.New("the towers may have passed the staleness bound: refresh them more often, or try another region")

// Towers is the dense weights of one release, with a reader of that release's rows. It never changes, and is safe for concurrent use.
// Use one Towers for all of a request, and replace it by [Towers.Refresh] every few seconds.
type Towers struct {
	reader *Reader
	// follows says that a refresh moves to the live release.
	follows bool
	model   *parsedModel
	loaded  map[string]Tower
	// listed has the names of the release's tables. They are kept, since the release may be retired before the next refresh.
	listed []string
	// imported has those of them to which an import has given rows.
	imported []string
}

// Tower is the weights of one dense table.
type Tower struct {
	Version uint64
	// InEval says that the trainer's module was in eval mode, in which some modules merge weights.
	InEval bool

	// value has fp32 weights, and is never written.
	value    []byte
	spans    map[string][2]int64
	record   tower.Record
	validity Validity
}

// LoadTowers loads a model from the live release, and each refresh follows that. It returns [ErrMisfit] if the release has another model.
func (r *Reader) LoadTowers(ctx context.Context, model ModelSpec) (*Towers, error) {
	return r.Live().loadTowers(ctx, model, true)
}

// LoadTowersOfRelease is LoadTowers for the reader's own release, with which refreshes stay.
func (r *Reader) LoadTowersOfRelease(ctx context.Context, model ModelSpec) (*Towers, error) {
	return r.loadTowers(ctx, model, false)
}

func (r *Reader) loadTowers(ctx context.Context, model ModelSpec, follows bool) (*Towers, error) {
	parsed, err := model.parse()
	if err != nil {
		return nil, err
	}
	return (&Towers{reader: r, follows: follows, model: parsed}).next(ctx, r)
}

// Refresh returns the newest towers. Only those that have changed are fetched.
//
// If another release has become live and cannot be loaded, it returns the newest towers of the old one together with the error.
func (t *Towers) Refresh(ctx context.Context) (*Towers, error) {
	live := t.reader
	if t.follows {
		live = t.reader.Live()
	}
	if live.release == t.reader.release {
		return t.next(ctx, live)
	}
	// The old release comes first, since the new one may take all the time that there is.
	old, oldErr := t.next(ctx, t.reader)
	moved, err := cmp.Or(old, t).next(ctx, live)
	if err == nil {
		return moved, nil
	}
	return old, errors.Join(fmt.Errorf("release %s is live, and cannot be loaded: %w", live.release, err), oldErr)
}

func (t *Towers) next(ctx context.Context, reader *Reader) (*Towers, error) {
	for _, spec := range t.model.embeddings {
		table, err := reader.Table(spec.Table)
		if err == nil {
			err = table.Fits(spec.Format, spec.Dimension)
		}
		if err != nil {
			return nil, err
		}
	}
	next := &Towers{reader: reader, follows: t.follows, model: t.model, loaded: map[string]Tower{}, listed: tableNamesIn(reader)}
	for _, full := range reader.routes.Load().imported {
		if name, _ := catalog.SplitName(full); catalog.ReleaseOf(full) == reader.release {
			next.imported = append(next.imported, name)
		}
	}
	if reader.release == t.reader.release && len(next.listed) == 0 {
		next.listed, next.imported = t.listed, t.imported
	}
	for name := range t.model.towers {
		var held Tower
		if reader.release == t.reader.release {
			held = t.loaded[name]
		}
		var err error
		if next.loaded[name], err = next.load(ctx, name, held); err != nil {
			return nil, err
		}
	}
	if reader.release != t.reader.release {
		if err := next.checkGainedTables(t); err != nil {
			return nil, err
		}
		if err := next.checkFilledTables(ctx, t); err != nil {
			return nil, err
		}
		if err := next.checkSizes(ctx, t.reader); err != nil {
			return nil, err
		}
	}
	return next, nil
}

// checkGainedTables refuses a release with a table that the previous one lacks and the model does not read.
// That may be a new feature, whose rows the trainer adds to others, so that no shape shows it.
// The configuration may list such a table for the previous release too, so it also compares what the towers were trained with.
func (t *Towers) checkGainedTables(previous *Towers) error {
	gained := slices.Concat(gainedSince(previous.listed, t.listed), gainedSince(previous.trainedWith(), t.trainedWith()))
	if gained = slices.DeleteFunc(gained, t.reads); len(gained) > 0 {
		return t.gainedError(gained[0], previous)
	}
	return nil
}

// checkFilledTables is for a previous release that no mirror has trained. A table that its import left out was empty,
// unless plain publishes have filled it. Nothing records those, so they show only in the first rows of a release that is not retired.
func (t *Towers) checkFilledTables(ctx context.Context, previous *Towers) error {
	if len(previous.trainedWith()) > 0 {
		return nil
	}
	isRetired := len(tableNamesIn(previous.reader)) == 0
	for _, name := range t.listed {
		if table, _ := t.reader.Table(name); t.reads(name) || table.Dimension == 0 || slices.Contains(previous.imported, name) {
			continue
		}
		var err error
		isNew := len(previous.imported) > 0 && (t.isRecorded(name) || slices.Contains(t.imported, name))
		if !isNew && !isRetired {
			isNew, err = hasFirstRows(ctx, t.reader, name)
		}
		hadRows := false
		if isNew && !isRetired {
			hadRows, err = hasFirstRows(ctx, previous.reader, name)
		}
		if err != nil {
			return err
		} else if isNew && !hadRows {
			return t.gainedError(name, previous)
		}
	}
	return nil
}

func hasFirstRows(ctx context.Context, reader *Reader, table string) (bool, error) {
	ids := make([]uint64, firstRows)
	for i := range ids {
		ids[i] = uint64(i)
	}
	rows, err := reader.Lookup(ctx, table, ids)
	return err == nil && slices.Contains(rows.Found, true), err
}

func (t *Towers) reads(table string) bool {
	_, isTower := t.model.towers[table]
	_, isEmbedding := t.model.options[table]
	return isTower || isEmbedding
}

func (t *Towers) gainedError(table string, previous *Towers) error {
	return fmt.Errorf("%w: release %s has the table %s, which %s lacks and the model does not read: start a ranker that is built as its trainer is",
		ErrMisfit, t.reader.release, table, previous.reader.release)
}

// gainedSince returns none if nothing is known of the earlier names.
func gainedSince(earlier, later []string) []string {
	return slices.DeleteFunc(slices.Clone(later), func(name string) bool { return len(earlier) == 0 || slices.Contains(earlier, name) })
}

// trainedWith returns the embeddings that the towers' records name.
func (t *Towers) trainedWith() []string {
	return slices.DeleteFunc(slices.Clone(t.listed), func(name string) bool { return !t.isRecorded(name) })
}

func (t *Towers) isRecorded(table string) bool {
	for _, loaded := range t.loaded {
		if loaded.record[table] != nil {
			return true
		}
	}
	return false
}

// tableNamesIn returns the names, without the release, of the tables of a reader's release that are not retired.
func tableNamesIn(reader *Reader) (names []string) {
	for _, table := range reader.Tables() {
		if name, _ := catalog.SplitName(table.Name); table.Release() == reader.release && !table.Retired {
			names = append(names, name)
		}
	}
	return names
}

// checkSizes is for the embeddings whose options no tower records, as in a release that was imported.
// One that does not end where the ranker says must at least end as it does in the previous release.
func (t *Towers) checkSizes(ctx context.Context, previous *Reader) error {
	for table, options := range t.model.options {
		rows, _ := options["num_embeddings"].(float64)
		if rows < 1 || t.isRecorded(table) {
			continue
		}
		end := []uint64{uint64(rows) - 1, uint64(rows)}
		now, err := t.reader.Lookup(ctx, table, end)
		if err != nil {
			return err
		}
		if now.Found[0] && !now.Found[1] {
			continue
		}
		if was, err := previous.Lookup(ctx, table, end); err != nil || !slices.Equal(was.Found, now.Found) {
			return fmt.Errorf("%w: table %s does not end after %d rows", ErrMisfit, now.Table.Name, end[1])
		}
	}
	return nil
}

// load returns the weights that are held, unless a host has newer ones.
func (t *Towers) load(ctx context.Context, name string, held Tower) (Tower, error) {
	table, err := t.reader.Table(name)
	if err != nil {
		return Tower{}, err
	}
	if table.Dimension != 0 || table.Format != FP32 || table.Precision == PrecisionFixed {
		return Tower{}, fmt.Errorf("%w: give the tower %s a dense table with format fp32 and no precision, since rounding can move scores far", ErrMisfit, table.Name)
	}
	layer, err := t.lookUpAfter(ctx, name, held)
	switch {
	case err != nil:
		return Tower{}, err
	case !layer.Found[0]:
		return Tower{}, fmt.Errorf("the region has no weights of table %s yet: try again once a trainer has published", table.Name)
	case layer.Versions[0] <= held.Version:
		// The held weights are at least as new as the host's, and so are good for as long. An earlier answer may have
		// allowed more, but under a bound that has been lowered since.
		held.validity = layer.layerValidity
		return held, nil
	}
	spec, value := t.model.towers[name], layer.Value(0)
	if size := uint64(len(value) / 4); size != spec.layout.Size() {
		return Tower{}, fmt.Errorf("%w: table %s has %d weights, and its tensors %d: list those of the trainer's state_dict", ErrMisfit, table.Name, size, spec.layout.Size())
	}
	tag := tower.TagOf(spec.layout, value)
	tags, err := t.awaitTag(ctx, name, table, tag)
	if err != nil {
		return Tower{}, err
	}
	record, err := tower.RecordIn(tags)
	if err != nil {
		return Tower{}, fmt.Errorf("the trainer's record in table %s cannot be read: %w", table.Name, err)
	}
	loaded := Tower{Version: layer.Versions[0], InEval: slices.Contains(tags, tag.InEval()), value: value, spans: spec.spans, record: record, validity: layer.layerValidity}
	return loaded, t.model.checkOptions(record)
}

// lookUpAfter asks for newer weights than are held.
//
// An answer that ends before the held weights do is from a host that is behind, or under a bound that has been lowered.
// Only in the first case does another host allow more, so this asks one, and takes the answer that lasts longer.
// It never takes older weights for that, since a host that is cut off may not have heard of the lower bound.
func (t *Towers) lookUpAfter(ctx context.Context, name string, held Tower) (*Rows, error) {
	first, host, err := t.reader.lookupLayer(ctx, name, 0, held.Version, nil)
	if err != nil || held.Version == 0 || !first.layerValidity.endsBefore(held.validity) {
		return first, err
	}
	timeout := secondHostTimeout
	if deadline, ok := ctx.Deadline(); ok {
		timeout = min(timeout, time.Until(deadline)/2) // The rest of the refresh needs time too.
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	second, _, err := t.reader.lookupLayer(ctx, name, 0, held.Version, []*server{host})
	if err == nil && second.Found[0] && second.Versions[0] >= first.Versions[0] && first.layerValidity.endsBefore(second.layerValidity) {
		return second, nil
	}
	return first, nil
}

// awaitTag returns the row of tags once it has this one.
func (t *Towers) awaitTag(ctx context.Context, name string, table Table, tag tower.Tag) ([]tower.Tag, error) {
	ours, ids := t.model.towers[name].layout, []uint64{tower.TagsID(table.id(), len(t.reader.routes.Load().holders)), tower.LayoutID}
	isOther := func(l tower.Layout) bool { return l.Size() == ours.Size() && l != ours }
	for deadline := time.Now().Add(tagTimeout); ; {
		rows, err := t.reader.Lookup(ctx, name, ids)
		if err != nil {
			return nil, err
		}
		if tags := tower.DecodeTags(row.FP32, rows.Value(0)); slices.Contains(tags, tag) {
			return tags, nil
		}
		if slices.ContainsFunc(tower.DecodeLayouts(row.FP32, rows.Value(1)), isOther) {
			return nil, fmt.Errorf("%w: the tensors of table %s have other names, shapes, ties or integers: list those of the trainer's state_dict", ErrMisfit, table.Name)
		}
		select {
		case <-ctx.Done():
		case <-time.After(tagPause):
		}
		if ctx.Err() != nil || time.Now().After(deadline) {
			return nil, fmt.Errorf("the region does not know the layout of the weights of table %s yet: try again. If this lasts, they were published as plain numbers: mirror or import the module", table.Name)
		}
	}
}

// Reader returns a reader of the towers' release. It need not be closed.
func (t *Towers) Reader() *Reader { return t.reader }

// Check returns an error once any tower may have passed the staleness bound. Call it for each request, after its lookups.
func (t *Towers) Check() error {
	for _, loaded := range t.loaded {
		if loaded.validity.Ended() {
			return errTowersStale
		}
	}
	return nil
}

// Tower returns one of the model's.
func (t *Towers) Tower(table string) (Tower, bool) {
	loaded, isLoaded := t.loaded[table]
	return loaded, isLoaded
}

// Tensor returns the bytes of a floating-point tensor, which [Decode] reads as [FP32], in row-major order. They must not be changed.
func (t Tower) Tensor(name string) ([]byte, bool) {
	span, isListed := t.spans[name]
	return t.value[4*span[0] : 4*span[1] : 4*span[1]], isListed
}
