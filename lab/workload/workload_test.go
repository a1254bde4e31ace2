package workload

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
)

// narrow loads a built-in workload of one table with rows of two bytes, so that
// a test of rates need not draw weights.
func narrow(t *testing.T, name string, rows int, slice Slice) *Model {
	t.Helper()
	w := load(t, name)
	w.Tables[0].Dimension = 1
	return draw(t, w, int64(2*rows), slice)
}

func load(t testing.TB, name string) *Workload {
	t.Helper()
	w, err := Load(name)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func draw(t testing.TB, w *Workload, size int64, slice Slice) *Model {
	t.Helper()
	m, err := NewModel(w, size, 1, slice)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func train(m *Model, written func(row int)) {
	for _, row := range m.Train() {
		written(row)
	}
}

// writesOver trains for so many seconds, and counts in how many each row was written.
func writesOver(m *Model, seconds int) []int {
	counts := make([]int, m.Rows())
	for range seconds {
		train(m, func(row int) { counts[row]++ })
	}
	return counts
}

// churn returns the mean share of rows that change in a window, over so many windows.
func churn(m *Model, seconds, windows int) float64 {
	last := make([]int, m.Rows())
	changed := 0
	for second := range seconds * windows {
		train(m, func(row int) {
			if window := 1 + second/seconds; last[row] != window {
				last[row] = window
				changed++
			}
		})
	}
	return float64(changed) / float64(windows*m.Rows())
}

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if !(math.Abs(got/want-1) <= tolerance) {
		t.Errorf("%s is %.5g, want %.5g within %g%%", what, got, want, 100*tolerance)
	}
}

func TestChurnIsAsPublished(t *testing.T) {
	for _, c := range []struct {
		workload         string
		seconds, windows int
		want             float64
	}{
		{"reference", 1, 400, 0.0020}, {"reference", 60, 4, 0.06}, {"reference", 600, 1, 0.31}, {"reference", 1800, 1, 0.57},
		{"no-skew", 60, 4, 0.06}, {"no-skew", 600, 1, 1 - math.Pow(0.94, 10)},
		{"ekko", 3600, 4, 0.0308}, {"quickupdate", 600, 1, 0.58}, {"trending", 60, 4, 0.06},
	} {
		got := churn(narrow(t, c.workload, 50_000, Slice{}), c.seconds, c.windows)
		near(t, c.workload+" churn in "+(time.Duration(c.seconds)*time.Second).String(), got, c.want, 0.03)
	}
}

func weights(m *Model, row int) []float32 {
	p, i := m.locate(row)
	return slices.Clone(p.row(i))
}

// Each write has variance (0.03·s)²/(1 + 86400·w), so over a time T a hot row
// moves by 0.03²·s²·T/86400 whatever its rate. The logarithm of s² has mean 0
// and deviation 1.
func TestReferenceSteps(t *testing.T) {
	const rows, hot, seconds = 20_000, 200, 600
	m := draw(t, load(t, "reference"), rows*256, Slice{})
	near(t, "mean squared norm", math.Float64frombits(m.populations[0].norm.mean.Load()), 128*0.01, 0.01)
	var before [hot][]float32
	for row := range before {
		before[row] = weights(m, row)
	}
	writesOver(m, seconds)
	var sum, squares float64
	for row := range before {
		var moved float64
		for i, weight := range weights(m, row) {
			moved += math.Pow(float64(weight-before[row][i]), 2) / 128
		}
		logarithm := math.Log(moved / (0.03 * 0.03 * seconds / 86400))
		sum, squares = sum+logarithm, squares+logarithm*logarithm
	}
	near(t, "geometric mean of s²", math.Exp(sum/hot), 1, 0.2)
	near(t, "deviation of log s²", math.Sqrt(squares/hot-sum*sum/hot/hot), 1, 0.15)
}

func readsOf(a *Audience, now time.Duration, lookups int) []int {
	counts := make([]int, a.model.Rows())
	for range lookups {
		for _, row := range a.Lookup(now) {
			counts[row]++
		}
	}
	return counts
}

func TestReadsFollowWritesWithEachRegionsTaste(t *testing.T) {
	const rows, hot = 20_000, 300
	m := narrow(t, "reference", rows, Slice{})
	east, west := readsOf(m.NewAudience("east"), 0, 10_000), readsOf(m.NewAudience("west"), 0, 10_000)
	var sum, squares, apart float64
	for row := range hot {
		taste := math.Log(float64(east[row]) / m.writeRate(m.populations[0], row))
		sum, squares = sum+taste, squares+taste*taste
		apart += math.Pow(math.Log(float64(east[row])/float64(west[row])), 2)
	}
	near(t, "deviation of log(reads/writes)", math.Sqrt(squares/hot-sum*sum/hot/hot), 0.7, 0.12)
	near(t, "deviation between regions", math.Sqrt(apart/hot), 0.7*math.Sqrt2, 0.12)
}

func hottest(counts []int) int { return slices.Index(counts, slices.Max(counts)) }

func TestTrendsMoveAndReadsGoTheirOwnWay(t *testing.T) {
	const rows = 20_000
	m := narrow(t, "trending", rows, Slice{})
	first, second := writesOver(m, 600), writesOver(m, 600)
	if was := hottest(first); second[was] > first[was]/50 {
		t.Errorf("the hottest row had %d writes and then %d", first[was], second[was])
	}
	audience := m.NewAudience("east")
	early, late := readsOf(audience, 0, 500), readsOf(audience, 8*time.Minute, 500)
	if was := hottest(early); late[was] > early[was]/50 || first[was] > 5 {
		t.Errorf("the most read row had %d reads and then %d, and %d writes", early[was], late[was], first[was])
	}
}

func TestCreepingRowsAddUpTinySteps(t *testing.T) {
	m := draw(t, load(t, "starvation"), 256*1000, Slice{})
	loud, creeping := m.populations[0].firstRow, m.populations[1].firstRow
	loudBefore, before := m.Value(loud), m.Value(creeping)
	writes := float64(writesOver(m, 3600)[creeping])
	near(t, "error of a creeping row left behind", m.Errors(creeping, before).Served, math.Pow(0.0005*writes, 2), 0.4)
	if m.Errors(loud, loudBefore).Served < 100*m.Errors(creeping, before).Served {
		t.Error("loud rows do not outweigh creeping ones")
	}
}

func TestMixedCreatesAndDeletesInEveryShape(t *testing.T) {
	m := draw(t, load(t, "mixed"), 2<<20, Slice{})
	exists := make([]bool, m.Rows())
	for row := range exists {
		exists[row] = m.Value(row) != nil
	}
	created, deleted, written := 0, 0, map[string]bool{}
	for range 300 {
		train(m, func(row int) {
			now := m.Value(row) != nil
			switch {
			case !now && !exists[row]:
				t.Fatalf("row %d was deleted twice", row)
			case !now:
				deleted++
			case !exists[row]:
				created++
			}
			table, _ := m.Name(row)
			exists[row], written[table] = now, true
		})
	}
	if created < 100 || deleted < 100 || len(written) != 5 {
		t.Errorf("%d rows created, %d deleted, in tables %v", created, deleted, written)
	}
}

func TestErrorIsRelativeToTheTablesNorm(t *testing.T) {
	m := draw(t, load(t, "reference"), 256*1000, Slice{})
	served := client.Decode(nil, client.FP16, m.Value(7))
	served[3] += 0.5
	near(t, "error of one wrong weight", m.Errors(7, client.Encode(nil, client.FP16, served)).Served, 0.25/1.28, 0.02)
	near(t, "error of not found", m.Errors(7, nil).Served, 1, 0.4)
	if e := m.Errors(7, m.Value(7)).Served; e != 0 {
		t.Errorf("the current value has error %g", e)
	}
}

func TestSlicesMakeUpTheWholeModel(t *testing.T) {
	w := load(t, "mixed")
	whole, rows, reads := draw(t, w, 4<<20, Slice{}), 0, 0.0
	for index := range 3 {
		part, other := draw(t, w, 4<<20, Slice{index, 3}), draw(t, w, 4<<20, Slice{(index + 1) % 3, 3})
		rows, reads = rows+part.Rows(), reads+part.NewAudience("east").Share()
		for row := range part.Rows() {
			same, _ := whole.Find(part.Name(row))
			back, here := part.Find(part.Name(row))
			_, there := other.Find(part.Name(row))
			if back != row || here != Own || there != Foreign || !bytes.Equal(part.Value(row), whole.Value(same)) {
				t.Fatalf("slice %d, row %d: found as %d, ownership %d here and %d there", index, row, back, here, there)
			}
		}
	}
	if _, ownership := whole.Find("items", 12345); rows != whole.Rows() || ownership != Unknown {
		t.Errorf("slices have %d of %d rows; a made-up id has ownership %d", rows, whole.Rows(), ownership)
	}
	near(t, "the slices' reads", reads, whole.NewAudience("east").Share(), 0.001)
	near(t, "churn of a slice", churn(narrow(t, "reference", 200_000, Slice{1, 4}), 60, 5), 0.06, 0.03)
}

func TestTheSeedDecidesEverything(t *testing.T) {
	run := func(seed uint64) (trace []byte) {
		m, err := NewModel(load(t, "mixed"), 1<<20, seed, Slice{})
		if err != nil {
			t.Fatal(err)
		}
		for range 20 {
			train(m, func(row int) { trace = append(trace, m.Value(row)...) })
		}
		return append(trace, m.Value(m.NewAudience("east").Lookup(0)[0])...)
	}
	if first := run(1); !bytes.Equal(first, run(1)) || bytes.Equal(first, run(2)) {
		t.Error("runs do not follow the seed")
	}
}

func TestBadFilesAreExplained(t *testing.T) {
	good, _ := files.ReadFile("files/reference.yaml")
	for _, c := range [][3]string{
		{"fp16", "fp8", "unknown format"},
		{"table: items", "table: users", `"users" is not listed`},
		{"    share: 1", "    share: 0.5", "share adds up to 0.5"},
		{"within: 1m, ", "", "writes.within"},
		{"changed: 0.06", "changed: 6", "writes.changed"},
		{"dimension: 128", "dense: true", "layers"},
		{"adagrad", "adagard", "adagard"},
	} {
		if _, err := Parse(bytes.Replace(good, []byte(c[0]), []byte(c[1]), 1)); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("with %q for %q: %v", c[1], c[0], err)
		}
	}
}

func TestAnotherFormatKeepsTheRowsAndTheirTraining(t *testing.T) {
	own, err := NewModel(load(t, "reference"), 1<<20, 1, Slice{})
	if err != nil {
		t.Fatal(err)
	}
	w := load(t, "reference")
	w.ServeAs(client.Int8)
	other, err := NewModel(w, 1<<20, 1, Slice{})
	if err != nil {
		t.Fatal(err)
	}
	if other.Rows() != own.Rows() || !reflect.DeepEqual(other.Train(), own.Train()) || !slices.Equal(other.populations[0].weights, own.populations[0].weights) {
		t.Error("the format changed the model or its training")
	}
	if width := len(other.Value(0)); width != 136 || w.ServedBytes(256) != 136 {
		t.Errorf("a row has %d bytes and counts as %g, want 136", width, w.ServedBytes(256))
	}
}

func BenchmarkTrain(b *testing.B) {
	m, rows := draw(b, load(b, "reference"), 512e6, Slice{}), 0
	for b.Loop() {
		rows += len(m.Train())
	}
	b.ReportMetric(float64(rows)/b.Elapsed().Seconds(), "rows/s")
}
