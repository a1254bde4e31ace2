package fitness_test

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/fitness"
)

func TestAgesArriveInMillisecondsAndUnknownOnesStayUnknown(t *testing.T) {
	text, err := json.Marshal(fitness.Vitals{Ages: fitness.Ages{"asia": {0, -1, 1500 * time.Microsecond, time.Hour}}})
	if err != nil {
		t.Fatal(err)
	}
	var arrived fitness.Vitals
	if err := json.Unmarshal(text, &arrived); err != nil {
		t.Fatal(err)
	}
	if want := []time.Duration{0, -time.Millisecond, time.Millisecond, time.Hour}; !slices.Equal(arrived.Ages["asia"], want) {
		t.Errorf("got %v, want %v", arrived.Ages, want)
	}
	if json.Unmarshal([]byte(`{"Ages": {"asia": "gA=="}}`), &arrived) == nil {
		t.Error("half an age was taken")
	}
}

// BenchmarkReport encodes and decodes one of a cluster with 384 groups.
func BenchmarkReport(b *testing.B) {
	ages := slices.Repeat([]time.Duration{1234567891}, 384)
	report := fitness.Report{Vitals: fitness.Vitals{Ages: map[string][]time.Duration{"asia": ages, "europe": ages}}}
	for b.Loop() {
		text, err := json.Marshal(report)
		if err != nil || json.Unmarshal(text, new(fitness.Report)) != nil {
			b.Fatal("it does not survive the wire")
		}
		b.ReportMetric(float64(len(text)), "bytes")
	}
}
