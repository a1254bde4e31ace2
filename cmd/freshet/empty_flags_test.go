package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func parseCommandLine(t *testing.T, arguments ...string) string {
	_, err := kong.Must(&commandLine{}, parserOptions(t.Context())...).Parse(arguments)
	return fmt.Sprint(err)
}

func TestNoFlagOrVariableMayBeEmpty(t *testing.T) {
	for _, command := range kong.Must(&commandLine{}, parserOptions(t.Context())...).Model.Leaves(true) {
		words := strings.Fields(command.Path())
		for _, flag := range command.Flags {
			name := "--" + flag.Name
			var empties [][]string
			if !flag.IsBool() {
				empties = [][]string{{name, ""}, {name, " "}, {name + "="}}
			}
			if flag.IsSlice() {
				empties = append(empties, []string{name, "1,"}, []string{name, ",1"}, []string{name, "1", name, ""})
			}
			for _, empty := range empties {
				// A flag that is no text is refused by its parser, before the hook.
				if err := parseCommandLine(t, slices.Concat(words, empty)...); !strings.HasPrefix(err, name) || strings.Contains(err, "must be one of") {
					t.Errorf("%s %q: %s", words, empty, err)
				}
			}
			for _, variable := range flag.Envs {
				t.Run(variable, func(t *testing.T) {
					t.Setenv(variable, "")
					if err := parseCommandLine(t, words...); !strings.Contains(err, variable) {
						t.Errorf("%s: %s", words, err)
					}
				})
			}
		}
	}
}

func TestNoArgumentMayBeEmptyAndAFlagOverridesAnEmptyVariable(t *testing.T) {
	if err := parseCommandLine(t, "export", "", "--origin", "127.0.0.1:1"); !strings.Contains(err, "argument 2 is empty") {
		t.Errorf("an empty folder: %s", err)
	}
	t.Setenv("FRESHET_TLS", "")
	if err := parseCommandLine(t, "status", "--origin", "127.0.0.1:1", "--tls", "off"); err != "<nil>" {
		t.Error(err)
	}
}
