package tower

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"reflect"
	"slices"
	"testing"
)

func TestARecordMayHaveNumbersThatAreNotFinite(t *testing.T) {
	var packed bytes.Buffer
	writer := zlib.NewWriter(&packed)
	writer.Write([]byte(`{"items": {"norm_type": Infinity, "low": -Infinity, "feature_names": ["a \"NaN\", Infinity"]}}`))
	writer.Close()
	var length, last Tag
	binary.BigEndian.PutUint64(length[:], uint64(packed.Len()))
	tags := []Tag{RecordMark, last, length}
	for piece := range slices.Chunk(packed.Bytes(), len(last)) {
		tags = append(tags, Tag{})
		copy(tags[len(tags)-1][:], piece)
	}
	record, err := RecordIn(append(tags, last))
	want := Record{"items": {"norm_type": "Infinity", "low": "-Infinity", "feature_names": []any{`a "NaN", Infinity`}}}
	if err != nil || !reflect.DeepEqual(record, want) {
		t.Errorf("got %v and %v", record, err)
	}
}
