package lookup

import (
	"bytes"
	"testing"

	"github.com/larkfeed/freshet/internal/model/partition"
)

func FuzzParseCursor(f *testing.F) {
	holds := []partition.ID{1, 2}
	f.Add(cursor{1, 2}.token(holds))
	f.Fuzz(func(t *testing.T, token []byte) {
		at, err := parseCursor(token, holds)
		if err == nil && len(token) > 0 && !bytes.Equal(at.token(holds), token) {
			t.Fatalf("%x was read as %+v", token, at)
		}
	})
}
