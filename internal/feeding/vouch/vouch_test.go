package vouch

import (
	"iter"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

var items = row.NewTable("items", row.FP16, 128)

// model returns a set in which every row has version 5, and a value that depends on its id.
func model(t testing.TB, rows int) *rowset.Set {
	set := rowset.New()
	t.Cleanup(set.Close)
	set.Advance(9)
	table, value := set.Table(items), make([]byte, items.Width())
	for id := range uint64(rows) {
		value[0], value[1] = byte(id), byte(id>>8)
		table.Set(table.Insert(items.Key(id)), 5, value)
	}
	return set
}

// check runs both halves, and returns the rows that were accepted and the bytes that the receiver sent.
func check(t testing.TB, published, offered *rowset.Set, secret []byte) (accepted map[row.Key]bool, bytes int) {
	accepted, table := map[row.Key]bool{}, published.Table(items)
	candidates := Candidates{Rows: offered, Accept: func(_ row.Table, r row.Row) { accepted[r.Key] = true }}
	checker := NewChecker(candidates, NewHasher(secret), []*wire.TableSize{{Table: uint64(items), Rows: uint64(table.Len())}}, 4096)
	states := func(keys row.Range) iter.Seq2[row.Row, row.Row] {
		return func(yield func(row.Row, row.Row) bool) {
			for slot := range table.Scan(keys.Keys()) {
				if !yield(table.Row(slot), table.Row(slot)) {
					return
				}
			}
		}
	}
	for !checker.Done() {
		question := checker.Next()
		bytes += proto.Size(question)
		answer, err := Answer(question, NewHasher(secret), states)
		if err == nil {
			err = checker.Take(answer)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return accepted, bytes
}

func TestOnlyPublishedRowsAreAcceptedAndFewBytesAreSpent(t *testing.T) {
	const rows = 50_000
	for _, each := range []struct{ falseShare, mostBytesPerRow float64 }{{0, 0.05}, {0.001, 0.5}, {0.3, 14}} {
		published, offered := model(t, rows), model(t, rows)
		table, random, lies := offered.Table(items), rand.New(rand.NewPCG(1, 2)), map[row.Key]bool{}
		for id := range uint64(rows) {
			if random.Float64() >= each.falseShare {
				continue
			}
			slot, _ := table.Find(items.Key(id))
			r := table.Row(slot)
			switch id % 3 {
			case 0:
				r.Value = append([]byte{^r.Value[0]}, r.Value[1:]...)
			case 1:
				r.Version++
			case 2:
				r.Key = items.Key(rows + id)
				slot = table.Insert(r.Key)
			}
			table.Set(slot, r.Version, r.Value)
			lies[r.Key] = true
		}
		accepted, bytes := check(t, published, offered, []byte("secret"))
		for key := range lies {
			if accepted[key] {
				t.Fatalf("row %x was accepted", key)
			}
		}
		perRow := float64(bytes) / rows
		t.Logf("with %d false rows: %d accepted, for %.3f bytes a row", len(lies), len(accepted), perRow)
		if honest := table.Len() - len(lies); len(accepted) < honest-honest/1000 || perRow > each.mostBytesPerRow {
			t.Errorf("there are %d true rows, and the limit is %v bytes", honest, each.mostBytesPerRow)
		}
	}
}

// Whoever can work out the parts of a sum can search for rows whose parts cancel.
func TestARowsPartOfASumDependsOnTheSecret(t *testing.T) {
	r := row.Row{Key: 1, Version: 2, Value: []byte{3}}
	parts := map[uint64]bool{}
	for _, secret := range []string{"", "one", "another"} {
		parts[NewHasher([]byte(secret)).Row(r)] = true
	}
	if len(parts) != 3 {
		t.Errorf("three secrets give %v", parts)
	}
}

func BenchmarkHasher(b *testing.B) {
	r := row.Row{Value: make([]byte, items.Width())}
	for name, secret := range map[string][]byte{"plain": nil, "keyed": make([]byte, 32)} {
		b.Run(name, func(b *testing.B) {
			hasher := NewHasher(secret)
			for b.Loop() {
				hasher.Row(r)
			}
		})
	}
}

func TestNoCheckIsLargerThanItsLimit(t *testing.T) {
	const rows, limit = 2000, 1024
	checker := NewChecker(Candidates{Rows: model(t, rows)}, NewHasher(nil), []*wire.TableSize{{Table: uint64(items), Rows: rows}}, 4096)
	checker.Limit(limit)
	for !checker.Done() {
		question := checker.Next()
		if size := proto.Size(question); size > limit+limit/10 {
			t.Fatalf("a check has %d bytes", size)
		}
		if err := checker.Take(&wire.Checked{Matches: make([]byte, (len(question.Sums)+7)/8)}); err != nil {
			t.Fatal(err)
		}
	}
}
