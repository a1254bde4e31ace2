package catalog

import (
	"reflect"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

func items(dimension int) row.Table { return row.NewTable("items", row.FP16, dimension) }

// file has the table items in some dimension, or no table if that is zero.
func file(dimension int, bound time.Duration) *Catalog {
	c := &Catalog{Tables: map[string]row.Table{}, Settings: Settings{Bound: bound}}
	if dimension > 0 {
		c.Tables["items"] = items(dimension)
	}
	return c
}

func TestWhichShapeIsRecorded(t *testing.T) {
	for story, c := range map[string]struct {
		recorded int
		files    []int
		held     []row.Table
		want     int
	}{
		"all agree":                     {files: []int{4, 4, 4}, want: 4},
		"one is wrong":                  {files: []int{8, 4, 4}, want: 4},
		"one is down":                   {files: []int{4, 4}, want: 4},
		"only one has it":               {files: []int{4, 0, 0}},
		"two differ":                    {files: []int{4, 8, 0}},
		"all change it":                 {recorded: 4, files: []int{8, 8, 8}, want: 4},
		"all remove it":                 {recorded: 4, files: []int{0, 0, 0}, want: 4},
		"older rows have another shape": {files: []int{8, 8, 8}, held: []row.Table{items(4), items(4)}, want: 4},
		"older rows have that and more": {files: []int{8, 8, 8}, held: []row.Table{items(4), items(8)}, want: 8},
		"older rows have two others":    {files: []int{8, 8, 8}, held: []row.Table{items(4), items(2)}},
		"older rows are of other names": {files: []int{8, 8, 8}, held: []row.Table{row.NewTable("users", row.FP16, 4)}, want: 8},
	} {
		poll := Poll{Nodes: 3, Held: c.held}
		for _, dimension := range c.files {
			poll.Files = append(poll.Files, file(dimension, 0))
		}
		if got, _ := file(c.recorded, 0).Amend(poll).Table("items"); got.Dimension() != c.want {
			t.Errorf("%s: dimension %d is recorded, want %d", story, got.Dimension(), c.want)
		}
	}
}

func TestTheBoundFollowsMostFilesAndNoOlderCatalog(t *testing.T) {
	amend := func(c *Catalog, bounds ...time.Duration) *Catalog {
		poll := Poll{Nodes: 3}
		for _, bound := range bounds {
			poll.Files = append(poll.Files, file(4, bound))
		}
		return c.Amend(poll)
	}
	if amend(nil, 1, 2, 3) != nil {
		t.Error("there is a first catalog with no agreed bound")
	}
	first := amend(nil, 0, 15, 15)
	if first.Bound != 15 || amend(first, 0, 15, 15) != first || amend(first, 0) != first {
		t.Errorf("one file changed the bound, or the catalog: %+v", first)
	}
	second := amend(first, 5, 5, 15)
	if second.Bound != 5 || second.Merge(first) != second || first.Merge(second).Bound != 5 {
		t.Errorf("the newer bound does not prevail: %+v", second)
	}
}

func TestOfTwoProposalsForOneNameTheFirstStands(t *testing.T) {
	later := file(8, 0)
	later.Revision++
	if got, _ := file(4, 0).Merge(later).Table("items"); got != items(4) {
		t.Errorf("the table became %v", got)
	}
}

func TestOnlyASoundCatalogDecodes(t *testing.T) {
	sound := file(4, time.Minute)
	if decoded, err := Decode(sound.Encode()); err != nil || !reflect.DeepEqual(decoded, sound) {
		t.Errorf("got %+v, %v", decoded, err)
	}
	misnamed := &Catalog{Tables: map[string]row.Table{"users": items(4)}}
	if _, err := Decode(misnamed.Encode()); err == nil {
		t.Error("a name may stand for another table")
	}
}
