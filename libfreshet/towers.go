//go:build cgo

package main

// #include "freshet.h"
import "C"

import (
	"cmp"

	"github.com/larkfeed/freshet/client"
)

const (
	maxTensors = 1 << 20
	maxRank    = 64
)

// modelOf returns a spec that refers to C's memory.
func modelOf(model *C.freshet_model) (spec client.ModelSpec, _ error) {
	towers, towersErr := view[C.freshet_tower]("towers", model.towers, model.tower_count, maxQueries)
	embeddings, embeddingsErr := view[C.freshet_embedding]("embeddings", model.embeddings, model.embedding_count, maxQueries)
	if err := cmp.Or(towersErr, embeddingsErr); err != nil {
		return spec, err
	}
	for _, tower := range towers {
		tensors, err := tensorsOf(tower)
		if err != nil {
			return spec, err
		}
		spec.Towers = append(spec.Towers, client.TowerSpec{Table: C.GoString(tower.table), Tensors: tensors})
	}
	for _, embedding := range embeddings {
		shape, err := shapeOf(embedding.format, embedding.dimension)
		if err != nil {
			return spec, err
		}
		spec.Embeddings = append(spec.Embeddings, client.EmbeddingSpec{
			Table: C.GoString(embedding.table), Format: shape.Format, Dimension: shape.Dimension, Options: C.GoString(embedding.options),
		})
	}
	if err := spec.Check(); err != nil {
		return spec, invalid("%w", err)
	}
	return spec, nil
}

func tensorsOf(tower C.freshet_tower) (specs []client.TensorSpec, _ error) {
	tensors, err := view[C.freshet_tensor]("tensors", tower.tensors, tower.tensor_count, maxTensors)
	for _, tensor := range tensors {
		shape, shapeErr := view[int64]("shape", tensor.shape, tensor.rank, maxRank)
		integers, integersErr := view[int64]("integers", tensor.integers, tensor.integer_count, maxRows)
		if err := cmp.Or(shapeErr, integersErr); err != nil {
			return nil, err
		}
		specs = append(specs, client.TensorSpec{Name: C.GoString(tensor.name), Shape: shape, TiedTo: C.GoString(tensor.tied_to), Integers: integers})
	}
	return specs, err
}

//export goLoad
func goLoad(handle C.freshet_reader, model *C.freshet_model, timeout C.uint32_t, out *C.freshet_reader, failure *C.freshet_error) C.freshet_status {
	return enter(failure, func() error {
		if model == nil || out == nil {
			return invalid("model or loaded is NULL")
		}
		*out = 0
		r, err := readers.get(handle)
		spec, specErr := modelOf(model)
		if err := cmp.Or(err, specErr); err != nil {
			return err
		}
		ctx, cancel, err := within(timeout)
		if err != nil {
			return err
		}
		defer cancel()
		load := r.chosen.LoadTowersOfRelease
		if r.follows {
			load = r.chosen.LoadTowers
		}
		towers, err := load(ctx, spec)
		if err != nil {
			return err
		}
		return r.successor(towers, out)
	})
}

func loadedReader(handle C.freshet_reader) (*reader, error) {
	r, err := readers.get(handle)
	if err == nil && r.towers == nil {
		return nil, invalid("the reader has no towers: give one from freshet_load or freshet_refresh")
	}
	return r, err
}

//export goRefresh
func goRefresh(handle C.freshet_reader, timeout C.uint32_t, out *C.freshet_reader, failure *C.freshet_error) C.freshet_status {
	return enter(failure, func() error {
		if out == nil {
			return invalid("next is NULL")
		}
		*out = 0
		r, err := loadedReader(handle)
		if err != nil {
			return err
		}
		ctx, cancel, err := within(timeout)
		if err != nil {
			return err
		}
		defer cancel()
		towers, err := r.towers.Refresh(ctx)
		if towers == nil {
			return err
		}
		if err != nil {
			err = statusError{err, C.FRESHET_STAYED}
		}
		return cmp.Or(r.successor(towers, out), err)
	})
}

//export goReadTensor
func goReadTensor(handle C.freshet_reader, table, name *C.char, out *C.float, count C.size_t, failure *C.freshet_error) C.freshet_status {
	return enter(failure, func() error {
		r, err := loadedReader(handle)
		weights, weightsErr := view[float32]("weights", out, count, maxBytes)
		if err := cmp.Or(err, weightsErr); err != nil {
			return err
		}
		tower, _ := r.towers.Tower(C.GoString(table))
		value, isListed := tower.Tensor(C.GoString(name))
		if !isListed {
			return invalid("the model has no floating-point tensor %q in table %q", C.GoString(name), C.GoString(table))
		}
		if len(value) != 4*len(weights) {
			return invalid("tensor %q has %d weights, and weight_count is %d", C.GoString(name), len(value)/4, count)
		}
		if err := r.towers.Check(); err != nil {
			return err
		}
		client.Decode(weights[:0], client.FP32, value)
		return nil
	})
}
