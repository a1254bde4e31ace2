package catalog

import (
	"bytes"
	"compress/zlib"
	"encoding/base64"
	"fmt"
	"strings"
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
	forgotten := base64.StdEncoding.EncodeToString(forgottenOptions)
	for i, want := range []string{forgotten, forgotten, forgotten, "c", "c", "d", "e", "f", "g"} {
		if got := receipt.optionsAt(time.UnixMicro(int64(10*i + 5))); got != want {
			t.Errorf("at %d µs the options were %q, want %q", 10*i+5, got, want)
		}
	}
}

func TestARollbackIsRefusedRowsWithOtherOptionsHoweverOftenThoseHaveChanged(t *testing.T) {
	for modes, isRefused := range map[string]bool{
		"mean,sum,sum,sum,sum,sum,sum,sum": true,
		"mean,,sum,,sum,,sum,,sum":         true,
		"mean,sum,":                        true, // rankers go on with the options from before the import
		"sum,,sum,,sum,,sum,,sum":          false,
	} {
		var receipt Receipt
		for i, mode := range strings.Split(modes, ",") {
			former := receipt.Options
			receipt.Options = base64.StdEncoding.EncodeToString(packedOptions(mode, i))
			receipt = receipt.notingOptions(former, Point{Versions: []row.Version{row.Version(10 * (i + 1))}})
		}
		if option := receipt.OtherScoringAt(time.UnixMicro(15)); (option != "") != isRefused {
			t.Errorf("after %s, the first load's rows differ in %q", modes, option)
		}
	}
}

// A restored origin gets the last receipt back from the regions, also where its rows are from before that.
func TestATableNeedsTheLoadThatGaveItOtherOptions(t *testing.T) {
	l := withOnlyBase(t)
	needsLastLoad := func() bool {
		receipt := l.ReceiptOf(l.Tables["items"])
		return receipt.Needed == receipt.Last
	}
	l.run(Load{Kind: Import, Writer: "import"}, "items", Replaced)
	var moments []time.Time
	for _, step := range []struct {
		options  string
		isNeeded bool
	}{{"sum", false}, {"sum", false}, {"mean", true}, {"", false}, {"mean", false}, {"", false}, {"max", true}} {
		load := l.begin(Load{Kind: Import, Writer: "import"}, "items")
		end := row.Version(100 * l.Revision)
		l.edit(func(e Edit) error {
			e.FinishLoad(load, map[string]Ending{"items": {Outcome: Replaced, Options: packedOptions(step.options, len(moments))}}, pointAt(end))
			return nil
		})
		if moments = append(moments, end.Time()); needsLastLoad() != step.isNeeded {
			t.Errorf("load %d, with options %q: needed is %t", len(moments), step.options, !step.isNeeded)
		}
	}
	l.edit(func(e Edit) error {
		end := row.Version(100 * (l.Revision + 1))
		finishRollback(e, "base", end)
		e.RestoreOptions([]string{"items"}, moments[4], pointAt(end))
		return nil
	})
	if !needsLastLoad() {
		t.Error("a rollback to other options is not needed")
	}
}

// packedOptions returns those of a PyTorch mirror, or none for no mode.
func packedOptions(mode string, rows int) []byte {
	if mode == "" {
		return nil
	}
	var packed bytes.Buffer
	w := zlib.NewWriter(&packed)
	_, _ = fmt.Fprintf(w, `{"mode":%q,"num_embeddings":%d}`, mode, rows) // a buffer never fails
	_ = w.Close()
	return packed.Bytes()
}
