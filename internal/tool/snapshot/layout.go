package snapshot

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/tool/safetensors"
)

// One row of a dense table lists the layouts of the modules that its layer 0 has held, and Python's
// load_dense fills only a module that is listed. A host gets that row and the weights apart, in any order.
//
// Invariant: the list only grows, and has one layout for each number of weights. So whichever
// version of the list a host has, it says nothing of the sealed weights there, or what is true.
//
// Python's freshet/torch/layout.py keeps the same list, with the same digests.
const (
	layoutsID = 1<<63 - 1
	// layoutsWriter is the only writer of such rows. Each change opens it before it reads the list,
	// which fences any other change that began with an older list.
	layoutsWriter = "freshet-layouts"
	// layoutBits is the weights that a layout takes in the row. They are 0 or 1, so that any format holds them.
	layoutBits = 128
)

// moduleLayout is a number of weights and then a digest, both big-endian.
type moduleLayout [layoutBits / 8]byte

func (l moduleLayout) size() uint64 { return binary.BigEndian.Uint64(l[:]) }

// decodeLayouts returns none for a row that is no list.
func decodeLayouts(format client.Format, value []byte) []moduleLayout {
	if len(value) == 0 {
		return nil
	}
	bits := client.Decode(nil, format, value)
	if len(bits)%layoutBits != 0 {
		return nil
	}
	list := make([]moduleLayout, len(bits)/layoutBits)
	for i, bit := range bits {
		if bit > 0.5 {
			list[i/layoutBits][i%layoutBits/8] |= 0x80 >> (i % 8)
		}
	}
	return list
}

func encodeLayouts(format client.Format, list []moduleLayout) []byte {
	bits := make([]float32, layoutBits*len(list))
	for i := range bits {
		bits[i] = float32(list[i/layoutBits][i%layoutBits/8] >> (7 - i%8) & 1)
	}
	return client.Encode(nil, format, bits)
}

// addLayouts appends those that a list lacks.
func addLayouts(list, more []moduleLayout) ([]moduleLayout, error) {
	for _, l := range more {
		switch at := slices.IndexFunc(list, func(other moduleLayout) bool { return other.size() == l.size() }); {
		case at < 0:
			list = append(list, l)
		case list[at] != l:
			return nil, fmt.Errorf("it has held %d weights of a module with other names, shapes, ties or integer buffers, and a ranker could load one as the other: "+
				"import this module into a new table. Or, if no ranker loads from the table, delete its rows 0 and %d", l.size(), uint64(layoutsID))
		}
	}
	return list, nil
}

// tableLayouts is what the files have for one table.
type tableLayouts struct {
	layouts []moduleLayout
	// weights is layer 0, if they have it.
	weights *block
}

// listLayouts adds the files' layouts to their tables' lists. It comes before any weights are published.
func (m *importer) listLayouts(ctx context.Context, files *contents) error {
	wanted := map[client.Table]tableLayouts{}
	for _, s := range files.sources {
		for _, b := range s.blocks {
			layouts, err := b.layouts()
			if err != nil {
				return fmt.Errorf("%s: %w", s.path, err)
			}
			ours := wanted[b.table]
			ours.layouts = append(ours.layouts, layouts...)
			if b.table.Dimension == 0 && b.layer == 0 {
				ours.weights = b
			}
			wanted[b.table] = ours
		}
	}
	missing, err := m.longerLists(ctx, wanted)
	if err != nil || len(missing) == 0 || m.publisher == nil {
		return err
	}
	for {
		if err := m.publishLists(ctx, wanted); !errors.Is(err, client.ErrFenced) {
			return err
		}
	}
}

func (m *importer) publishLists(ctx context.Context, wanted map[client.Table]tableLayouts) error {
	publisher, err := patiently(ctx, m.OpenAs, layoutsWriter)
	if err != nil {
		return err
	}
	defer publisher.Close()
	lists, err := m.longerLists(ctx, wanted)
	for i := 0; i < len(lists) && err == nil; i++ {
		_, err = patiently(ctx, publisher.Publish, lists[i])
	}
	return err
}

// longerLists returns the origin's lists that lack some wanted layouts, with those added.
func (m *importer) longerLists(ctx context.Context, wanted map[client.Table]tableLayouts) (lists []client.Batch, _ error) {
	for table, ours := range wanted {
		if len(ours.layouts) == 0 {
			continue
		}
		read := func(ctx context.Context, id uint64) ([]client.PublishedRow, error) {
			return m.Origin.Read(ctx, table.Name, []uint64{id})
		}
		held, err := patiently(ctx, read, 0) // first, since others write the list before their weights
		if err != nil {
			return nil, err
		}
		live, err := patiently(ctx, read, layoutsID)
		if err != nil {
			return nil, err
		}
		before := decodeLayouts(table.Format, live[0].Value)
		after, err := addLayouts(before, ours.layouts)
		if err == nil {
			err = m.checkUndescribed(ctx, table, held, after[len(before):], ours.weights)
		}
		if err != nil {
			return nil, fmt.Errorf("table %s: %w", table.Name, err)
		}
		if len(after) > len(before) {
			lists = append(lists, client.Batch{
				Table: table.Name, IDs: []uint64{layoutsID}, Values: encodeLayouts(table.Format, after), RoundedTo: &client.Grid{}, Bulk: true,
			}.Summed())
		}
	}
	return lists, nil
}

