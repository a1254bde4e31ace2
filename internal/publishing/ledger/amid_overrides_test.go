package ledger

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/entry"
)

// interrupted lets the group go on between any two writes of an image.
type interrupted struct {
	image   *bytes.Buffer
	between func()
}

func (w interrupted) Write(piece []byte) (int, error) {
	w.between()
	return w.image.Write(piece)
}

// One member never restarts. The other keeps loading images that were saved amid writes, deletes and overrides, and replays its log.
// It must have the same rows, and must let no merge of a salvage undo a change.
func TestImagesThatAreSavedAmidOverridesHideNoChange(t *testing.T) {
	const ids = 400
	later := noon.Add(time.Hour)
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		steady, restarting := newFixture(t), newFixture(t)
		var log [][]byte
		apply := func(data []byte, err error) {
			log = append(log, data)
			steady.mustApply(data, err)
			restarting.mustApply(data, err)
		}
		apply(TermEntry(3), nil)
		for id := range uint64(ids / 2) {
			apply(changeOfRow(noon, 2*id, 1))
		}
		lost := Salvage{Position: steady.history.At(steady.version.Next(noon.Add(time.Minute)))}
		var salvaged []row.Row
		for id := range uint64(ids) {
			salvaged = append(salvaged, row.Row{Key: table.Key(id), Version: lost.Position.Highest, Value: []byte{9, 0, 0, 0}})
		}
		apply(OverrideEntry(later, 5, 0), nil)
		changed := map[uint64]bool{}
		step := func() {
			if random.IntN(20) == 0 {
				apply(OverrideEntry(later, uint64(steady.version), 0), nil)
				return
			}
			id := random.Uint64N(ids)
			data, err := changeOfRow(later, id, byte(random.IntN(3)))
			apply(entry.WithFlags(data, entry.SkipUnchanged), err)
			changed[id] = true
		}
		for round := range 6 {
			var image bytes.Buffer
			log = nil
			if err := errors.Join(restarting.Freeze().Save(interrupted{&image, step}), restarting.Load(0, &image)); err != nil {
				t.Fatal(err)
			}
			for _, data := range log {
				restarting.mustApply(data, nil)
			}
			for i, held := range restarting.copies {
				if held.Digest(row.Range{}) != steady.copies[i].Digest(row.Range{}) {
					t.Fatalf("seed %d, round %d: the members differ", seed, round)
				}
			}
			judged, ok := restarting.View().Judge(table, salvaged, lost)
			if !ok {
				t.Fatalf("seed %d, round %d: the rows are damaged", seed, round)
			}
			for id, got := range judged {
				wasChanged := changed[uint64(id)]
				rightlyMergeable := got.Relation == Mergeable && !wasChanged
				if got.Relation != Conflicting && !rightlyMergeable {
					t.Fatalf("seed %d, round %d, row %d: changed is %v, and the relation is %v", seed, round, id, wasChanged, got.Relation)
				}
			}
		}
	}
}
