package origin

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

func TestAPollCarriesOnlyTheCatalogsThatDiffer(t *testing.T) {
	withBound := func(bound time.Duration) *catalog.Summed {
		return (&catalog.Catalog{Settings: catalog.Settings{Bound: bound}}).Summed()
	}
	asker := &ownCatalogs{recorded: withBound(time.Minute), file: withBound(time.Hour)}
	other := &ownCatalogs{recorded: withBound(time.Minute), file: withBound(time.Second)}
	answer := &report.CatalogResponse{}
	if err := other.describe(asker.request(), answer); err != nil || len(answer.Recorded) > 0 {
		t.Error("a catalog was sent to a node that has it")
	}
	recorded, file, err := asker.read(answer)
	if err != nil || recorded.Bound != time.Minute || file.Bound != time.Second {
		t.Errorf("the other node seems to have %+v and %+v: %v", recorded, file, err)
	}
}
