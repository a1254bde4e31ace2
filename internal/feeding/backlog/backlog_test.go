package backlog

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"
	"unsafe"

	"pgregory.net/rapid"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/row"
)

// testAccount is the memory of a node that has one partition.
type testAccount struct{ limit, used int64 }

func (a *testAccount) Limit() int64       { return a.limit }
func (a *testAccount) Used() int64        { return a.used }
func (a *testAccount) Partitions() int64  { return 1 }
func (a *testAccount) Charge(bytes int64) { a.used += bytes }

func newTestStore(t interface{ Cleanup(func()) }, limit int64) (*Store, *testAccount) {
	account := &testAccount{limit: limit}
	s := NewStore(account)
	t.Cleanup(s.Reset)
	return s, account
}

func settle(s *Store, account *testAccount, overdue row.Version) {
	entries, bases := s.Trim()
	account.used = entries + bases
	s.Settle(overdue, entries)
	left := Work(math.MaxInt32)
	s.Step(&left)
}

const width = 256

// valueOf returns a row's value at a version.
func valueOf(ref priority.Ref, version row.Version) []byte {
	return bytes.Repeat(binary.LittleEndian.AppendUint64(nil, uint64(ref.Slot)<<32^uint64(version)), width/8)
}

// modelled is a backlog, and what it should hold.
type modelled struct {
	*Backlog
	want map[priority.Ref]modelEntry
	// orphans has the floors of those that have not been swept.
	orphans []row.Version
}

type modelEntry struct {
	floor, held row.Version
	hasValue    bool
}

func (m *modelled) check(t *rapid.T) {
	lowest, size, spilled, listed := row.Version(math.MaxUint64), int64(0), 0, 0
	for ticket := range m.From(0) {
		got := m.At(ticket)
		want, present := m.want[got.Ref]
		if found, _ := m.Find(got.Ref); !present || found != ticket || got.Floor != want.floor || got.Held != want.held {
			t.Fatalf("got %+v, want %+v", got, want)
		}
		if found, _ := m.FindWith(new(Found), got.Ref); found != ticket {
			t.Fatalf("FindWith gives %+v the ticket %d, not %d", got, found, ticket)
		}
		value := valueOf(got.Ref, got.Held)
		if want.hasValue != (m.BaseHash(ticket) == hashOf(value)) || got.Base.Kept() && !bytes.Equal(m.Base(&got), value) {
			t.Fatalf("%+v has the wrong base", got)
		}
		if got.Base == hashedBase {
			spilled++
		}
		lowest = min(lowest, want.floor)
		size += int64(got.Bytes)
		listed++
	}
	for _, floor := range m.orphans {
		lowest = min(lowest, floor)
	}
	if listed != len(m.want) || m.Len() != listed+len(m.orphans) || m.Lowest(math.MaxUint64) != lowest {
		t.Fatalf("%d entries are listed of %d, and the lowest floor is %d. Want %d and %d", listed, m.Len(), m.Lowest(math.MaxUint64), len(m.want), lowest)
	}
	if len(m.orphans) == 0 && (m.Bytes() != size || m.Spilled() != spilled) {
		t.Fatalf("%d bytes and %d spilled rows are counted, want %d and %d", m.Bytes(), m.Spilled(), size, spilled)
	}
}

