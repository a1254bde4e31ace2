package catalog

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

func TestAReceiptKnowsItsLastOptionsAndGuessesNoEarlierOnes(t *testing.T) {
	var receipt Receipt
	for i, options := range []string{"a", "b", "c", "c", "d", "e", "f", "g"} {
		former := receipt.Options
		receipt.Options = options
		receipt = receipt.notingOptions(former, Point{Versions: []row.Version{row.Version(10 * (i + 1))}})
	}
	for i, want := range []string{"", "", "", "c", "c", "d", "e", "f", "g"} {
		if got := receipt.optionsAt(time.UnixMicro(int64(10*i + 5))); got != want {
			t.Errorf("at %d µs the options were %q, want %q", 10*i+5, got, want)
		}
	}
}
