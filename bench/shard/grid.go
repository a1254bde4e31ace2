package main

import (
	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/model/row"
)

// referenceGrid is what `auto` settles on for the reference workload at its budget: 2^-11 for most rows, and 2^-10 for the rest.
var referenceGrid = grid.Grid{Step: 1.0 / 1024, FinerShare: 0.9375}

// round does what a trainer's client does. With finer it takes half of the step, as if `auto` had moved.
func round(id uint64, weights []float32, finer bool) []byte {
	g := referenceGrid
	if finer {
		g.Step /= 2
	}
	return g.Pack(nil, row.FP16, id, weights)
}
