package lifecycle

import "fmt"

// This file has the steps of docs/releases.md.

// create leaves the new release loading, with a part of its rows.
func (o *operator) create() bool {
	model := o.Models[o.random.IntN(len(o.Models))]
	r := &release{name: fmt.Sprintf("%s-v%d", model, len(o.releases)), model: model, stage: loading, tables: emptyTables()}
	o.run("release", "create", r.name, "--model", model)
	o.releases = append(o.releases, r)
	o.load(r, "keep")
	return true
}

// complete loads the rest of the rows first, so every earlier export and backup has only a part of the release.
// Going back to such an export must be refused.
func (o *operator) complete() bool {
	r, found := draw(o.random, o.releases, in(loading))
	if !found {
		return false
	}
	part := o.newPath("export")
	o.run("export", part, "--model", r.model)
	o.load(r, "keep")
	o.checkHeldBack(r, "complete")
	r.stage = standby
	o.watchHosts(func() { o.run("release", "complete", r.name) })
	o.runRefused(r.name+" was still loading", "import", part)
	return true
}

func (o *operator) promote() bool {
	next, found := draw(o.random, o.releases, in(standby))
	if !found {
		return false
	}
	o.checkHeldBack(next, "promote")
	o.run("release", "promote", next.name, "--when-ready")
	for _, r := range o.releases {
		if r.model == next.model && r.stage == live {
			r.stage = standby
		}
	}
	next.stage = live
	return true
}

// retire needs --force, since the comparisons have only just read the release.
func (o *operator) retire() bool { return o.remove(standby, "retire", "--force") }

func (o *operator) abort() bool { return o.remove(loading, "abort") }

func (o *operator) remove(from stage, verb string, flags ...string) bool {
	r, found := draw(o.random, o.releases, in(from))
	if !found {
		return false
	}
	o.run(append([]string{"release", verb, r.name}, flags...)...)
	r.stage, r.tables = gone, emptyTables()
	return true
}
