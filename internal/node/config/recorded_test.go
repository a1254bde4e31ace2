package config

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
)

func TestTheBaseModelHasTheRecordedBoundWhateverTheFileSays(t *testing.T) {
	file := &Config{Staleness: Staleness{Target: 12 * time.Minute, Bound: 15 * time.Minute}}
	for _, want := range []Staleness{
		file.Staleness,
		{Target: 40 * time.Second, Bound: time.Minute},
		{Target: 12 * time.Minute, Bound: time.Hour},
		{Target: 12 * time.Minute},
	} {
		recorded := &catalog.Catalog{Settings: catalog.Settings{Bound: want.Bound}}
		if got := file.RecordedModel(recorded, partition.BaseModel).Staleness; got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
}
