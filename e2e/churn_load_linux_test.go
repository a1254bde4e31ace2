package e2e

import (
	"bytes"
	"cmp"
	"context"
	encoding "encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/client"
)

const (
	churnRowBytes                = 512
	churnLayers, churnLayerBytes = 4, 1 << 20
	// Each step deletes, adds and rewrites churnStep rows, and up to churnLeap more to get to the wanted size.
	churnStep, churnLeap = 200, 4000
)

// churnWrite is one acknowledged change to a row. Its value follows from its id and its step.
type churnWrite struct {
	version, step uint64
	deleted       bool
	at            time.Time
}

// churner is a trainer whose ids come, go and come back. It remembers every write, and so can judge any answer.
type churner struct {
	publisher *client.Publisher
	bound     time.Duration
	wanted    atomic.Int64

	// mu is held through each step, so no answer is judged before its write is known.
	mu     sync.Mutex
	random *rand.Rand
	steps  uint64
	// writes has each table's, by id.
	writes     map[string][][]churnWrite
	live, dead []uint64
	// recent is the ids of items that the last step changed.
	recent  []uint64
	refused int
}

func newChurner(publisher *client.Publisher, bound time.Duration, seed uint64) *churner {
	return &churner{
		publisher: publisher, bound: bound, random: rand.New(rand.NewPCG(seed, 1)),
		writes: map[string][][]churnWrite{"tower": make([][]churnWrite, churnLayers)},
	}
}

// appendChurned appends weights near 1 that no code can shrink much.
func appendChurned(to []byte, table string, id, step uint64) []byte {
	size, random := churnRowBytes, rand.NewPCG(id, step)
	if table == "tower" {
		size = churnLayerBytes
	}
	for range size / 8 {
		to = encoding.LittleEndian.AppendUint64(to, random.Uint64()&0x00ffffff00ffffff|0x3f0000003f000000)
	}
	return to
}

// draw takes an id out of a list, or makes a new one if that is empty.
func (w *churner) draw(from *[]uint64) uint64 {
	if from == nil || len(*from) == 0 {
		w.writes["items"] = append(w.writes["items"], nil)
		return uint64(len(w.writes["items"]) - 1)
	}
	// Half are among the newest, so that one id goes round within the life of its tombstone.
	list, among := *from, len(*from)
	if w.random.IntN(2) == 0 {
		among = min(among, 20*churnStep)
	}
	i := len(list) - 1 - w.random.IntN(among)
	id := list[i]
	list[i], *from = list[len(list)-1], list[:len(list)-1]
	return id
}

func (w *churner) step(ctx context.Context) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.steps++
	lacking := int(w.wanted.Load()) - len(w.live)
	b := client.Batch{Table: "items"}
	for range churnStep + min(max(-lacking, 0), churnLeap) {
		b.Deletes = append(b.Deletes, w.draw(&w.live))
	}
	for range churnStep / 10 {
		b.Deletes = append(b.Deletes, w.draw(nil)) // which never had a row
	}
	for range churnStep {
		b.IDs = append(b.IDs, w.draw(&w.live))
	}
	for range (churnStep + min(max(lacking, 0), churnLeap)) / 2 {
		b.IDs = append(b.IDs, w.draw(&w.dead), w.draw(nil))
	}
	if err := w.publish(ctx, b); err != nil {
		return err
	}
	w.recent = slices.Concat(b.IDs, b.Deletes)
	for _, id := range w.recent {
		if writes := w.writes["items"][id]; len(writes) > 0 && !writes[len(writes)-1].deleted {
			w.live = append(w.live, id)
		} else {
			w.dead = append(w.dead, id)
		}
	}
	const stepsToALayer = 10
	if w.steps%stepsToALayer != 0 {
		return nil
	}
	return w.publish(ctx, client.Batch{Table: "tower", IDs: []uint64{w.steps / stepsToALayer % churnLayers}})
}

