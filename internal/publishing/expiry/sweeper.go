package expiry

import "github.com/larkfeed/freshet/internal/model/row"

const (
	// pageRows are read under one lock, which the partition's publishes wait for.
	pageRows = 1024
	// batchRows is about how many rows one entry deletes.
	batchRows = 4096
)

// Cursor is a place among a group's rows of one table. The zero Cursor is before the first, and after the last.
type Cursor struct {
	Copy int
	Key  row.Key
}

// Rows are a group's.
type Rows interface {
	// ScanVersions visits the live rows among about limit of them, and returns where to go on. It reports false if they cannot be read.
	ScanVersions(table row.Table, from Cursor, limit int, visit func(row.Key, row.Version)) (next Cursor, ok bool)
}

// Census counts a group's rows of a table, and those that are due: at or below a cutoff.
type Census struct {
	Cutoff    row.Version
	Rows, Due int
}

// Action is what a Sweeper wants of its caller.
type Action int

const (
	// Rest: there is nothing to do until the clock or the policy changes.
	Rest Action = iota
	// Continue: call Step again.
	Continue
	// Allow: have the log allow the cutoff of the Census.
	Allow
	// Delete: have the log expire some of the Batch, and then call Deleted.
	Delete
)

type sweepState int

const (
	resting sweepState = iota
	counting
	deleting
)

// Sweeper expires one table's rows for one group's leader, a page at a time.
//
// Whenever the cutoff moves, it counts the rows that are due. If they are within the policy's share, it has the log allow
// their deletion. Otherwise they are held until an operator does. It then deletes up to what the log allows.
// So a new leader finishes a sweep without asking the operator again.
type Sweeper struct {
	Table row.Table

	state sweepState
	// at and pass are those of the running count or deletion.
	at   Cursor
	pass Census
	// scanned says that the deletion has found its last row. batch has those that it has yet to delete.
	scanned bool
	batch   []row.Key

	// census is the last count, less what has been deleted since. held says that it awaits an operator.
	census Census
	held   bool
	// swept is the version up to which no row is left.
	swept row.Version
}

// Census returns the last count, and whether its rows await an operator's word.
func (s *Sweeper) Census() (_ Census, held bool) { return s.census, s.held }

// Batch returns the keys to delete, after Step has returned Delete.
func (s *Sweeper) Batch() []row.Key { return s.batch }

// Deleted says that the log has taken the first count keys of the batch.
func (s *Sweeper) Deleted(count int) {
	s.batch = s.batch[count:]
	s.census.Due = max(s.census.Due-count, 0)
}

// Step reads at most one page of rows.
func (s *Sweeper) Step(rows Rows, clock Clock, maxShare float64) Action {
	cutoff := clock.Cutoff()
	s.swept = min(s.swept, clock.Allowed)
	if s.census.Cutoff > cutoff { // the ttl has been raised or removed
		s.census = Census{}
	}
	// While a deletion is under way, the count still has rows that are allowed to go. It is made again afterwards.
	awaitsLeave := s.census.Due > 0 && s.census.Cutoff > clock.Allowed && s.swept == clock.Allowed
	s.held = awaitsLeave && float64(s.census.Due) > maxShare*float64(s.census.Rows)

	switch {
	case s.state == deleting && s.pass.Cutoff <= clock.Allowed:
		return s.delete(rows)
	case clock.Allowed > s.swept:
		s.begin(deleting, clock.Allowed)
		return Continue
	case s.state == counting && s.pass.Cutoff <= cutoff:
		return s.count(rows)
	case awaitsLeave && !s.held:
		return Allow
	case cutoff > max(clock.Allowed, s.census.Cutoff):
		s.begin(counting, cutoff)
		return Continue
	}
	return s.rest()
}

func (s *Sweeper) begin(state sweepState, cutoff row.Version) {
	s.state, s.pass = state, Census{Cutoff: cutoff}
	s.at, s.scanned, s.batch = Cursor{}, false, nil
}

func (s *Sweeper) rest() Action {
	s.begin(resting, 0)
	return Rest
}

func (s *Sweeper) count(rows Rows) Action {
	next, ok := rows.ScanVersions(s.Table, s.at, pageRows, func(_ row.Key, version row.Version) {
		s.pass.Rows++
		if version <= s.pass.Cutoff {
			s.pass.Due++
		}
	})
	if !ok {
		return s.rest()
	}
	s.at = next
	if next == (Cursor{}) {
		s.census, s.state = s.pass, resting
	}
	return Continue
}

func (s *Sweeper) delete(rows Rows) Action {
	if s.scanned && len(s.batch) == 0 {
		s.swept, s.state = s.pass.Cutoff, resting
		s.census = Census{}
		return Continue
	}
	if s.scanned || len(s.batch) >= batchRows {
		return Delete
	}
	next, ok := rows.ScanVersions(s.Table, s.at, pageRows, func(key row.Key, version row.Version) {
		if version <= s.pass.Cutoff {
			s.batch = append(s.batch, key)
		}
	})
	if !ok {
		return s.rest()
	}
	s.at, s.scanned = next, next == Cursor{}
	return Continue
}
