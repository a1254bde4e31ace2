package traffic

import (
	"sync"
	"time"

	"github.com/larkfeed/freshet/lab/record"
	"github.com/larkfeed/freshet/lab/workload"
)

// fetchAhead is how many rows before it is copied a row is fetched from memory.
const fetchAhead = 8

// batch is the rows of one publish, from when they leave their queue until the publish is settled.
type batch struct {
	table string
	// Its changes are those of the rows that are judged, and then those of the others.
	judged, unjudged []int
	// content is what the client is given. It is nil once that has been rounded, so
	// that a publish which waits for a slow origin keeps a few bytes for a row, and not its weights.
	content *Batch
	// digests has those of the unjudged rows' values, once they have been rounded.
	digests []record.Digest
	// writes has those of all its rows, if the outbox has waits. Those of change i begin at firstWrite[i], which has one more entry.
	writes     []write
	firstWrite []int32
	// isSettled says of each change whether it has been, and settled sums those up.
	isSettled []bool
	settled   settlement
	// since is when the row that has waited longest was queued.
	since time.Duration
}

var (
	spareBatches  = sync.Pool{New: func() any { return new(batch) }}
	spareContents = sync.Pool{New: func() any { return new(Batch) }}
)

// newBatch returns an empty batch, with room for so many weights.
func newBatch(table string, weights int) *batch {
	b, content := spareBatches.Get().(*batch), spareContents.Get().(*Batch)
	if cap(content.Weights) < weights {
		// Steps differ a little in size, and slices.Grow would copy the old weights.
		content.Weights = make([]float32, 0, weights+weights/8)
	}
	*content = Batch{Table: table, Changes: content.Changes[:0], Weights: content.Weights[:0]}
	*b = batch{table: table, content: content, judged: b.judged[:0], unjudged: b.unjudged[:0], digests: b.digests[:0], writes: b.writes[:0],
		firstWrite: b.firstWrite[:0], isSettled: b.isSettled[:0]}
	return b
}

func (b *batch) free() { spareBatches.Put(b) }

func (b *batch) size() int { return len(b.judged) + len(b.unjudged) }

// row returns the row of a change.
func (b *batch) row(change int) int {
	if change < len(b.judged) {
		return b.judged[change]
	}
	return b.unjudged[change-len(b.judged)]
}

func (b *batch) writesOf(change int) []write {
	return b.writes[b.firstWrite[change]:b.firstWrite[change+1]]
}

func (b *batch) unsettled() (changes []int) {
	for change, isSettled := range b.isSettled {
		if !isSettled {
			changes = append(changes, change)
		}
	}
	return changes
}

// add puts a row's present weights in the content.
func (b *batch) add(model *workload.Model, row int) {
	var change Change
	_, change.ID = model.Name(row)
	content, before := b.content, len(b.content.Weights)
	content.Weights = model.AppendWeights(content.Weights, row)
	if len(content.Weights) > before {
		change.Weights = content.Weights[before:]
	}
	content.Changes = append(content.Changes, change)
}

// addUnjudged completes the content. It needs no lock on the outbox, since no record is kept of when these rows were handed over.
func (b *batch) addUnjudged(model *workload.Model) {
	for i, row := range b.unjudged {
		if i+fetchAhead < len(b.unjudged) {
			model.Fetch(b.unjudged[i+fetchAhead])
		}
		b.add(model, row)
	}
}

// keepOnlyDigests takes what the record will need of the rounded values, and gives the content up.
func (b *batch) keepOnlyDigests(rounded Rounded) {
	for _, value := range rounded.Values[len(b.judged):] {
		b.digests = append(b.digests, record.DigestOf(value))
	}
	spareContents.Put(b.content)
	b.content = nil
}
