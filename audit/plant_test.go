//go:build linux

package main

import (
	"slices"
	"testing"
)

func TestEveryCheckerHasAPlant(t *testing.T) {
	for checker := range promises {
		if !slices.ContainsFunc(plants, func(p plant) bool { return p.checker == checker }) {
			t.Errorf("nothing shows that the checker %s can fail: add a false entry for it to plants", checker)
		}
	}
}
