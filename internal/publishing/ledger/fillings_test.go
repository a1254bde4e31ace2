package ledger

import (
	"fmt"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
)

func TestAFillingLastsUntilItsTablesAreFilled(t *testing.T) {
	const items, users = 1, 2
	type tables = []row.Table
	first := func(id uint64, empty ...row.Table) ImportStep {
		return ImportStep{ID: id, Tables: empty, Unserved: empty}
	}
	begin := func(id uint64) ImportStep { return ImportStep{ID: id, Tables: tables{items}} }
	end := func(id uint64) ImportStep { return ImportStep{ID: id, Tables: tables{items}, Finished: true} }
	for name, c := range map[string]struct {
		steps []ImportStep
		// want has the steps at which each filling began and ended.
		want string
	}{
		"later imports are not first":        {[]ImportStep{first(1, items), end(1), begin(1), end(1), begin(2)}, "[0][1] "},
		"it is killed":                       {[]ImportStep{first(1, items)}, "[0][] "},
		"it is run again from other files":   {[]ImportStep{first(1, items), begin(2), end(2)}, "[0][2] [1][2] "},
		"two run at once":                    {[]ImportStep{first(1, items), begin(2), end(1), end(2)}, "[0][2] [1][3] "},
		"only one of its tables is refilled": {[]ImportStep{first(1, users, items), begin(2), end(2)}, "[0][] [1][2] "},
	} {
		f := newFixture(t)
		for n, step := range c.steps {
			step.Versions = []row.Version{row.Version(n)}
			f.mustApply(ImportEntry(step), nil)
			forked{fixture: f}.reload()
		}
		got := ""
		for _, filling := range f.Fillings() {
			got += fmt.Sprintf("%v%v ", filling.Began, filling.Ended)
		}
		if got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}
