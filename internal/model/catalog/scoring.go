package catalog

// Rankers get a table's rows before they hear of its receipt. So no load may bring rows that are to be scored with other options.

import (
	"bytes"
	"compress/zlib"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

// mostUnpackedOptions is far above what the 256 bytes of a mirror's options unpack to.
const mostUnpackedOptions = 1 << 16

// OtherScoring names an option in which two receipts of PyTorch mirrors differ, or returns "" if there is none.
// As in the Python client's check_unchanged, only those that both have count, and the number of rows may differ.
func OtherScoring(present, next []byte) string {
	ours, theirs := unpackOptions(present), unpackOptions(next)
	for _, name := range slices.Sorted(maps.Keys(ours)) {
		if other, both := theirs[name]; both && differs(name, ours[name], other) {
			return fmt.Sprintf("%s=%s in place of %s", name, other, ours[name])
		}
	}
	return ""
}

// OtherScoringAt is OtherScoring for a rollback to a moment.
func (r Receipt) OtherScoringAt(moment time.Time) string {
	return OtherScoring(r.DecodedOptions(), Receipt{Options: r.optionsAt(moment)}.DecodedOptions())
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
