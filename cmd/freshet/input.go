package main

import (
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"
)

// mapper has kong read every flag and argument of one type with a parser of ours.
func mapper[T any](parse func(string) (T, error)) kong.MapperFunc {
	return func(ctx *kong.DecodeContext, target reflect.Value) error {
		var text string
		if err := ctx.Scan.PopValueInto("value", &text); err != nil {
			return err
		}
		value, err := parse(text)
		target.Set(reflect.ValueOf(value))
		return err
	}
}

// parseID reads a row's id: decimal even with leading zeros, hexadecimal, or negative as PyTorch shows those from 2^63 up.
func parseID(text string) (id uint64, err error) {
	digits := strings.TrimSuffix(strings.TrimSpace(text), ",")
	if hexadecimal, found := strings.CutPrefix(strings.ToLower(digits), "0x"); found {
		id, err = strconv.ParseUint(hexadecimal, 16, 64)
	} else if strings.HasPrefix(digits, "-") {
		var signed int64
		signed, err = strconv.ParseInt(digits, 10, 64)
		id = uint64(signed)
	} else {
		id, err = strconv.ParseUint(digits, 10, 64)
	}
	if err != nil {
		return 0, fmt.Errorf("%q is not a whole number of 64 bits: write it like 42, -42 or 0x2a", text)
	}
	return id, nil
}

// withUnsignedIDs rewrites the negative ids of `get` and `explain`, which would be taken for flags.
func withUnsignedIDs(arguments []string) []string {
	if arguments[1] != "get" && arguments[1] != "explain" {
		return arguments
	}
	arguments = slices.Clone(arguments)
	for i, argument := range arguments {
		if id, err := parseID(argument); err == nil && strings.HasPrefix(argument, "-") {
			arguments[i] = strconv.FormatUint(id, 10)
		}
	}
	return arguments
}
