package client

import (
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"flag"
	"math"
	"os"
	"reflect"
	"testing"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
)

// vectorsPath holds answers that clients in every language must agree on.
const vectorsPath = "../api/testdata/vectors.json"

// rewrite saves editing the vectors by hand. It is off by default because the test then checks nothing. Turn it on after a
// deliberate change to what the clients compute. Nothing was measured, and there is no journal entry.
var rewrite = flag.Bool("rewrite", false, "write this client's answers into "+vectorsPath)

type vectors struct {
	Rows   []rowVector   `json:"rows"`
	Places []placeVector `json:"places"`
	Grids  []gridVector  `json:"grids"`
}

// rowVector has its bytes in hex. Weights are little-endian float32.
type rowVector struct {
	Name    string `json:"name"`
	Weights string `json:"weights"`
	// A format that refuses the row is absent from both.
	Encoded map[string]string `json:"encoded"`
	Decoded map[string]string `json:"decoded"`
}

// gridVector is a row that is rounded to a grid.
type gridVector struct {
	Name       string  `json:"name"`
	Step       float64 `json:"step"`
	FinerShare float64 `json:"finer_share"`
	ID         uint64  `json:"id,string"`
	Weights    string  `json:"weights"`
	// A format that refuses the row is absent.
	Encoded map[string]string `json:"encoded"`
}

type placeVector struct {
	Table      string `json:"table"`
	Format     string `json:"format"`
	Dimension  int    `json:"dimension"`
	ID         uint64 `json:"id,string"`
	Partitions int    `json:"partitions"`
	Partition  int    `json:"partition"`
}

func TestSharedVectors(t *testing.T) {
	text, err := os.ReadFile(vectorsPath)
	var want, got vectors
	if err != nil || json.Unmarshal(text, &want) != nil || len(want.Rows) == 0 || len(want.Places) == 0 || len(want.Grids) == 0 {
		t.Fatalf("%s holds no vectors: %v", vectorsPath, err)
	}
	for _, vector := range want.Rows {
		got.Rows = append(got.Rows, convert(t, vector))
	}
	for _, vector := range want.Places {
		format, err := ParseFormat(vector.Format)
		if err != nil {
			t.Fatal(err)
		}
		table := Table{Name: vector.Table, Format: format, Dimension: vector.Dimension}
		vector.Partition = int(partition.Of(table.id().Key(vector.ID), vector.Partitions))
		got.Places = append(got.Places, vector)
	}
	for _, vector := range want.Grids {
		got.Grids = append(got.Grids, roundToGrid(t, vector))
	}
	if *rewrite {
		text, _ = json.MarshalIndent(got, "", " ")
		if err := os.WriteFile(vectorsPath, append(text, '\n'), 0o644); err != nil {
			t.Fatal(err)
		}
		return
	}
	expectSame(t, got.Rows, want.Rows)
	expectSame(t, got.Places, want.Places)
	expectSame(t, got.Grids, want.Grids)
}

func roundToGrid(t *testing.T, vector gridVector) gridVector {
	packed, err := hex.DecodeString(vector.Weights)
	if err != nil {
		t.Fatal(err)
	}
	grid := Grid{Step: vector.Step, FinerShare: vector.FinerShare}
	vector.Encoded = map[string]string{}
	for _, format := range []Format{FP32, FP16, BF16} {
		value := grid.Encode(nil, format, vector.ID, Decode(nil, FP32, packed))
		if weight.Check(row.Format(format), 0, value) == nil {
			vector.Encoded[format.String()] = hex.EncodeToString(value)
		}
	}
	return vector
}

func convert(t *testing.T, vector rowVector) rowVector {
	packed, err := hex.DecodeString(vector.Weights)
	if err != nil {
		t.Fatal(err)
	}
	vector.Encoded, vector.Decoded = map[string]string{}, map[string]string{}
	for _, format := range []Format{FP32, FP16, BF16, Int8} {
		value := Encode(nil, format, Decode(nil, FP32, packed))
		if weight.Check(row.Format(format), 0, value) != nil {
			continue
		}
		var decoded []byte
		for _, w := range Decode(nil, format, value) {
			decoded = binary.LittleEndian.AppendUint32(decoded, math.Float32bits(w))
		}
		vector.Encoded[format.String()], vector.Decoded[format.String()] = hex.EncodeToString(value), hex.EncodeToString(decoded)
	}
	return vector
}

func expectSame[V any](t *testing.T, got, want []V) {
	t.Helper()
	for i := range want {
		if !reflect.DeepEqual(got[i], want[i]) {
			t.Errorf("got %+v\nwant %+v", got[i], want[i])
		}
	}
}
