// Package safetensors reads and writes the header of a safetensors file, and
// leaves the data to the caller, since a tensor may be larger than memory.
//
//	| 8 bytes: the header's length | header, as JSON | the tensors, end to end |
package safetensors

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"strings"
)

const (
	maxHeaderBytes = 100_000_000 // the format's own limit
	metadataKey    = "__metadata__"
)

// elementBytes has the types that Freshet reads. A tensor of another can only be skipped.
var elementBytes = map[string]uint64{
	"BOOL": 1, "U8": 1, "I8": 1, "U16": 2, "I16": 2, "U32": 4, "I32": 4, "U64": 8, "I64": 8,
	"F16": 2, "BF16": 2, "F32": 4,
}

// ElementBytes returns the size of one element of a type, or zero if Freshet does not read the type.
func ElementBytes(tensorType string) int64 { return int64(elementBytes[tensorType]) }

// IsInteger reports whether a type is BOOL, or holds whole numbers.
func IsInteger(tensorType string) bool {
	return elementBytes[tensorType] != 0 && !strings.Contains(tensorType, "F")
}

// Header describes a file.
type Header struct {
	// Tensors are in the order of their data.
	Tensors  []Tensor
	Metadata map[string]string
}

// Tensor describes a little-endian array, in row-major order.
type Tensor struct {
	Name, Type string
	Shape      []int64
	// Offset counts from the start of the file.
	Offset, Bytes int64
}

type entry struct {
	Type    string   `json:"dtype"`
	Shape   []int64  `json:"shape"`
	Offsets [2]int64 `json:"data_offsets"`
}

// Read returns the header of a file of the given size, if its tensors cover the rest exactly.
func Read(file io.ReaderAt, size int64) (Header, error) {
	var prefix [8]byte
	_, err := file.ReadAt(prefix[:], 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return Header{}, err
	}
	length := binary.LittleEndian.Uint64(prefix[:])
	if err != nil || length > maxHeaderBytes || 8+int64(length) > size {
		return Header{}, errors.New("it does not begin with a safetensors header")
	}
	var entries map[string]json.RawMessage
	if err := json.NewDecoder(io.NewSectionReader(file, 8, int64(length))).Decode(&entries); err != nil {
		return Header{}, fmt.Errorf("its header: %w", err)
	}
	var header Header
	start := 8 + int64(length)
	for name, text := range entries {
		if err := header.add(name, text, start); err != nil {
			return Header{}, fmt.Errorf("its header's %q: %w", name, err)
		}
	}
	slices.SortFunc(header.Tensors, func(a, b Tensor) int {
		return cmp.Or(cmp.Compare(a.Offset, b.Offset), cmp.Compare(a.Bytes, b.Bytes), cmp.Compare(a.Name, b.Name))
	})
	for _, tensor := range header.Tensors {
		if tensor.Offset != start {
			return Header{}, fmt.Errorf("%q does not begin where the tensor before it ends", tensor.Name)
		}
		start += tensor.Bytes
	}
	if start != size {
		return Header{}, fmt.Errorf("it has %d bytes, and its header describes %d", size, start)
	}
	return header, nil
}

func (h *Header) add(name string, text []byte, start int64) error {
	if name == metadataKey {
		return json.Unmarshal(text, &h.Metadata)
	}
	var e entry
	if err := json.Unmarshal(text, &e); err != nil {
		return err
	}
	bytes, known := elementBytes[e.Type]
	for _, length := range e.Shape {
		var carry uint64
		carry, bytes = bits.Mul64(bytes, uint64(length))
		if carry != 0 || length < 0 {
			return fmt.Errorf("%v is not a shape", e.Shape)
		}
	}
	begin, end := e.Offsets[0], e.Offsets[1]
	if begin < 0 || end < begin || end > 1<<62 || known && bytes != uint64(end-begin) {
		return fmt.Errorf("offsets %v do not fit %s%v", e.Offsets, e.Type, e.Shape)
	}
	h.Tensors = append(h.Tensors, Tensor{Name: name, Type: e.Type, Shape: e.Shape, Offset: start + begin, Bytes: end - begin})
	return nil
}

// Encode returns all that comes before the data, which must follow in the order
// of Tensors. It ignores their offsets.
func (h Header) Encode() []byte {
	entries, offset := map[string]any{metadataKey: h.Metadata}, int64(0)
	for _, tensor := range h.Tensors {
		entries[tensor.Name] = entry{tensor.Type, tensor.Shape, [2]int64{offset, offset + tensor.Bytes}}
		offset += tensor.Bytes
	}
	text, _ := json.Marshal(entries) // strings and integers cannot fail
	// Readers map the file, and want the data aligned.
	text = append(text, strings.Repeat(" ", -len(text)&7)...)
	return append(binary.LittleEndian.AppendUint64(nil, uint64(len(text))), text...)
}

// Volume returns how many elements a shape has.
func Volume(shape []int64) int64 {
	product := int64(1)
	for _, length := range shape {
		product *= length
	}
	return product
}
