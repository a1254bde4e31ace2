package lifecycle

import (
	"maps"
	"slices"
	"time"
)

// This file has the steps of docs/snapshots.md.

func (o *operator) importCheckpoint() bool {
	r, _ := draw(o.random, o.releases, exists)
	o.load(r, []string{"keep", "delete"}[o.random.IntN(2)])
	return true
}

// load imports a checkpoint that has about half of the ids.
func (o *operator) load(r *release, others string) {
	if others == "delete" {
		r.tables = emptyTables()
	}
	path, checkpoint := o.newPath("model.safetensors"), tables{}
	for _, table := range tableNames {
		checkpoint[table] = o.drawRows(table)
		maps.Copy(r.tables[table], checkpoint[table])
	}
	o.must(writeCheckpoint(path, checkpoint))
	o.run("import", path, "--release", r.name, "--others", others)
	r.noteImport()
	if others == "delete" || r.receipts == unvouched {
		r.receipts = whole
	}
}

type export struct {
	snapshot
	folder string
	// hasOthers says that it has tables of some third model, which are not to be imported.
	hasOthers bool
}

// export writes all models, or one model, or one release.
func (o *operator) export() bool {
	e := export{snapshot: o.snapshot(time.Now())}
	chosen, _ := draw(o.random, o.releases, exists)
	switch o.random.IntN(4) {
	case 0:
		maps.DeleteFunc(e.releases, func(_ string, r *release) bool { return r.model != chosen.model })
		o.write(e, "--model", chosen.model)
	case 1:
		e.releases = map[string]*release{chosen.name: e.releases[chosen.name]}
		o.write(e, "--release", chosen.name)
	default:
		o.write(e)
	}
	return true
}

// write runs an export, whose files must then have just the rows of its snapshot.
func (o *operator) write(e export, flags ...string) {
	e.folder = o.newPath("export")
	o.run(append([]string{"export", e.folder}, flags...)...)
	exported := o.readExport(e.folder)
	for _, r := range o.releases {
		want := emptyTables()
		if then := e.releases[r.name]; then != nil {
			want = then.tables
		}
		for _, table := range tableNames {
			if err := exported[r.fullName(table)].compare(want[table]); err != nil {
				o.Fatalf("wrong in an export: %s: %v", r.fullName(table), err)
			}
			delete(exported, r.fullName(table))
			o.compared += len(want[table])
		}
	}
	e.hasOthers = len(exported) > 0
	o.exports = append(o.exports, e)
}

// goBack imports an export. Each of its releases must then be as it was, unless it is gone, or was loading then and is complete now.
func (o *operator) goBack() bool {
	e, found := draw(o.random, o.exports, func(e export) bool { return slices.ContainsFunc(o.releases, e.differs) })
	if !found {
		return false
	}
	var restorable, partial []*release
	for _, r := range o.releases {
		switch then := e.releases[r.name]; {
		case then == nil || !exists(r):
		case then.stage == loading && isServed(r):
			partial = append(partial, r)
		default:
			restorable = append(restorable, r)
		}
	}
	command := []string{"import", e.folder}
	if e.hasOthers || len(restorable)+len(partial) < len(e.releases) {
		command = importOf(e, slices.Concat(restorable, partial))
	}
	if len(partial) > 0 {
		o.runRefused(partial[0].name+" was still loading", command...)
		command = importOf(e, restorable)
	}
	switch {
	case slices.ContainsFunc(restorable, e.wouldCutBack):
		o.runRefused("it would delete items back to a moment with no receipt", command...)
		o.run(append(command, "--others", "delete")...)
	case slices.ContainsFunc(restorable, e.mayBePartial):
		o.runOrConfirm("--others delete", command...)
	case len(restorable) > 0:
		o.run(command...)
	}
	for _, r := range restorable {
		r.tables = e.releases[r.name].tables.clone()
		r.noteImport()
		r.receipts = r.receiptsAfterImport(e.releases[r.name])
	}
	return true
}

// receiptsAfterImport says what an export of then leaves of r's receipts. With no items it gives them no first receipt, and takes none away.
func (r *release) receiptsAfterImport(then *release) wholeness {
	switch {
	case then.receipts == open || then.receipts == unsure:
		return then.receipts
	case len(then.tables[items]) > 0 || r.receipts == whole || r.dropped.IsZero():
		return whole
	case r.receipts == unvouched:
		return unvouched
	}
	return unsure // a load since the drop may or may not have given a receipt
}

// importOf returns the command that imports only some releases of an export.
func importOf(e export, releases []*release) []string {
	command := []string{"import", e.folder}
	for _, r := range releases {
		for _, table := range tableNames {
			command = append(command, "--table", r.fullName(table))
		}
	}
	return command
}