// Nine backlogs need two pools. The last shares with none.
func TestBacklogsThatShareRecordsDoNotDisturbEachOther(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const count = 9
		s, account := newTestStore(t, rapid.SampledFrom([]int64{1, 16 << 10, 1 << 30}).Draw(t, "limit"))
		backlogs := make([]*modelled, count)
		open := func(i int) { backlogs[i] = &modelled{Backlog: s.New(i < count-1), want: map[priority.Ref]modelEntry{}} }
		for i := range backlogs {
			open(i)
		}
		one := func(t *rapid.T) *modelled { return backlogs[rapid.IntRange(0, count-1).Draw(t, "backlog")] }
		refs := rapid.Map(rapid.Uint32Range(0, 11), func(n uint32) priority.Ref { return priority.Ref{Table: n % 2, Slot: n * n * n * n * 2} })
		t.Repeat(map[string]func(*rapid.T){
			"change": func(t *rapid.T) {
				ref, held := refs.Draw(t, "row"), row.Version(rapid.IntRange(1, 3).Draw(t, "held"))
				want := modelEntry{held + row.Version(rapid.IntRange(0, 1).Draw(t, "floor")), held, rapid.Bool().Draw(t, "value")}
				for _, m := range backlogs {
					if m.Has(ref) {
						continue
					}
					var value []byte
					if want.hasValue {
						value = valueOf(ref, held)
					}
					m.Add(&Entry{Ref: ref, Floor: want.floor, Held: held, Bytes: 100}, value)
					m.want[ref] = want
				}
			},
			"send": func(t *rapid.T) {
				m := one(t)
				for ticket := range m.From(Ticket(rapid.IntRange(0, 4).Draw(t, "from"))) {
					delete(m.want, m.At(ticket).Ref)
					m.Remove(ticket)
				}
			},
			"measure": func(t *rapid.T) {
				m := one(t)
				if ticket, pending := m.Find(refs.Draw(t, "row")); pending {
					m.SetBytes(ticket, rapid.IntRange(1, row.MaxDenseBytes).Draw(t, "bytes"))
					m.SetSampling(ticket, m.Sampling(ticket).Next())
				}
			},
			"imitate": func(t *rapid.T) {
				to, from := one(t), one(t)
				for ticket := range from.From(0) {
					if entry := from.At(ticket); !to.Has(entry.Ref) {
						to.Copy(from.Backlog, ticket)
						hasValue := entry.Base.Kept() || entry.Base == hashedBase && to.SharesWith(from.Backlog)
						to.want[entry.Ref] = modelEntry{entry.Floor, entry.Held, hasValue}
					}
				}
			},
			"close": func(t *rapid.T) {
				i := rapid.IntRange(0, count-1).Draw(t, "backlog")
				backlogs[i].Close()
				open(i)
			},
			"drop": func(*rapid.T) {
				s.DropTable(1)
				for _, m := range backlogs {
					for ref, entry := range m.want {
						if ref.Table == 1 {
							m.orphans = append(m.orphans, entry.floor)
							delete(m.want, ref)
						}
					}
				}
			},
			"sweep": func(t *rapid.T) {
				m, walk, left := one(t), Walk{}, Work(math.MaxInt32)
				walk.Begin(m.Backlog)
				for ticket := range walk.Tickets(m.Backlog, &left) {
					if m.IsOrphan(ticket) {
						m.Remove(ticket)
					}
				}
				m.orphans = nil
			},
			"settle": func(t *rapid.T) { settle(s, account, row.Version(rapid.IntRange(0, 4).Draw(t, "overdue"))) },
			"": func(t *rapid.T) {
				for _, m := range backlogs {
					m.check(t)
				}
			},
		})
		for _, m := range backlogs {
			m.Close()
		}
		for range 3 {
			settle(s, account, 0)
		}
		if account.used != 0 || s.Damaged() {
			t.Fatalf("with no backlog left, %d bytes are in use. Damaged: %t", account.used, s.Damaged())
		}
	})
}

// Rows 0 to 3 are pending, at floors 10 to 13, and row 1 has a second record. Row 4 is not pending.
// Every bit of row 1's records is flipped in turn, and every bit of the index for rows 1 and 4.
func TestNoFlippedBitLosesAPendingRowUnnoticed(t *testing.T) {
	flipEveryBit(t, (*Backlog).Find)
	flipEveryBit(t, func(b *Backlog, ref priority.Ref) (Ticket, bool) { return b.FindWith(new(Found), ref) })
}

func flipEveryBit(t *testing.T, find func(*Backlog, priority.Ref) (Ticket, bool)) {
	const recordBits = int(8 * recordBytes)
	for bit := range 2*recordBits + 64 {
		s, _ := newTestStore(t, 1<<30)
		b, other := s.New(true), s.New(true)
		for slot := range uint32(5) {
			b.Add(&Entry{Ref: priority.Ref{Slot: slot}, Floor: row.Version(10 + slot), Held: 5}, []byte("base"))
		}
		b.Remove(4)
		second := other.Add(&Entry{Ref: priority.Ref{Slot: 1}, Floor: 20, Held: 20}, nil)
		flip := func(at unsafe.Pointer, bit int) { *(*byte)(unsafe.Add(at, bit/8)) ^= 1 << (bit % 8) }
		switch cells := b.pool.index.slabs[0][0].dense; {
		case bit < recordBits:
			flip(unsafe.Pointer(b.pool.at(1)), bit)
		case bit < 2*recordBits:
			flip(unsafe.Pointer(b.pool.at(second)), bit%recordBits)
		case bit < 2*recordBits+32:
			flip(unsafe.Pointer(&cells[1]), bit%32)
		default:
			flip(unsafe.Pointer(&cells[4]), bit%32)
		}
		if _, pending := find(b, priority.Ref{Slot: 4}); pending || b.Has(priority.Ref{Slot: 4}) {
			t.Fatalf("bit %d: a row seems to be pending, so its next change would not be recorded", bit)
		}
		for slot := range uint32(4) {
			floor := row.Version(10 + slot)
			ticket, pending := find(b, priority.Ref{Slot: slot})
			if lowest := b.Lowest(100); lowest > floor {
				t.Fatalf("bit %d: the frontier is %d, and a row waits at %d", bit, lowest, floor)
			}
			if s.Damaged() {
				break
			}
			if !pending || b.At(ticket).Floor != floor || b.At(ticket).Held != 5 || string(b.Base(new(b.At(ticket)))) != "base" {
				t.Fatalf("bit %d: row %d has changed, and that goes unnoticed", bit, slot)
			}
			b.Remove(ticket)
		}
	}
}

