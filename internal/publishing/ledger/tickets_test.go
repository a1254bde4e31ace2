package ledger

import (
	"errors"
	"io"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/overtaking"
)

func ofOther(sequence uint64) entry.Stamp {
	return entry.Stamp{Writer: "other", Epoch: 1, Sequence: sequence}
}

// newContestFixture has two writers open.
func newContestFixture(t *testing.T) fixture {
	f := newFixture(t)
	f.apply(stamp(1, 0), 0, nil)
	f.apply(ofOther(0), 0, nil)
	return f
}

func claimFor(publish []byte) []byte {
	parsed, _ := entry.Parse(publish)
	return entry.AppendClaim(nil, parsed)
}

// ticketed applies a publish's claim, and returns its second copy.
func (f fixture) ticketed(publish []byte) []byte {
	f.t.Helper()
	ticket, err := f.Apply(0, claimFor(publish))
	if err != nil {
		f.t.Fatal(err)
	}
	return entry.AppendTicketed(nil, publish, row.Version(ticket))
}

func TestABeatenRowIsPutBackUnderTheNextVersionAndItsRetryGetsTheSameAnswer(t *testing.T) {
	f := newContestFixture(t)
	plain := f.writing(stamp(1, 1), 7, 7, 7, 7)
	second := f.ticketed(plain)
	f.applyAll(f.entryOf(ofOther(1), batch.Batch{Table: table, IDs: []uint64{1}, Values: []byte{2, 0, 0, 0}, Deletes: []uint64{2}}))
	f = f.restored(f.backUp())
	version := f.expectUnchanged(second, nil)
	undoFixture{fixture: f}.expectRows(table, 2, 0, 7)
	f.expect(2, version+1)
	f.apply(ofOther(2), 3, nil)
	if again := f.expectUnchanged(plain, nil); again != version {
		t.Errorf("the retry got version %d, want %d", again, version)
	}
}

func TestARowThatKeepsItsBytesKeepsItsVersionAndStillBeatsAnOlderTicket(t *testing.T) {
	f := newContestFixture(t)
	rounded := func(stamp entry.Stamp, value byte) []byte {
		return entry.WithFlags(f.entry(stamp, value), entry.SkipUnchanged)
	}
	first := f.expectUnchanged(rounded(ofOther(1), 1), nil)
	same, different := f.ticketed(rounded(stamp(1, 1), 1)), f.ticketed(rounded(stamp(1, 2), 2))
	f.expectUnchanged(rounded(ofOther(2), 1), map[uint32]uint64{0: first})
	f.expectUnchanged(same, map[uint32]uint64{0: first})
	f.expect(1, f.expectUnchanged(different, nil)+1)
}

// A writer's second publish has an older ticket than another writer's, and its first has a newer rank than both.
func TestAPublishInheritsTheRankOfItsWritersEarlierOne(t *testing.T) {
	f := newContestFixture(t)
	second, others := f.ticketed(f.entry(stamp(1, 2), 2)), f.ticketed(f.entry(ofOther(1), 3))
	f.apply(stamp(1, 1), 1, nil)
	f.applyAll(second)
	f.expect(2, f.expectUnchanged(others, nil)+1)
}

func TestABeatenWriteOfARowWhoseWinnerFoundNoRoomIsRefusedAlsoInItsRetry(t *testing.T) {
	f := newContestFixture(t)
	plain := f.entry(stamp(1, 1), 1)
	second, refused := f.ticketed(plain), map[uint32]uint64{0: batch.Refused}
	f.expectUnchanged(entry.WithFlags(f.entry(ofOther(1), 2), entry.NoNewRows), refused)
	f.expectUnchanged(second, refused)
	f.apply(ofOther(2), 2, nil)
	f.restored(f.backUp()).expectUnchanged(plain, refused)
}

func TestAFloorOrANewTermEndsTicketsAndTheirClaims(t *testing.T) {
	for name, end := range map[string]func(f fixture) []byte{
		"a floor": func(f fixture) []byte { return entry.EncodeLapse(f.version + 1) },
		"a term":  func(fixture) []byte { return TermEntry(3) },
	} {
		f := newContestFixture(t)
		landed, late := f.ticketed(f.entry(stamp(1, 1), 1)), f.ticketed(f.entry(stamp(1, 2), 2))
		version := f.expectUnchanged(landed, nil)
		f.applyAll(end(f))
		f = f.restored(f.backUp())
		if _, err := f.Apply(0, late); !errors.Is(err, overtaking.ErrLapsed) || f.ranks.Len() > 0 || f.expectUnchanged(landed, nil) != version {
			t.Errorf("after %s a copy got %v, and %d rows are claimed", name, err, f.ranks.Len())
		}
	}
}

func TestTooManyClaimsEndTheOldestTickets(t *testing.T) {
	f := newContestFixture(t)
	var copies [][]byte
	for part := range uint64(3) {
		b := batch.Batch{Table: table}
		for id := range uint64(batch.MaxRows) {
			b.Deletes = append(b.Deletes, part*batch.MaxRows+id)
		}
		copies = append(copies, f.ticketed(f.entryOf(stamp(1, 1+part), b)))
	}
	if _, err := f.Apply(0, copies[0]); !errors.Is(err, overtaking.ErrLapsed) || f.ranks.Len() > 2*batch.MaxRows {
		t.Errorf("the oldest got %v, and %d rows are claimed", err, f.ranks.Len())
	}
	f.applyAll(copies[2])
}

func TestMembersWhoseRanksDifferHaveDifferentDigests(t *testing.T) {
	expectAnotherDigest(t, func(f fixture) { f.ranks.Claim(table, 1, 1, overtaking.Holder{}) })
}

func TestAFlippedRankIsNeverSaved(t *testing.T) {
	f := newContestFixture(t)
	f.ticketed(f.entry(stamp(1, 1), 1))
	frozen := f.Freeze()
	frozen.(*image).summary.Ranks.Rows[0].Rank ^= 1 << 50
	if frozen.Save(io.Discard) == nil || !f.Poll(0).Damaged {
		t.Error("it was saved, or the member goes on")
	}
}

func TestAGuessHasNoBeatenRow(t *testing.T) {
	f := newContestFixture(t)
	plain := f.writing(stamp(1, 1), 7, 7, 7, 7)
	before, claim := f.writing(ofOther(1), 1, 1, 1, 1), claimFor(plain)
	second := f.ticketed(plain)
	after := f.entryOf(ofOther(2), batch.Batch{Table: table, IDs: []uint64{1}, Values: []byte{2, 0, 0, 0}, Deletes: []uint64{2}})
	for _, log := range [][][]byte{{before, claim, after, second}, {after, second}} { // the second begins after the claim
		guessed, err := guessFrom(t, log...)
		if err != nil {
			t.Fatal(err)
		}
		guessed.expectRows(table, 2, 0, 7)
	}
}
