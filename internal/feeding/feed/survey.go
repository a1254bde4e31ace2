package feed

import (
	"iter"
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
	"github.com/larkfeed/freshet/internal/storage/store"
)

// Between sites no row crosses until the opening comparison is over, and that reads every row at both ends. In order of key
// each read misses the cache, and each few thousand rows cost a round trip. So a large table is first surveyed: both ends
// go through it side by side in the order of its memory, and add each row to the sum of its range. The comparison then asks about
// those sums, hundreds at a time, and reads again only the ranges that differ. While few rows are above the receiver's
// frontier, as after a relay's death, the survey keeps their keys, and only they are read again.
//
// A surveyed sum is as good as a fresh one, because neither end's subject changes meanwhile. The sender sends no rows, so its
// belief stands, and a receiver ends the session if another writes. Whatever else disturbs a survey only makes ranges differ.

const (
	// surveyWork is the cost of surveying one row, in the units of a walk's step.
	surveyWork = 8
	// mostSurveyBits limits a survey's sums to 12 MB. That is enough for 500 million rows.
	mostSurveyBits = 20
	// A range of over crowdedRangeRows is read again, and narrowed if need be. Its listing could otherwise hold the lock for long.
	crowdedRangeRows = 2 * firstRangeRows
	// mostKeptKeys limits those keys to about 16 MB.
	mostKeptKeys = 1 << 18
	// These replace the usual limits on a question and on those under way, while most answers need no rows to be read.
	surveyedRanges, mostSurveyedUnanswered = 128, 2 * maxUnanswered
)

// survey is one end's sums of all of a table's ranges. It is made in parts, each of an equal share of the slots.
type survey struct {
	table *rowset.Table
	scope scope
	bits  int
	sums  []uint64
	rows  []uint32 // in each range
	// covered has the keys of the rows that are in each range's sum, and kept counts them. It is nil if they are too many.
	covered map[uint64][]row.Key
	kept    int
	// done counts the parts that have been added, and next is where the last of them ended.
	done, parts uint32
	next        store.SlotCursor
}

func newSurvey(table *rowset.Table, within scope, bits int, parts uint32) *survey {
	s := &survey{table: table, scope: within, bits: bits, sums: make([]uint64, 1<<bits), rows: make([]uint32, 1<<bits), parts: parts}
	if !within.all {
		s.covered = map[uint64][]row.Key{}
	}
	return s
}

// addPart adds the next part. held returns what the receiver holds of the row in a slot.
func (s *survey) addPart(held func(store.Slot) holding) {
	s.done++
	for slot := range s.table.InSlots(&s.next, s.done, s.parts) {
		h := held(slot)
		prefix := h.key.Range(s.bits).Prefix
		s.rows[prefix]++
		if s.scope.covers(h) {
			s.sums[prefix] += h.digest()
			s.keep(prefix, h.key)
		}
	}
}

func (s *survey) keep(prefix uint64, key row.Key) {
	if s.kept++; s.kept > mostKeptKeys {
		s.covered = nil
	}
	if s.covered != nil {
		s.covered[prefix] = append(s.covered[prefix], key)
	}
}

// scan yields, in order of key, at least those rows of a range that the scope covers or that the other end has listed. The survey may be nil.
//
// It trusts its kept keys only if their rows still make the range's sum, and if every listed row is found.
// Otherwise it goes through the whole range, which would come upon any damage.
func (s *survey) scan(table *rowset.Table, within scope, keys row.Range, listed []holding, held func(store.Slot) holding) iter.Seq[store.Slot] {
	if !s.answers(table, within, keys.Bits) || s.covered == nil {
		return table.Scan(keys.Keys())
	}
	wanted := slices.Clone(s.covered[keys.Prefix])
	for _, theirs := range listed {
		if theirs.key.Range(keys.Bits) != keys {
			break
		}
		wanted = append(wanted, theirs.key)
	}
	slices.Sort(wanted)
	var slots []store.Slot
	var sum uint64
	for _, key := range slices.Compact(wanted) {
		slot, present := table.Find(key)
		if !present {
			return table.Scan(keys.Keys())
		}
		if h := held(slot); within.covers(h) {
			sum += h.digest()
		}
		slots = append(slots, slot)
	}
	if sum != s.sums[keys.Prefix] {
		return table.Scan(keys.Keys())
	}
	return slices.Values(slots)
}

// answers reports whether the survey has the sums of a table's ranges of some width. It may be nil.
func (s *survey) answers(table *rowset.Table, within scope, bits int) bool {
	return s != nil && s.done == s.parts && s.table == table && s.scope == within && s.bits == bits
}

// surveyPartRows returns how many slots one part should have.
func (p *Partition) surveyPartRows() int { return max(int(p.step/surveyWork), 1) }

// needsSurvey reports whether the opening comparison has come to a table that is still to be surveyed.
func (s *Sender) needsSurvey() bool {
	c := s.opening
	if s.state != Comparing || s.feed.eager || len(c.todo) == 0 {
		return false
	}
	next := c.todo[len(c.todo)-1]
	isWhole := next.next == 0 && next.end == 1<<next.bits && !next.narrowed
	isLarge := next.table.Len() > s.feed.partition.surveyPartRows() && next.bits <= mostSurveyBits && !next.table.ID().Dense()
	mayAgree := 2*next.theirRows >= next.table.Len()
	return isWhole && isLarge && mayAgree && !c.survey.answers(next.table, c.scope, next.bits)
}

// asksFromSurvey reports whether the next question is about surveyed ranges, of which few have been found to differ.
func (c *comparison) asksFromSurvey() bool {
	return len(c.todo) > 0 && c.differsLittle && c.survey.answers(c.todo[len(c.todo)-1].table, c.scope, c.todo[len(c.todo)-1].bits)
}

// continueSurvey adds one part, and returns the message that has the receiver do the same.
func (s *Sender) continueSurvey() *wire.Message {
	f, c := s.feed, s.opening
	if f.hasUnsentShared() {
		f.stopSharing(whenLogged) // the sums are of what the backlog says that the receiver holds
	}
	whole := c.todo[len(c.todo)-1]
	table := whole.table
	if c.survey == nil || c.survey.table != table {
		parts := max(table.Slots(), whole.theirRows)/f.partition.surveyPartRows() + 1
		c.survey = newSurvey(table, c.scope, whole.bits, uint32(parts))
	}
	part := &wire.Survey{
		Table: uint64(table.ID()), Bits: uint32(whole.bits), Scope: c.scope.message(), Part: c.survey.done, Parts: c.survey.parts,
	}
	c.survey.addPart(c.beliefsOf(f, table))
	return &wire.Message{Body: &wire.Message_Survey{Survey: part}}
}

// applySurvey adds the receiver's share of one part. It declines a survey whose parts would hold
// its lock for long, as when it has far more free slots than the sender. It then answers from its rows.
func (r *Receiver) applySurvey(part *wire.Survey) error {
	const mostPartRows = 4 * int(defaultStep/surveyWork)
	table, err := r.partition.rowTableNamed(part.Table)
	if err != nil || r.state != Comparing || part.Bits > mostSurveyBits || part.Part >= part.Parts {
		return errMalformed
	}
	if part.Part == 0 {
		r.survey = newSurvey(table, scopeOf(part.Scope), int(part.Bits), part.Parts)
	}
	s := r.survey
	if s == nil || s.table != table || s.done != part.Part || s.parts != part.Parts || table.Slots()/int(s.parts) > mostPartRows {
		r.survey = nil
		return nil
	}
	s.addPart(s.scope.holdingsOf(r.partition.Rows, table))
	return nil
}