func TestDamagedFloorsHoldTheFrontierBackUntilTheyAreCountedAgain(t *testing.T) {
	s, _ := newTestStore(t, 1<<30)
	b := s.New(true)
	b.Add(&Entry{Ref: priority.Ref{Slot: 0}, Floor: 100}, nil)
	b.Add(&Entry{Ref: priority.Ref{Slot: 1}, Floor: 101}, nil)
	b.floors.MarkDamaged()
	b.Remove(0)
	if got := b.Lowest(200); got != 0 {
		t.Errorf("damaged floors allow a frontier of %d", got)
	}
	b.RepairFloors()
	if got := b.Lowest(200); got != 101 {
		t.Errorf("the frontier is %d, and not 101", got)
	}
}

// The bases that give way are the lowest in the slab, so it can shrink only if the others move.
func TestSheddingGivesMemoryBackAndSparesTheRowsThatAreNotOverdue(t *testing.T) {
	const rows = 10_000
	s, account := newTestStore(t, 1<<30)
	b := s.New(true)
	for slot := range uint32(rows) {
		ref := priority.Ref{Slot: slot}
		b.Add(&Entry{Ref: ref, Floor: row.Version(slot), Held: 0}, valueOf(ref, 0))
	}
	settle(s, account, 0)
	account.limit = account.used * 3 / 4
	for range 3 {
		settle(s, account, rows/2)
	}
	if account.used > account.limit || b.Spilled() == 0 {
		t.Errorf("%d bytes are in use of %d, and %d rows have lost their bases", account.used, account.limit, b.Spilled())
	}
	for ticket := range b.From(rows / 2) {
		if entry := b.At(ticket); !bytes.Equal(b.Base(&entry), valueOf(entry.Ref, 0)) {
			t.Fatalf("row %d has lost its base", entry.Slot)
		}
	}
}

func TestTheIndexIsSmallWhileFewRowsArePending(t *testing.T) {
	const slots = 1 << 18
	var x index
	random, want := rand.New(rand.NewPCG(1, 2)), map[uint32]guarded{}
	for _, pending := range []int{500, slots / 8, 500} {
		for len(want) < pending {
			slot := random.Uint32N(slots)
			want[slot] = guard(slot)
			x.set(3, slot, want[slot])
		}
		for slot := range want {
			if len(want) > pending {
				delete(want, slot)
				x.set(3, slot, 0)
			}
		}
		x.trim()
		x.trim()
		for slot := range uint32(slots) {
			if got := x.get(3, slot); got != want[slot] {
				t.Fatalf("with %d rows pending, slot %d has %d and not %d", pending, slot, got, want[slot])
			}
		}
		if x.bytes > int64(4*denseFrom*pending) {
			t.Errorf("%d pending rows take %d bytes", pending, x.bytes)
		}
	}
}

// The backlog of a full link is never empty, so its memory must come back while rows still come and go.
func TestHighTicketsFallOutOfUse(t *testing.T) {
	const most, few = 10_000, 100
	s, account := newTestStore(t, 1<<30)
	b := s.New(false)
	var pending []Ticket
	for slot := range uint32(most + few) {
		pending = append(pending, b.Add(&Entry{Ref: priority.Ref{Slot: slot}}, nil))
		for slot >= most-1 && len(pending) > few {
			b.Remove(pending[0])
			pending = pending[1:]
		}
	}
	settle(s, account, 0)
	settle(s, account, 0)
	if b.pool.charged > few {
		t.Errorf("%d rows are pending, and tickets go up to %d", b.Len(), b.pool.charged)
	}
}
