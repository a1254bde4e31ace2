package lookup

import (
	"bytes"
	"testing"

	"github.com/larkfeed/freshet/internal/model/partition"
)

func FuzzParseCursor(f *testing.F) {
	f.Add(cursor{1, 2}.token())
	f.Fuzz(func(t *testing.T, token []byte) {
		at, err := parseCursor(token, []partition.ID{1, 2})
		if err == nil && len(token) > 0 && !bytes.Equal(at.token(), token) {
			t.Fatalf("%x was read as %+v", token, at)
		}
	})
}
