package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

const (
	// MaxReleases is how many releases of one model may hold rows at a time.
	MaxReleases = 8
	// MaxReleaseName is the length of a release's longest name.
	MaxReleaseName = 32
	// MaxTableName is the length of the longest full name.
	MaxTableName = 128
)

var (
	// A release's name has no dot, since in a tensor's name a dot ends the table's.
	releaseName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]*$`)
	tableName   = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)
)

// Edit is an operator's change to the releases. Making a change a second time does nothing.
type Edit struct {
	draft    *Catalog
	revision uint64
	// hadReleases is HasReleases of the catalog that is edited.
	hadReleases bool
}

// Edit is EditAs for a line of catalogs that has only one author, as in a simulation.
func (c *Catalog) Edit(leastRevision uint64, change func(Edit) error) (*Catalog, error) {
	return c.EditAs(0, leastRevision, change)
}

// EditAs returns the catalog after a change, or c itself if that changes nothing. leastRevision is as in a Poll.
func (c *Catalog) EditAs(author Author, leastRevision uint64, change func(Edit) error) (*Catalog, error) {
	before := c.draft()
	before.Releases, before.Switches = copyOf(c.Releases), copyOf(c.Switches)
	// What was implied is spelt out, so that a switch of one region moves no other.
	before.Releases[BaseRelease], _ = c.Release(BaseRelease)
	for _, model := range c.ModelNames() {
		for _, region := range c.Regions() {
			before.Switches[switchKey(model, region)] = c.SwitchOf(model, region)
		}
	}
	e := Edit{draft: before.draft(), revision: max(c.Revision+1, leastRevision), hadReleases: c.HasReleases()}
	if err := change(e); err != nil {
		return nil, err
	}
	if reflect.DeepEqual(e.draft, before) {
		return c, nil
	}
	if len(e.draft.Releases) == 1 && !e.hadReleases {
		e.draft.Releases, e.draft.Switches = nil, nil
	}
	e.draft.tidyReceipts()
	e.draft.Receipts.mergePoints(c.AnyBound())
	e.draft.stamp(author, e.revision, []*Catalog{c})
	if err := e.draft.checkSize(); err != nil {
		return nil, err
	}
	return e.draft, nil
}

// Touch has the edit make a new revision even if it changes nothing. What a node says under that revision, it has said since.
func (e Edit) Touch() { e.draft.Revision = e.revision }

// Shape is that of a table's rows. Dimension zero stands for dense layers.
type Shape struct {
	Format    row.Format
	Dimension int
}

// Create gives a model a release that is Loading, given its tables by their short names.
func (e Edit) Create(model partition.Model, name string, shapes map[string]Shape, share float64) error {
	if !e.draft.HasModel(model) {
		return fmt.Errorf("there is no model %q: use one of %v, or add it to the configuration", model, e.draft.ModelNames())
	}
	if !releaseName.MatchString(name) || len(name) > MaxReleaseName {
		return fmt.Errorf("%q cannot name a release: use up to 32 letters, digits, hyphens and underscores", name)
	}
	if inRange := share >= 0 && share <= 1; !inRange {
		return fmt.Errorf("a share of %v is no part of a link: give one such as 0.1", share)
	}
	tables, err := tablesIn(name, shapes)
	if err != nil {
		return err
	}
	release, exists := e.draft.Releases[name]
	ofAnotherModel := func(other string) bool { return e.draft.ModelOfRelease(other) != model }
	switch {
	case exists && release.Model != model:
		return fmt.Errorf("model %s has a release %s, and no two may have one name: choose another, such as %s-%[2]s", release.Model, name, model)
	case exists && release.State != Loading:
		return fmt.Errorf("there has been a release %s already: choose another name", name)
	case exists && !maps.Equal(tables, e.draft.TablesOf(name)):
		return fmt.Errorf("release %s exists, with other tables: choose another name", name)
	case exists:
		release.Share = share
		e.draft.Releases[name] = release
		return nil
	case len(slices.DeleteFunc(e.holdingRows(), ofAnotherModel)) >= MaxReleases:
		return fmt.Errorf("there are %d releases already: retire one first", MaxReleases)
	}
	for _, short := range slices.Sorted(maps.Keys(tables)) {
		if err := e.draft.addTable(NameIn(name, short), tables[short]); err != nil {
			return err
		}
	}
	e.draft.Releases[name] = Release{State: Loading, Model: model, Created: e.revision, Share: share}
	return nil
}

func tablesIn(release string, shapes map[string]Shape) (map[string]row.Table, error) {
	if len(shapes) == 0 {
		return nil, errors.New("the release would have no tables: give it at least one")
	}
	tables := map[string]row.Table{}
	for short, shape := range shapes {
		name := NameIn(release, short)
		switch {
		case !tableName.MatchString(short) || len(name) > MaxTableName:
			return nil, fmt.Errorf("%q cannot name a table: use letters, digits, dots, hyphens and underscores, at most %d with the release's name", short, MaxTableName-1)
		case shape.Format < row.FP32 || shape.Format > row.Int8:
			return nil, fmt.Errorf("table %s has no format: use fp32, fp16, bf16 or int8", short)
		case shape.Dimension < 0 || shape.Dimension > row.MaxDimension:
			return nil, fmt.Errorf("table %s has dimension %d: use at most %d", short, shape.Dimension, row.MaxDimension)
		}
		tables[short] = row.NewTable(name, shape.Format, shape.Dimension)
	}
	return tables, nil
}

// Complete records that the origin has all of a release, and gives its tables a receipt. The point must have been taken since.
// Hosts go on answering from a release that was complete already.
func (e Edit) Complete(name string, point Point) error {
	release, err := e.inUse(name)
	if err = cmp.Or(err, e.draft.checkLoaded(name)); err != nil || e.hasRecorded(point) {
		return err
	}
	if release.State == Loading {
		release.State, release.Versions = Complete, point.Versions
		e.update(name, release)
	}
	e.vouchFor(name, point)
	return nil
}

func (r Release) loadingAgain() Release {
	r.State, r.Versions, r.Written = Loading, nil, nil
	return r
}

// update stores a release, and dates the change if it is one.
func (e Edit) update(name string, release Release) {
	if !reflect.DeepEqual(release, e.draft.Releases[name]) {
		release.Changed = e.revision
		e.draft.Releases[name] = release
	}
}

func (e Edit) callOffSwitchesTo(name string) {
	for key, present := range e.draft.Switches {
		if present.Next == name {
			present.Next, present.NextRevision = "", e.revision
			e.draft.Switches[key] = present
		}
	}
}

// Promote makes a release live in a region. ready says whether the region's hosts have all of it.
// If they do not, it fails, unless orLater lets the switch be recorded for when they do.
func (e Edit) Promote(name, region string, ready, orLater bool) error {
	release, err := e.inUse(name)
	if err != nil {
		return err
	}
	key := switchKey(release.Model, region)
	present, isRegion := e.draft.Switches[key]
	wanted := present
	switch {
	case !isRegion || strings.Contains(region, releaseSeparator):
		return fmt.Errorf("there is no region %q: use one of %s", region, strings.Join(e.draft.Regions(), ", "))
	case present.Live == name:
		wanted.Next = ""
	case ready && e.draft.maySwitchTo(name, region):
		wanted.Live, wanted.Versions, wanted.Next = name, release.Later(), ""
	case orLater:
		wanted.Next = name
	case e.draft.checkLoaded(name) != nil:
		return e.draft.checkLoaded(name)
	case release.State == Loading:
		return fmt.Errorf("release %s is still loading: once all its rows are published, run `freshet release complete %[1]s`", name)
	default:
		return fmt.Errorf("release %s is not ready in %s: see `freshet release list`, and wait, add --when-ready, or choose regions with --region", name, region)
	}
	if wanted.Live != present.Live {
		wanted.Revision = e.revision
	} else if wanted.Next != present.Next {
		wanted.NextRevision = e.revision
	}
	e.draft.Switches[key] = wanted
	return nil
}

// Retire ends a release that no region serves. Its tables may then be dropped.
func (e Edit) Retire(name string) error {
	release, err := e.find(name)
	if err != nil || release.State.Ended() {
		return err
	}
	if regions := e.draft.LiveIn(name); len(regions) > 0 {
		return fmt.Errorf("release %s is live in %s: promote another one there first", name, strings.Join(regions, ", "))
	}
	e.draft.Releases[name] = Release{State: Retiring, Model: release.Model, Created: release.Created}
	e.callOffSwitchesTo(name)
	return nil
}

// Abort is Retire for a release that was never complete.
func (e Edit) Abort(name string) error {
	if e.draft.Releases[name].State == Complete {
		return fmt.Errorf("release %s is complete, and rankers may be reading it: use `freshet release retire`", name)
	}
	return e.Retire(name)
}

// Dropped records that every group has dropped the tables of a release that was Retiring.
func (e Edit) Dropped(name string) error {
	release, err := e.find(name)
	if err != nil {
		return err
	}
	if !release.State.Ended() {
		return fmt.Errorf("release %s is in use: retire it first", name)
	}
	e.draft.Releases[name] = Release{State: Retired, Model: release.Model, Created: release.Created}
	return nil
}

func (e Edit) find(name string) (Release, error) {
	release, recorded := e.draft.Releases[name]
	if !recorded {
		return release, fmt.Errorf("there is no release %q: use one of %s", name, strings.Join(e.holdingRows(), ", "))
	}
	return release, nil
}

func (e Edit) inUse(name string) (Release, error) {
	release, err := e.find(name)
	if release.State.Ended() {
		return release, fmt.Errorf("release %s was retired, and its rows are gone", name)
	}
	return release, err
}

func (e Edit) holdingRows() []string {
	return slices.DeleteFunc(e.draft.ReleaseNames(), func(name string) bool { return e.draft.Releases[name].State == Retired })
}
