package distcp

import (
	"bytes"
	"fmt"

	"github.com/nlpodyssey/gopickle/pickle"
	"github.com/nlpodyssey/gopickle/types"
)

// object stands for any Python class, function or instance. It only records what the pickle asks for, so no code in a file ever runs.
type object struct {
	name      string
	arguments []any
	state     any
}

func (o *object) Call(arguments ...any) (any, error) {
	return &object{name: o.name, arguments: arguments}, nil
}

func (o *object) PyNew(arguments ...any) (any, error) { return o.Call(arguments...) }
func (o *object) PySetState(state any) error          { o.state = state; return nil }

// unpickle gives a pickle's value to a function that asserts its types. A value of another form is an error.
func unpickle(pickled []byte, use func(value any) error) (err error) {
	defer func() {
		if failure := recover(); failure != nil {
			err = fmt.Errorf("it is not as PyTorch writes it (%v)", failure)
		}
	}()
	if err := checkLengths(pickled); err != nil {
		return err
	}
	unpickler := pickle.NewUnpickler(bytes.NewReader(pickled))
	unpickler.FindClass = func(_, name string) (any, error) { return &object{name: name}, nil }
	unpickler.PersistentLoad = func(id any) (any, error) { return id, nil }
	value, err := unpickler.Load()
	if err != nil {
		return err
	}
	return use(value)
}

// field returns nil if the instance has no such attribute.
func field(instance any, name string) any {
	if instance.(*object).state == nil {
		return nil
	}
	value, _ := instance.(*object).state.(*types.Dict).Get(name)
	return value
}

func items(tuple any) []any              { return *tuple.(*types.Tuple) }
func list(value any) []any               { return *value.(*types.List) }
func entries(dict any) []types.DictEntry { return *dict.(*types.Dict) }

func numbers(tuple any) []int64 {
	all := []int64{}
	for _, item := range items(tuple) {
		all = append(all, int64(item.(int)))
	}
	return all
}

// size reads a torch.Size.
func size(value any) []int64 { return numbers(value.(*object).arguments[0]) }
