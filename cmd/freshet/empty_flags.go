package main

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// BeforeReset refuses every flag, argument and variable that is given with no value, as a script's unset variable gives it.
// It would pass for one that was left out, and so mean every table, every region, or no TLS.
func (*commandLine) BeforeReset(ctx *kong.Context) error {
	for _, flag := range ctx.Flags() {
		texts := textsOf(flag, ctx.Args)
		for _, text := range texts {
			if isBlank(text) {
				return fmt.Errorf("--%s is empty: give it a value, or leave it out", flag.Name)
			}
			if flag.IsSlice() && slices.ContainsFunc(strings.Split(text, ","), isBlank) {
				return fmt.Errorf("--%s has an empty item in %q: give it a value, or remove its comma", flag.Name, text)
			}
		}
		for _, variable := range flag.Envs {
			if text, set := os.LookupEnv(variable); set && isBlank(text) && len(texts) == 0 {
				return fmt.Errorf("%s is empty: give it a value, or unset it", variable)
			}
		}
	}
	if i := slices.IndexFunc(ctx.Args, isBlank); i >= 0 {
		return fmt.Errorf("argument %d is empty: give it a value, or leave it out", i+1)
	}
	return nil
}

// textsOf returns the values of a flag as they were typed. Parsing drops the empty items of a list.
func textsOf(flag *kong.Flag, arguments []string) (texts []string) {
	for i, argument := range arguments {
		if text, joined := strings.CutPrefix(argument, "--"+flag.Name+"="); joined {
			texts = append(texts, text)
		} else if argument == "--"+flag.Name && !flag.IsBool() && i+1 < len(arguments) {
			texts = append(texts, arguments[i+1])
		}
	}
	return texts
}

func isBlank(text string) bool { return strings.TrimSpace(text) == "" }