// publish gives a batch its values. A full origin may refuse its new ids.
func (w *churner) publish(ctx context.Context, b client.Batch) error {
	for _, id := range b.IDs {
		b.Values = appendChurned(b.Values, b.Table, id, w.steps)
	}
	versions, err := w.publisher.Publish(ctx, b)
	if full := new(client.CapacityError); errors.As(err, &full) {
		w.refused += len(full.IDs)
	} else if err != nil {
		return err
	}
	now := time.Now()
	for i, id := range slices.Concat(b.IDs, b.Deletes) {
		if versions[i] != 0 {
			w.writes[b.Table][id] = append(w.writes[b.Table][id], churnWrite{versions[i], w.steps, i >= len(b.IDs), now})
		}
	}
	return nil
}

// size returns the number of live items, and of the ids that were ever used.
func (w *churner) size() (live, ids int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.live), len(w.writes["items"])
}

// sample returns ids of items, of which half have just changed.
func (w *churner) sample(count int) (ids []uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(ids) < count && len(w.recent) > 0 {
		ids = append(ids, w.recent[rand.N(len(w.recent))], uint64(rand.N(len(w.writes["items"]))))
	}
	return ids
}

// judge checks that a row was so at its version, and has every write that was acknowledged before some time. value is nil for no row.
func (w *churner) judge(table string, id, version uint64, value []byte, since time.Time) error {
	writes := w.writes[table][id]
	had, _ := slices.BinarySearchFunc(writes, version+1, func(write churnWrite, above uint64) int { return cmp.Compare(write.version, above) })
	last := churnWrite{deleted: true}
	if had > 0 {
		last = writes[had-1]
	}
	var fault string
	switch {
	case value == nil && !last.deleted:
		fault = "is missing"
	case value != nil && last.deleted:
		fault = "was deleted, and is back"
	case value != nil && (version != last.version || !bytes.Equal(value, appendChurned(nil, table, id, last.step))):
		fault = "is not as it was published"
	case had < len(writes) && writes[had].at.Before(since):
		fault = "is stale"
	default:
		return nil
	}
	return fmt.Errorf("row %d of %s at version %d %s. Its writes: %+v", id, table, version, fault, writes)
}

// churnWitness holds one node's answers to the promises.
type churnWitness struct {
	*churner
	host *client.Host
	// shown has the last version of each row, by table and id.
	shown             map[string]map[uint64]uint64
	answers, refusals int
}

var errChurnRefused = errors.New("no answer")

// look asks for some rows, which must have every write that is older than age.
func (n *churnWitness) look(ctx context.Context, table string, ids []uint64, age time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, n.bound)
	defer cancel()
	since := time.Now().Add(-age)
	rows, err := n.host.Lookup(ctx, table, ids)
	if err != nil {
		n.refusals++
		return fmt.Errorf("%w from %s: %w", errChurnRefused, n.host.Name(), err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for i, id := range ids {
		var value []byte
		if rows.Found[i] {
			value = rows.Value(i)
		}
		if err := n.judge(table, id, rows.Versions[i], value, since); err != nil {
			return fmt.Errorf("on %s, %w", n.host.Name(), err)
		}
		if before := n.shown[table][id]; rows.Versions[i] < before {
			return fmt.Errorf("on %s, row %d of %s went back from version %d to %d", n.host.Name(), id, table, before, rows.Versions[i])
		}
		n.shown[table][id] = rows.Versions[i]
	}
	n.answers += len(ids)
	return nil
}

// watch makes a lookup in each table. A node may refuse them.
func (n *churnWitness) watch(ctx context.Context) error {
	for table, ids := range map[string][]uint64{"items": n.sample(1000), "tower": {rand.Uint64N(churnLayers)}} {
		if err := n.look(ctx, table, ids, n.bound); err != nil && !errors.Is(err, errChurnRefused) {
			return err
		}
	}
	return nil
}
