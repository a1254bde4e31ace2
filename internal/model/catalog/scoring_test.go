package catalog

import (
	"bytes"
	"compress/zlib"
	"testing"
)

func TestOnlyOptionsThatChangeScoresAreOtherScoring(t *testing.T) {
	pack := func(text string) []byte {
		var packed bytes.Buffer
		w := zlib.NewWriter(&packed)
		w.Write([]byte(text))
		w.Close()
		return packed.Bytes()
	}
	present := pack(`{"mode": "sum", "num_embeddings": 8, "feature_names": ["a","b"]}`)
	for next, want := range map[string]string{
		`{"mode": "mean"}`: `mode="mean" in place of "sum"`,
		`{"mode": "sum", "num_embeddings": 9, "max_norm": 1}`: "",
		`{"feature_names": ["b","a"]}`:                        `feature_names=["b","a"] in place of ["a","b"]`,
		`{"feature_names": ["c","a"]}`:                        "",
		`not a mirror's`:                                      "",
	} {
		if got := OtherScoring(present, pack(next)); got != want {
			t.Errorf("%s: got %q, want %q", next, got, want)
		}
	}
}
