package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/tower"
)

// ErrMisfit says that the cluster has another model than the one that a ranker was built for. Trying again does not help.
var ErrMisfit = errors.New("the ranker does not fit the cluster's model")

// ModelSpec is the model that a ranker was built for. Its tables are named without a release.
type ModelSpec struct {
	Towers     []TowerSpec
	Embeddings []EmbeddingSpec
}

// TowerSpec is a module that a trainer mirrors to a dense table, or that was imported into one.
type TowerSpec struct {
	Table string
	// Tensors are all those of its state_dict, in any order, apart from embeddings that have tables of their own.
	Tensors []TensorSpec
}

// TensorSpec is an entry of a state_dict. The cluster keeps only a digest of these, so it can check them, and cannot list them.
type TensorSpec struct {
	Name  string
	Shape []int64
	// TiedTo names an earlier entry that is the same tensor.
	TiedTo string
	// Integers is not nil for a buffer of integers or booleans. Those do not travel, so they must be the trainer's.
	// BatchNorm's num_batches_tracked may have any value.
	Integers []int64
}

// EmbeddingSpec is a table whose rows a ranker looks up.
type EmbeddingSpec struct {
	Table     string
	Format    Format
	Dimension int
	// Options is a JSON object with the options that the ranker applies, such as {"num_embeddings": 1000, "mode": "sum"}.
	// If a tower's trainer has recorded the embedding's options, these must be the same. One that is left out counts as null.
	Options string
}

// Check returns an error if no trainer could have such a model.
func (m ModelSpec) Check() error {
	_, err := m.parse()
	return err
}

// parsedModel shares no memory with its ModelSpec.
type parsedModel struct {
	towers     map[string]parsedTower
	embeddings []EmbeddingSpec
	options    tower.Record
}

type parsedTower struct {
	layout tower.Layout
	// spans has, under each name of a tensor that travels, its first weight and the one after its last.
	spans map[string][2]int64
}

func (m ModelSpec) parse() (*parsedModel, error) {
	parsed := &parsedModel{towers: map[string]parsedTower{}, embeddings: slices.Clone(m.Embeddings), options: tower.Record{}}
	listed := map[string]bool{}
	checkName := func(table string) error {
		if table == "" || catalog.NamesRelease(table) || listed[table] {
			return fmt.Errorf("table %q: list each table once, by its name without a release", table)
		}
		listed[table] = true
		return nil
	}
	for _, spec := range m.Towers {
		state, err := spec.state()
		if err != nil {
			err = fmt.Errorf("table %q: %w", spec.Table, err)
		}
		if err = errors.Join(checkName(spec.Table), err); err != nil {
			return nil, err
		}
		spans, end := map[string][2]int64{}, int64(0)
		for _, tensor := range state {
			for _, name := range tensor.Names {
				if !tensor.IsInteger {
					spans[name] = [2]int64{end, end + tensor.Size()}
				}
			}
			end += tensor.Size()
		}
		parsed.towers[spec.Table] = parsedTower{tower.LayoutOf(state), spans}
	}
	for _, spec := range m.Embeddings {
		if err := checkName(spec.Table); err != nil {
			return nil, err
		}
		options := map[string]any{}
		if spec.Options != "" {
			if err := json.Unmarshal([]byte(spec.Options), &options); err != nil {
				return nil, fmt.Errorf("table %q: give its options as a JSON object: %w", spec.Table, err)
			}
		}
		parsed.options[spec.Table] = options
	}
	return parsed, nil
}

// state returns the tensors in the order in which they travel.
func (t TowerSpec) state() ([]tower.Tensor, error) {
	var state []tower.Tensor
	places := map[string]int{}
	for _, spec := range t.Tensors {
		if _, isListed := places[spec.Name]; isListed || spec.Name == "" {
			return nil, fmt.Errorf("tensor %q: list each name of the state_dict once", spec.Name)
		}
		place, isTied := places[spec.TiedTo]
		if isTied != (spec.TiedTo != "") || isTied && !slices.Equal(spec.Shape, state[place].Shape) {
			return nil, fmt.Errorf("tensor %q: tie it to one of its shape that is listed earlier", spec.Name)
		}
		if !isTied {
			tensor, err := spec.tensor()
			if err != nil {
				return nil, fmt.Errorf("tensor %q: %w", spec.Name, err)
			}
			place, state = len(state), append(state, tensor)
		}
		places[spec.Name] = place
		state[place].Names = append(state[place].Names, spec.Name)
		slices.Sort(state[place].Names)
	}
	if !slices.ContainsFunc(state, func(tensor tower.Tensor) bool { return tensor.Size() > 0 }) {
		return nil, errors.New("it has no weights: list the tensors of its module")
	}
	slices.SortFunc(state, func(a, b tower.Tensor) int { return strings.Compare(a.Names[0], b.Names[0]) })
	return state, nil
}

func (t TensorSpec) tensor() (tower.Tensor, error) {
	volume := int64(1)
	for _, length := range t.Shape {
		if length < 0 || length > freshetv1.MaxLookupBytes || volume*length > freshetv1.MaxLookupBytes {
			return tower.Tensor{}, fmt.Errorf("no tower holds a tensor of shape %v", t.Shape)
		}
		volume *= length
	}
	if t.Integers != nil && int64(len(t.Integers)) != volume {
		return tower.Tensor{}, fmt.Errorf("its shape has %d values, and %d were given", volume, len(t.Integers))
	}
	tensor := tower.Tensor{Shape: t.Shape, IsInteger: t.Integers != nil}
	for _, number := range t.Integers {
		tensor.Integers = append(tensor.Integers, uint64(number))
	}
	return tensor, nil
}

// Fits returns ErrMisfit unless a table's rows have this format and dimension.
func (t Table) Fits(format Format, dimension int) error {
	if t.Dimension == 0 {
		return fmt.Errorf("%w: table %s is dense: load it as a tower", ErrMisfit, t.Name)
	}
	if t.Format != format || t.Dimension != dimension {
		return fmt.Errorf("%w: table %s has rows of %d weights in %s", ErrMisfit, t.Name, t.Dimension, t.Format)
	}
	return nil
}

// checkOptions compares the embeddings with what a tower's trainer has recorded of them.
func (m *parsedModel) checkOptions(record tower.Record) error {
	for _, table := range slices.Sorted(maps.Keys(m.options)) {
		for name, theirs := range record[table] {
			isGrowing := name == "num_embeddings" && theirs == nil
			if !isGrowing && !reflect.DeepEqual(theirs, m.options[table][name]) {
				trained, _ := json.Marshal(record[table]) // it came from JSON
				return fmt.Errorf("%w: table %s was trained with the options %s: apply those, and declare them", ErrMisfit, table, trained)
			}
		}
	}
	return nil
}
