package snapshot

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"regexp"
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

// moduleTensor is a tensor of a module, and all its names there in order.
type moduleTensor struct {
	*tensor
	names []string
}

// addName adds a tensor to a module. Tied tensors count once, with all their names.
func addName(module []moduleTensor, t *tensor, name string) []moduleTensor {
	stored := cmp.Or(t.tiedTo, t)
	at := slices.IndexFunc(module, func(other moduleTensor) bool { return other.tensor == stored })
	if at < 0 {
		return append(module, moduleTensor{stored, []string{name}})
	}
	module[at].names = append(module[at].names, name)
	slices.Sort(module[at].names)
	return module
}

func joinModules(modules map[client.Table][]moduleTensor) (blocks []*block, _ error) {
	for _, table := range slices.SortedFunc(maps.Keys(modules), func(a, b client.Table) int { return strings.Compare(a.Name, b.Name) }) {
		// A module may have buffers of these names. With no other tensor, they only go with a table's numbered layers.
		isOwn := func(t moduleTensor) bool {
			return t.names[0] != table.Name+".ids" && t.names[0] != table.Name+".versions"
		}
		if !slices.ContainsFunc(modules[table], isOwn) {
			continue
		}
		b, err := joinModule(table, modules[table])
		if err != nil {
			return nil, err
		}
		blocks = append(blocks, b)
	}
	return blocks, nil
}

// packedWeight matches the names under which quantising libraries save a layer's weights as integers.
var packedWeight = regexp.MustCompile(`\.(q?weight|weight_packed|W_q|weight\._data|_?weight_qdata)$`)

// joinModule makes a block that reads as one F32 tensor. Counters and masks are no weights, and are left out.
func joinModule(table client.Table, state []moduleTensor) (*block, error) {
	slices.SortStableFunc(state, func(a, b moduleTensor) int { return strings.Compare(a.names[0], b.names[0]) })
	b := &block{source: state[0].source(), table: table, state: state, weights: &tensor{Name: table.Name + ".*", Type: types[client.FP32]}}
	for i, t := range state {
		switch {
		case i > 0 && t.names[0] == state[i-1].names[0]:
			return nil, t.errorf("would be %s, and so would %s of %s: name only one of the files", t.names[0], state[i-1].Name, state[i-1].source().path)
		case isFloating(t.tensor):
			b.module = append(b.module, t)
			b.weights.Bytes += 4 * safetensors.Volume(t.Shape)
		case !safetensors.IsInteger(t.Type):
			return nil, t.errorf("is %s: save it as F32, F16 or BF16, with any scales multiplied in", t.Type)
		case packedWeight.MatchString(t.names[0]):
			return nil, t.errorf("is %s, as in a quantised module, and integers do not travel: save the module's weights as F32, F16 or BF16", t.Type)
		}
	}
	return b, b.fit("")
}

func isFloating(t *tensor) bool {
	format := formatOf(t.Type)
	return format != 0 && format != client.Int8
}

func (b *block) readModule() ([]byte, error) {
	weights, err := b.moduleWeights()
	return client.Encode(nil, client.FP32, weights), err
}

func (b *block) moduleWeights() (weights []float32, _ error) {
	for _, t := range b.module {
		values, err := t.readAll()
		if err != nil {
			return nil, err
		}
		start := len(weights)
		weights = client.Decode(weights, formatOf(t.Type), values)
		if slices.ContainsFunc(weights[start:], func(w float32) bool { return math.IsNaN(float64(w)) || math.IsInf(float64(w), 0) }) {
			return nil, fmt.Errorf("%s has a NaN or an infinity, which no table takes: "+
				"if it is a constant, such as a mask, register it with persistent=False, in rankers too, and save the model again", t.Name)
		}
	}
	return weights, nil
}
