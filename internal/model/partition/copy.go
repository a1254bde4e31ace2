package partition

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/larkfeed/freshet/internal/model/row"
)

// Model names one of a cluster's models. Every model has the same partitions, on the same nodes, but copies of its own.
type Model string

// BaseModel is the one that every cluster has. Messages and files leave its name out. Users call it "base".
const BaseModel Model = ""

const baseModelName = "base"

const (
	// MaxModels is how many models a cluster may have, with BaseModel.
	MaxModels = 16
	// MaxModelName is the length of the longest name.
	MaxModelName = 32
)

// A model's name goes into the names of files, so it has no capitals.
var modelName = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]*$`)

// ParseModel returns the model that users call by a name.
func ParseModel(name string) (Model, error) {
	if name == baseModelName {
		return BaseModel, nil
	}
	if len(name) > MaxModelName || !modelName.MatchString(name) {
		return BaseModel, fmt.Errorf("%q cannot name a model: use up to %d lower-case letters, digits, hyphens and underscores", name, MaxModelName)
	}
	return Model(name), nil
}

// String returns the name by which users call the model.
func (m Model) String() string { return cmp.Or(string(m), baseModelName) }

// CopyID names a copy: the rows of one model in one partition. The model's releases are tables within it.
//
// Use it for what each copy has of its own, such as rows, a frontier, sessions and a checkpoint.
// Use [ID] for what depends only on where rows live, such as groups, shards, relays and routes.
type CopyID struct {
	Model     Model
	Partition ID
}

// Copy names the model's copy of a partition.
func (m Model) Copy(p ID) CopyID { return CopyID{Model: m, Partition: p} }

// Copies names the model's copy of each partition, in the same order.
func (m Model) Copies(partitions []ID) []CopyID {
	ids := make([]CopyID, len(partitions))
	for i, p := range partitions {
		ids[i] = m.Copy(p)
	}
	return ids
}

// CopyOf names the copy that has a key's row in a model.
func (s Shape) CopyOf(model Model, key row.Key) CopyID {
	return model.Copy(Of(key, s.Partitions))
}

// Group returns which of the origin's Raft groups orders the copy's changes. Models share the groups.
func (id CopyID) Group(groups int) int { return id.Partition.Group(groups) }

// Compare orders copies by model, and then by partition.
func (id CopyID) Compare(other CopyID) int {
	return cmp.Or(cmp.Compare(id.Model, other.Model), cmp.Compare(id.Partition, other.Partition))
}

const modelSeparator = " of model "

// String returns what follows the word "partition" in a text: "7" in the base model, or "7 of model ads".
// Checkpoints' labels and the keys of stored JSON contain it, so it must not change.
func (id CopyID) String() string {
	if id.Model == BaseModel {
		return fmt.Sprint(id.Partition)
	}
	return fmt.Sprint(id.Partition, modelSeparator, id.Model)
}

// MarshalText returns the same as String. It lets a CopyID be a key in JSON.
func (id CopyID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText reads what MarshalText wrote.
func (id *CopyID) UnmarshalText(text []byte) error {
	partitionText, modelText, hasModel := strings.Cut(string(text), modelSeparator)
	p, err := strconv.ParseUint(partitionText, 10, 32)
	model := BaseModel
	if err == nil && hasModel {
		model, err = ParseModel(modelText)
	}
	if err != nil {
		return fmt.Errorf("%q does not name a copy: %w", text, err)
	}
	*id = model.Copy(ID(p))
	return nil
}