// checkUndescribed refuses a new entry that would vouch for weights in layer 0 other than the files' own.
func (m *importer) checkUndescribed(ctx context.Context, table client.Table, held []client.PublishedRow, added []moduleLayout, ours *block) error {
	if len(added) == 0 || held[0].Value == nil {
		return nil
	}
	size := uint64(len(client.Decode(nil, table.Format, held[0].Value)))
	if !slices.ContainsFunc(added, func(l moduleLayout) bool { return l.size() == size }) {
		return nil
	}
	if ours != nil {
		rows, err := ours.chunks()[0].read()
		if err != nil {
			return err
		}
		grid, err := m.gridFor(ctx, rows.chunk)
		if err != nil {
			return err
		}
		if differing, err := rows.differing(held, grid); err != nil || len(differing.IDs) == 0 {
			return err
		}
	}
	return fmt.Errorf("it has %d weights whose layout is not known, and a ranker could load them as this module's: "+
		"first import their file again, or import this module into a new table. Or, if no ranker loads from the table, delete its row 0", size)
}

// layouts returns that of a module or of sealed weights that were exported, or those of a list that was.
func (b *block) layouts() ([]moduleLayout, error) {
	if b.module == nil && b.layer != layoutsID {
		return b.exportedLayout(), nil
	}
	file, err := b.source.open()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if b.module == nil {
		value, err := b.chunks()[0].readValues(file)
		if list := decodeLayouts(b.format, value); err != nil || list != nil {
			return list, err
		}
		return nil, fmt.Errorf("%s is no list of layouts, for which that id is kept: give the layer another with --rename", b.weights.Name)
	}
	digest, err := digestOf(b.state, file)
	var l moduleLayout
	binary.BigEndian.PutUint64(l[:], uint64(b.weights.Bytes/4))
	binary.BigEndian.PutUint64(l[8:], digest)
	return []moduleLayout{l}, err
}

// digestOf is Layout.digest of the Python client, which says what counts and why. It hashes Python's repr.
func digestOf(state []moduleTensor, file io.ReaderAt) (uint64, error) {
	var all [][]string
	for _, tensor := range state {
		for _, name := range tensor.names {
			all = append(all, pathOf(name))
		}
	}
	shared := 0
	for !slices.ContainsFunc(all, func(path []string) bool { return len(path) <= shared || path[shared] != all[0][shared] }) {
		shared++
	}
	digest := xxh3.New()
	for _, tensor := range state {
		floating := isFloating(tensor.Tensor)
		if !floating && strings.HasSuffix(tensor.names[0], "num_batches_tracked") {
			continue
		}
		paths := joined(tensor.names, func(name string) string { return "[" + joined(pathOf(name)[shared:], pythonString) + "]" })
		shape := joined(tensor.Shape, func(length int64) string { return strconv.FormatInt(length, 10) })
		if len(tensor.Shape) == 1 {
			shape += ","
		}
		text := fmt.Appendf(nil, "([%s], (%s))", paths, shape)
		if !floating {
			values, err := readAsI64(tensor.Tensor, file)
			if err != nil {
				return 0, err
			}
			text = append(text, values...)
		}
		if _, err := digest.Write(text); err != nil {
			return 0, err
		}
	}
	return digest.Sum64(), nil
}

// pathOf leaves out what torch.compile and DistributedDataParallel add to names.
func pathOf(name string) []string {
	return slices.DeleteFunc(strings.Split(name, "."), func(part string) bool { return part == "_orig_mod" || part == "module" })
}

func joined[T any](list []T, text func(T) string) string {
	texts := make([]string, len(list))
	for i, each := range list {
		texts[i] = text(each)
	}
	return strings.Join(texts, ", ")
}

// pythonString is repr, for a string whose characters can all be printed. With others, load_dense refuses.
func pythonString(s string) string {
	quote := "'"
	if strings.Contains(s, "'") && !strings.Contains(s, `"`) {
		quote = `"`
	}
	return quote + strings.NewReplacer(`\`, `\\`, quote, `\`+quote).Replace(s) + quote
}

var integerBytes = map[string]int{"BOOL": 1, "U8": 1, "I8": 1, "U16": 2, "I16": 2, "U32": 4, "I32": 4}

func readAsI64(tensor safetensors.Tensor, file io.ReaderAt) (values []byte, _ error) {
	stored := make([]byte, tensor.Bytes)
	if _, err := file.ReadAt(stored, tensor.Offset); err != nil {
		return nil, err
	}
	for number := range slices.Chunk(stored, cmp.Or(integerBytes[tensor.Type], 8)) {
		padding := []byte{0}
		if strings.HasPrefix(tensor.Type, "I") && number[len(number)-1] >= 0x80 {
			padding[0] = 0xff
		}
		values = append(append(values, number...), bytes.Repeat(padding, 8-len(number))...)
	}
	return values, nil
}
