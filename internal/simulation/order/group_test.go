package order

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
	"github.com/larkfeed/freshet/internal/publishing/overtaking"
)

var (
	shape = partition.Shape{Partitions: 2, Groups: 1}
	table = row.NewTable("items", row.FP32, 1)
	wall  = time.Unix(1_800_000_000, 0)

	errDropped = errors.New("it expired in the queue")
)

// A member is one origin node's ledger, and its place in the log.
type member struct {
	*ledger.Ledger
	node    *exporter.Node
	applied int
	// image, unless nil, was frozen at the place frozenAt, and has yet to be saved.
	image    group.Image
	frozenAt int
}

func newMember() *member {
	self := replica.Identity{Role: replica.Origin}
	node := exporter.New(exporter.Options{Options: replica.Options{Self: self, Partitions: shape.Partitions, Target: time.Minute, Log: slog.New(slog.DiscardHandler)}})
	m := &member{Ledger: ledger.New(node, shape, 0), node: node}
	m.Reset(0)
	return m
}

// stored is a row as a read gives it. One that is not found has the value absent.
type stored struct {
	value   uint32
	version uint64
}

func (m *member) read() (all [rows]stored) {
	for id := range all {
		m.View().Read(table, []row.Key{table.Key(uint64(id))}, func(_ int, r row.Row) {
			if all[id].version = uint64(r.Version); !r.Deleted() {
				all[id].value = binary.LittleEndian.Uint32(r.Value)
			}
		})
	}
	return all
}

// follow applies the log up to some place, and holds the member to the leader's results.
func (w *world) follow(m *member, upTo int) {
	for ; m.applied < upTo; m.applied++ {
		logged := w.log[m.applied]
		if version, _ := m.Apply(0, logged.data); version != logged.version {
			w.fail("members: entry %d gave the versions %d and %d", m.applied, logged.version, version)
		}
	}
}

// reload has the follower begin an image, or else save that, load it, and go back to where it was begun.
func (w *world) reload() {
	m := w.follower
	w.follow(m, m.applied+w.IntN(len(w.log)-m.applied+1))
	if m.image == nil {
		m.image, m.frozenAt = m.Freeze(), m.applied
		return
	}
	var saved bytes.Buffer
	if err := errors.Join(m.image.Save(&saved), m.Load(0, &saved)); err != nil {
		w.fail("reload: %v", err)
	}
	w.say("the follower reloads entry %d, with the rows of entry %d", m.frozenAt, m.applied)
	m.image, m.applied = nil, m.frozenAt
	w.counts["reloads"]++
}

// changeLeader commits some of the queue, unanswered, and loses the rest.
func (w *world) changeLeader() {
	for range w.IntN(len(w.queue) + 1) {
		w.tick()
		w.commit(false)
	}
	w.follow(w.follower, len(w.log))
	w.leader, w.follower = w.follower, w.leader
	w.judge, w.since = overtaking.NewJudge(), w.now().Truncate(time.Millisecond)
	w.queue = []proposal{{data: ledger.TermEntry(ledger.TermID(w.Uint64(), false))}}
	w.say("the leader changes")
	w.counts["changes of leader"]++
}

// A proposal waits in the leader's queue. One without data is a comparison, which began at some step.
type proposal struct {
	data     []byte
	request  request
	verdict  overtaking.Verdict
	compared int
}

type logged struct {
	data    []byte
	version uint64
}

func (w *world) encode(r request) []byte {
	b := batch.Batch{Table: table}
	for _, c := range r.changes { // they have their deletes last
		if c.value == absent {
			b.Deletes = append(b.Deletes, uint64(c.row))
		} else {
			b.IDs, b.Values = append(b.IDs, uint64(c.row)), binary.LittleEndian.AppendUint32(b.Values, c.value)
		}
	}
	stamp := entry.Stamp{Writer: nameOf(r.writer), Epoch: 1, Sequence: uint64(r.sequence), After: uint64(r.sequence - 1)}
	data, err := entry.EncodePublish(wall, stamp, b, shape, 0)
	if err != nil {
		w.fail("%v: %v", r.call, err)
	}
	var flags entry.Flags
	if w.isRounded {
		flags |= entry.SkipUnchanged
	}
	if w.hasCapacity && w.IntN(3) == 0 {
		flags |= entry.NoNewRows
	}
	return entry.WithFlags(data, flags)
}

// admit does the intake's part.
func (w *world) admit(r request) {
	if r.sent <= w.since {
		w.answer(r, false)
		return
	}
	data := w.encode(r)
	parsed, _ := entry.Parse(data)
	verdict := w.judge.Admit(w.now(), parsed, r.sent)
	switch {
	case verdict.Action == overtaking.Refuse:
		data = entry.EncodeLapse(0)
	case verdict.Action == overtaking.Claim:
		data = entry.AppendClaim(nil, parsed)
		w.counts["claims"]++
	case verdict.Ticket != 0:
		data = entry.AppendTicketed(nil, data, verdict.Ticket)
	}
	w.say("%v arrives, sent at %v or later: action %d, ticket %d", r.call, r.sent, verdict.Action, verdict.Ticket)
	w.queue = append(w.queue, proposal{data: data, request: r, verdict: verdict})
}

// commit applies the head of the queue, and reads the rows.
func (w *world) commit(isAnswered bool) {
	p := take(&w.queue, 0)
	if p.data == nil {
		if isAnswered {
			w.reads = append(w.reads, read{at: w.step, compared: p.compared, rows: w.leader.read()})
			w.say("the comparison reads %v", w.leader.read())
		}
		return
	}
	before := w.leader.read()
	version, err := w.leader.Apply(0, p.data)
	w.log = append(w.log, logged{p.data, version})
	w.leader.applied++
	w.reads = append(w.reads, read{at: w.step, rows: w.leader.read()})
	if p.request.call == nil {
		return
	}
	isPublished := err == nil && p.verdict.Action == overtaking.Log
	if isPublished {
		w.notePublished(p.request, version, before)
	}
	if isAnswered && p.verdict.Answered != nil {
		p.verdict.Answered(row.Version(version), err)
	}
	if isAnswered {
		w.answer(p.request, isPublished)
	}
}

func (w *world) notePublished(r request, version uint64, before [rows]stored) {
	versions, unchanged := make([]uint64, len(r.changes)), w.leader.Unchanged()
	for i := range versions {
		versions[i] = version
	}
	for i, position := range unchanged.Positions {
		versions[position] = unchanged.Versions[i]
	}
	after := w.leader.read()
	w.say("%v is answered %v, and the rows are %v", r.call, versions, after)
	if r.versions == nil {
		t := &w.trainers[r.writer]
		t.lastSent = max(t.lastSent, r.left)
		r.versions, r.landed, r.lastSent = versions, w.step, t.lastSent
		for i, c := range r.changes {
			r.spared = append(r.spared, versions[i] == before[c.row].version)
			if after[c.row].value != c.value && versions[i] != batch.Refused {
				w.counts["beaten rows"]++
			}
		}
	}
	for i := range versions { // a row that was spared, and has been written since, gets the batch's version
		if versions[i] != r.versions[i] && !(r.spared[i] && versions[i] == version) {
			w.fail("repeat: %v got %v, and then %v", r.call, r.versions, versions)
		}
	}
}
