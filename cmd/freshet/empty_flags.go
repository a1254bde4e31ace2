package main

import (
	"fmt"
	"reflect"

	"github.com/alecthomas/kong"
)

// BeforeApply refuses a flag that is given with no value, as a script's unset variable gives it. It would pass
// for one that was left out, and so mean every table or region. A flag that overrides the environment may be empty.
func (*commandLine) BeforeApply(ctx *kong.Context) error {
	for _, given := range ctx.Path {
		if given.Flag == nil || len(given.Flag.Envs) > 0 {
			continue
		}
		switch value := ctx.Value(given); value.Kind() {
		case reflect.String, reflect.Slice, reflect.Map:
			if value.Len() == 0 {
				return fmt.Errorf("--%s is empty: give it a value, or leave it out", given.Flag.Name)
			}
		}
	}
	return nil
}
