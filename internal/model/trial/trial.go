// Package trial switches on the designs that journal/a-row-in-one-pass.md compares, by the names in FRESHET_TRY.
package trial

import (
	"os"
	"slices"
	"strings"
)

var names = strings.Split(os.Getenv("FRESHET_TRY"), "+")

// On reports whether a design is switched on.
func On(name string) bool { return slices.Contains(names, name) }

// If returns one value if a design is on, and otherwise the usual one.
func If[T any](name string, value, usual T) T {
	if On(name) {
		return value
	}
	return usual
}
