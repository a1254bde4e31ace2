package coding

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
)

// olderSample has rows of every kind. They are made from integers, and so are the same on every processor.
// A third of them lie on a grid.
func olderSample(format row.Format) sample {
	random := rand.New(rand.NewPCG(7, 8))
	updates := make([]update, 12)
	for i := range updates {
		unit := []float32{0x1p-20, 0x1p-20, 0x1p-9}[i%3]
		for k := range 21 {
			start := random.IntN(int(0.4/unit)) - int(0.2/unit)
			step := (random.IntN(2001) - 1000) >> (i % 3 / 2 * 8) >> random.IntN(1+i%4*2)
			if i >= 8 && k%7 != 0 {
				step = 0
			}
			updates[i].before = append(updates[i].before, float32(start)*unit)
			updates[i].after = append(updates[i].after, float32(start+step)*unit)
		}
	}
	s := newSample(format, updates)
	for i := range s.changes {
		s.changes[i].Version = row.Version(1_800_000_000*row.PerSecond - i*i*300_000)
	}
	s.changes[0].Base, s.changes[1].Prefix, s.changes[2].Base = nil, 0, nil
	s.changes[3].Value, s.changes[4].Value = nil, s.changes[4].Base
	return s
}

// Relays keep blocks on disk. Each file has a block of each olderSample, as one release wrote it.
func TestBlocksFromBeforeGridsStillDecode(t *testing.T) { checkStored(t, "testdata/older-blocks.txt") }

func TestBlocksFromBeforeLanesStillDecode(t *testing.T) {
	checkStored(t, "testdata/blocks-with-grids.txt")
}

func TestBlocksWithLanesStillDecode(t *testing.T) { checkStored(t, "testdata/blocks-with-lanes.txt") }

func checkStored(t *testing.T, path string) {
	file, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for i, line := range strings.Split(strings.TrimSpace(string(file)), "\n") {
		s := olderSample(formats[i])
		block, err := hex.DecodeString(strings.TrimPrefix(line, fmt.Sprint(formats[i], " ")))
		if err != nil {
			t.Fatal(err)
		}
		if rows, err := new(Decoder).Decode(block, s.table, s.held); err != nil || !same(rows, s.changes) {
			t.Errorf("%v: got %v, %v", formats[i], rows, err)
		}
	}
}
