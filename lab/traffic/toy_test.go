package traffic

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/freshet/client"
)

var errDown = errors.New("down")

// toy is a small, correct replicated store into which tests plant bugs. Each of
// its hosts shows the origin as it was a fixed time ago.
type toy struct {
	// publish, if set, stands between the trainer and commit.
	publish func(table string, writes []Write) ([]uint64, error)

	// same, if set, says whether a write is to leave a row as it is.
	same func(present, written []byte) bool

	mu      sync.Mutex
	version uint64
	commits []commit
	tables  map[string]map[uint64][]commit
}

type commit struct {
	at      time.Time
	version uint64
	value   []byte
}

func (s *toy) Publish(_ context.Context, table string, writes []Write) ([]uint64, error) {
	if s.publish != nil {
		return s.publish(table, writes)
	}
	return s.commit(table, writes), nil
}

func (s *toy) commit(table string, writes []Write) []uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.version += 10
	s.commits = append(s.commits, commit{at: time.Now(), version: s.version})
	if s.tables[table] == nil {
		s.tables[table] = map[uint64][]commit{}
	}
	versions := slices.Repeat([]uint64{s.version}, len(writes))
	for i, write := range writes {
		present := asOf(s.tables[table][write.ID], time.Now())
		if s.same != nil && present.value != nil && s.same(present.value, write.Value) {
			versions[i] = present.version
			continue
		}
		s.tables[table][write.ID] = append(s.tables[table][write.ID], commit{time.Now(), s.version, write.Value})
	}
	return versions
}

func asOf(commits []commit, moment time.Time) commit {
	i, _ := slices.BinarySearchFunc(commits, moment, func(c commit, moment time.Time) int {
		if c.at.After(moment) {
			return 1
		}
		return -1
	})
	if i == 0 {
		return commit{}
	}
	return commits[i-1]
}

// read answers "not found" with the newest version of the time, as Freshet does.
func (s *toy) read(table string, id uint64, moment time.Time) Answer {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := asOf(s.tables[table][id], moment)
	if c.value == nil {
		c.version = asOf(s.commits, moment).version
	}
	return Answer{ID: id, Version: c.version, Value: c.value}
}

type toyHost struct {
	*toy
	name  string
	delay time.Duration
	// answer, if set, stands between the client and the honest answer.
	answer func(table string, honest Answer) Answer
	// extra rows are scanned on top of the host's own.
	extra []Answer
	holds func(id uint64) bool
}

func (h *toyHost) Lookup(_ context.Context, table string, ids []uint64) ([]Answer, error) {
	answers := make([]Answer, len(ids))
	for i, id := range ids {
		if answers[i] = h.read(table, id, time.Now().Add(-h.delay)); h.answer != nil {
			answers[i] = h.answer(table, answers[i])
		}
		answers[i].Host = h.name
	}
	return answers, nil
}

func (h *toyHost) Ready(context.Context) error { return nil }

func (h *toyHost) Holds(_ string, id uint64) bool { return h.holds == nil || h.holds(id) }

func (h *toyHost) Scan(ctx context.Context, table string, part client.Part, batch func([]Answer)) error {
	h.mu.Lock()
	ids := slices.Collect(maps.Keys(h.tables[table]))
	h.mu.Unlock()
	ids = slices.DeleteFunc(ids, func(id uint64) bool {
		return !part.Holds(client.Table{Name: table, Format: client.FP32, Dimension: 8}, id)
	})
	answers, _ := h.Lookup(ctx, table, ids)
	if slices.ContainsFunc(answers, func(a Answer) bool { return a.Failed }) {
		return errDown
	}
	batch(append(slices.DeleteFunc(answers, func(a Answer) bool { return a.Value == nil }), h.extra...))
	return nil
}
