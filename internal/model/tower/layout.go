// Package tower says how a dense table carries a PyTorch module. Layer 0 has the module's floating-point tensors end to end,
// in the order of their names. Other rows of the table say which module that is.
//
// Python's freshet/torch/layout.py and record.py keep the same rows, with the same hashes.
package tower

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
)

// Two rows list the layouts of the modules that layer 0 has held.
//
// Invariant: the list only grows, and has one layout for each number of weights. Deleting the row LayoutID empties it.
const (
	// LayoutID has the layout of layer 0, alone. An earlier Freshet's load_dense checks nothing
	// unless this row is for as many weights, so it is brought up to date before each layer 0.
	LayoutID = 1<<63 - 1
	// AllLayoutsID has all the layouts, once there have been several. A layout is in it before it leaves LayoutID.
	AllLayoutsID = 1<<63 - 1<<32
	// layoutBits is the weights that a layout takes in the row. They are 0 or 1, so that any format holds them.
	layoutBits = 128
)

// Layout is a number of weights and then a digest, both big-endian.
// It is equal for two modules only if each weight of layer 0 means the same in both.
type Layout [layoutBits / 8]byte

// Size returns its number of weights.
func (l Layout) Size() uint64 { return binary.BigEndian.Uint64(l[:]) }

// Tensor is one of a module's parameters or persistent buffers.
type Tensor struct {
	// Names is sorted. A tied tensor has several.
	Names []string
	Shape []int64
	// IsInteger says that it does not travel. Its Integers are then part of the layout.
	IsInteger bool
	Integers  []uint64
}

// Size returns how many weights of layer 0 it takes.
func (t Tensor) Size() int64 {
	if t.IsInteger {
		return 0
	}
	size := int64(1)
	for _, length := range t.Shape {
		size *= length
	}
	return size
}

// CountsBatches reports whether it is BatchNorm's count. No output depends on that, so it is no part of a layout.
func (t Tensor) CountsBatches() bool {
	return t.IsInteger && strings.HasSuffix(t.Names[0], "num_batches_tracked")
}

// LayoutOf takes at least one tensor, in the order of their first names. It hashes what Python's repr gives.
func LayoutOf(state []Tensor) (l Layout) {
	var all [][]string
	for _, tensor := range state {
		for _, name := range tensor.Names {
			all = append(all, pathOf(name))
		}
	}
	// What all names begin with does not count, since a tower may be given alone, or inside its model.
	shared := 0
	for !slices.ContainsFunc(all, func(path []string) bool { return len(path) <= shared || path[shared] != all[0][shared] }) {
		shared++
	}
	var text []byte
	var size int64
	for _, tensor := range state {
		if tensor.CountsBatches() {
			continue
		}
		paths := joined(tensor.Names, func(name string) string { return "[" + joined(pathOf(name)[shared:], pythonString) + "]" })
		shape := joined(tensor.Shape, func(length int64) string { return strconv.FormatInt(length, 10) })
		if len(tensor.Shape) == 1 {
			shape += ","
		}
		text = fmt.Appendf(text, "([%s], (%s))", paths, shape)
		for _, number := range tensor.Integers {
			text = binary.LittleEndian.AppendUint64(text, number)
		}
		size += tensor.Size()
	}
	binary.BigEndian.PutUint64(l[:], uint64(size))
	binary.BigEndian.PutUint64(l[8:], xxh3.Hash(text))
	return l
}

// pathOf leaves out what torch.compile, DistributedDataParallel and checkpoint_wrapper add to names.
func pathOf(name string) []string {
	return slices.DeleteFunc(strings.Split(name, "."), func(part string) bool {
		return part == "_orig_mod" || part == "module" || part == "_checkpoint_wrapped_module"
	})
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

// DecodeLayouts returns none for a row that is no list.
func DecodeLayouts(format row.Format, value []byte) []Layout {
	if len(value) == 0 {
		return nil
	}
	bits := weight.Unpack(nil, format, value)
	if len(bits)%layoutBits != 0 {
		return nil
	}
	list := make([]Layout, len(bits)/layoutBits)
	for i, bit := range bits {
		if bit > 0.5 {
			list[i/layoutBits][i%layoutBits/8] |= 0x80 >> (i % 8)
		}
	}
	return list
}

// EncodeLayouts returns the row that lists them.
func EncodeLayouts(format row.Format, list []Layout) []byte {
	bits := make([]float32, layoutBits*len(list))
	for i := range bits {
		bits[i] = float32(list[i/layoutBits][i%layoutBits/8] >> (7 - i%8) & 1)
	}
	return weight.Pack(nil, format, bits)
}
