package catalog

// Rankers get a table's rows before they hear of its receipt. So no load may bring rows that are to be scored with other options.

import (
	"bytes"
	"cmp"
	"compress/zlib"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
)

// mostUnpackedOptions is far above what the 256 bytes of a mirror's options unpack to.
const mostUnpackedOptions = 1 << 16

// forgottenOptions stand for several sets that scored in different ways. They are packed like a mirror's, so that any reader can open them.
var forgottenOptions = func() []byte {
	var packed bytes.Buffer
	w := zlib.NewWriter(&packed)
	_, _ = io.WriteString(w, `{"`+forgottenKey+`":true}`) // a buffer never fails
	_ = w.Close()
	return packed.Bytes()
}()

const forgottenKey = "options_forgotten"

// OtherScoring names an option in which two receipts of PyTorch mirrors differ, or returns "" if there is none.
// As in the Python client's check_unchanged, only those that both have count, and the number of rows may differ.
func OtherScoring(present, next []byte) string {
	ours, theirs := unpackOptions(present), unpackOptions(next)
	if len(ours) > 0 && ours[forgottenKey] == nil && theirs[forgottenKey] != nil {
		return "options that have changed too often since to be remembered"
	}
	for _, name := range slices.Sorted(maps.Keys(ours)) {
		if other, both := theirs[name]; both && differs(name, ours[name], other) {
			return fmt.Sprintf("%s=%s in place of %s", name, other, ours[name])
		}
	}
	return ""
}

// OtherScoringAt is OtherScoring for a rollback to a moment. After an import with no options, rankers still run with the last ones.
func (r Receipt) OtherScoringAt(moment time.Time) string {
	inUse := Receipt{Options: cmp.Or(r.Options, lastOptions(strings.Fields(string(r.Former))))}
	return OtherScoring(inUse.DecodedOptions(), Receipt{Options: r.optionsAt(moment)}.DecodedOptions())
}

func differs(option string, ours, theirs json.RawMessage) bool {
	if option == "feature_names" { // they may be renamed, but not reordered
		var some, others []string
		areLists := json.Unmarshal(ours, &some) == nil && json.Unmarshal(theirs, &others) == nil
		return areLists && !slices.Equal(some, others) && slices.Equal(slices.Sorted(slices.Values(some)), slices.Sorted(slices.Values(others)))
	}
	return option != "num_embeddings" && !bytes.Equal(ours, theirs)
}

// unpackOptions returns none for bytes that are not a mirror's, which only their own readers can compare.
func unpackOptions(packed []byte) (options map[string]json.RawMessage) {
	text, err := zlib.NewReader(bytes.NewReader(packed))
	if err != nil || json.NewDecoder(io.LimitReader(text, mostUnpackedOptions)).Decode(&options) != nil {
		return nil
	}
	return options
}
