package config

import (
	"fmt"
	"strings"
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// recordedWith returns a file's catalog, once the base model has got a further release.
func recordedWith(t *testing.T, file *Config, release string) *catalog.Catalog {
	first := (*catalog.Catalog)(nil).Amend(catalog.Poll{Nodes: 1, Files: []*catalog.Catalog{file.Catalog()}})
	recorded, err := first.Edit(0, func(e catalog.Edit) error {
		return e.Create(partition.BaseModel, release, map[string]catalog.Shape{"items": {Format: row.FP16, Dimension: 8}}, 0)
	})
	if err != nil {
		t.Fatal(err)
	}
	return recorded
}

func TestAFirstReleaseHasItsOwnSettingsLikeAnyOther(t *testing.T) {
	file, err := parseWithLimits("dimension: 8, ttl: 5s, retired: true, releases: [{name: base, ttl: off, max_norm: 3, retired: false}]")
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, table := range file.withReleases(recordedWith(t, file, "v2")).Tables {
		got = append(got, fmt.Sprintf("%s {%s} %v", table.Name, table.Limits, table.Retired))
	}
	if want := "items {max_norm: 3} false, items@v2 {ttl: 5s} true"; strings.Join(got, ", ") != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAModelThatIsNamedLikeAReleaseHasNoEffect(t *testing.T) {
	withModel := func(name string) *Config {
		file, err := parseWithLimits("dimension: 8}]\nmodels: [{name: " + name + ", tables: [{name: items, format: fp16, dimension: 8, ttl: 5s}]")
		if err != nil {
			t.Fatal(err)
		}
		return file
	}
	right, wrong := withModel("ads"), withModel("video")
	recorded := recordedWith(t, right, "video")
	for _, table := range wrong.withReleases(recorded).Tables {
		if table.ExpiryPolicy().TTL != 0 {
			t.Errorf("%s expires", table.Name)
		}
	}
	if err := wrong.asRecorded(recorded).CanBecome(right); err != nil {
		t.Errorf("it cannot be renamed: %v", err)
	}
}

func TestTwoNamesWithOneHashAreRefused(t *testing.T) {
	_, err := parseWithLimits("dimension: 8}, {name: feature_1487075, format: fp16, dimension: 8}, {name: feature_12107194, format: fp16, dimension: 8")
	if !strings.Contains(fmt.Sprint(err), "would share their rows") {
		t.Errorf("got: %v", err)
	}
}

// A reader believes the highest revision, and takes a model with no live release to be on its first.
func TestARegionWithNoChosenReleaseConfirmsNone(t *testing.T) {
	describe := func(revision uint64, own catalog.Switch) *freshetv1.DescribeResponse {
		description := &freshetv1.DescribeResponse{Role: freshetv1.Role_ROLE_RELAY, Site: "europe"}
		overlayReleases(description, &catalog.Catalog{
			Revision: revision, Releases: map[string]catalog.Release{"v2": {State: catalog.Complete}}, Switches: map[string]catalog.Switch{"europe": own},
		})
		return description
	}
	listed, removed := describe(7, catalog.Switch{Live: "v2"}), describe(8, catalog.Switch{Was: "v2"})
	if removed.ReleasesRevision <= listed.ReleasesRevision || !removed.ReleasesUnconfirmed {
		t.Errorf("after %v, the relay says %v", listed, removed)
	}
}
