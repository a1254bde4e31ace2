package snapshot

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/tool/safetensors"
)

// A module's tensors, such as tower.0.weight and tower.0.bias, become the one layer 0 of a
// dense table: flattened, and joined in the order of their names. Python's attach and
// load_dense lay a module out in the same way.

// moduleOf returns the dense table with the longest name that, with a dot, begins a tensor's.
func moduleOf(name string, tables map[string]client.Table) (_ client.Table, found bool) {
	for dot := strings.LastIndexByte(name, '.'); dot >= 0; dot = strings.LastIndexByte(name[:dot], '.') {
		if table, known := tables[name[:dot]]; known && table.Dimension == 0 {
			return table, true
		}
	}
	return client.Table{}, false
}

// moduleTensor is a tensor of a module, and all its names in order.
type moduleTensor struct {
	safetensors.Tensor
	names []string
}

// otherNames returns those that save_model has left out of a module for a tensor, and noted in the metadata.
func (s *source) otherNames(tensor string, module client.Table, tables map[string]client.Table, renames map[string]string) (names []string) {
	for name, kept := range s.header.Metadata {
		if kept != tensor {
			continue
		}
		name = cmp.Or(renames[name], name)
		table, _, known := tableOf(name, tables, false)
		if within, _ := moduleOf(name, tables); within == module && (!known || table == module) {
			names = append(names, name)
		}
	}
	return names
}

func isFloating(tensor safetensors.Tensor) bool {
	format := formatOf(tensor.Type)
	return format != 0 && format != client.Int8
}

func (s *source) joinModules(modules map[client.Table][]moduleTensor) error {
	for table, tensors := range modules {
		b, err := s.joinModule(table, tensors)
		if err != nil {
			return err
		}
		s.blocks = append(s.blocks, b)
	}
	return nil
}

// joinModule makes a block that reads as one F32 tensor. Counters and masks are no weights, and are left out.
func (s *source) joinModule(table client.Table, tensors []moduleTensor) (*block, error) {
	b := &block{source: s, table: table, state: tensors, weights: safetensors.Tensor{Name: table.Name + ".*", Type: types[client.FP32]}}
	slices.SortFunc(tensors, func(a, b moduleTensor) int { return strings.Compare(a.Name, b.Name) })
	for _, tensor := range tensors {
		slices.Sort(tensor.names)
		switch {
		case isFloating(tensor.Tensor):
			b.module, b.weights.Bytes = append(b.module, tensor.Tensor), b.weights.Bytes+4*elements(formatOf(tensor.Type), int(tensor.Bytes))
		case strings.HasPrefix(tensor.Type, "F"):
			return nil, fmt.Errorf("%s is %s: save it as F32, F16 or BF16", tensor.Name, tensor.Type)
		}
	}
	if err := b.fit(); err != nil {
		return nil, fmt.Errorf("%s: %w", b.weights.Name, err)
	}
	return b, nil
}

func (b *block) readModule(file io.ReaderAt) ([]byte, error) {
	var weights []float32
	for _, tensor := range b.module {
		values := make([]byte, tensor.Bytes)
		if _, err := file.ReadAt(values, tensor.Offset); err != nil {
			return nil, err
		}
		weights = client.Decode(weights, formatOf(tensor.Type), values)
	}
	return client.Encode(nil, client.FP32, weights), nil
}
