package precision

import (
	"math"
	"testing"

	"github.com/larkfeed/freshet/client"
)

func TestParse(t *testing.T) {
	for text, want := range map[string]string{"exact": "exact", "auto": "auto", "2^-10": "2^-10", "0.25": "2^-2", "0.001": "0.001"} {
		if p, err := Parse(text); err != nil || p.String() != want {
			t.Errorf("%s was read as %v, %v", text, p, err)
		}
	}
	for _, text := range []string{"", "0", "-1", "NaN", "Inf", "2^", "fixed"} {
		if p, err := Parse(text); err == nil {
			t.Errorf("%q was read as %v", text, p)
		}
	}
}

func TestAFormatMayRoundByHalfItsGapAndNoMore(t *testing.T) {
	for format, gap := range map[client.Format]float32{client.FP16: 0x1p-10, client.BF16: 0x1p-7} {
		if err := CheckRow(format, 0, []float32{1 + gap/2}, []float32{1}); err != nil {
			t.Errorf("%v: %v", format, err)
		}
		for _, wrong := range []float32{1, float32(math.NaN()), float32(math.Inf(1))} {
			if CheckRow(format, 0, []float32{1 + 0.6*gap}, []float32{wrong}) == nil {
				t.Errorf("%v: %g passed for %g", format, wrong, 1+0.6*gap)
			}
		}
	}
	if CheckRow(client.Int8, 0, []float32{0, 100.4, 255}, []float32{0, 101, 255}) == nil {
		t.Error("int8: the farther level passed")
	}
}
