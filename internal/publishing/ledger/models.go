package ledger

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// A ledger has one copy for each model and each of its group's partitions. They lie model after model, in the order in
// which the log added those, so every member has the same order. An entry names only a table. Its model follows from the
// group's own catalog, which has each table before any of its rows; see catalog.go.

// partitionCount returns how many partitions the group has.
func (l *Ledger) partitionCount() int {
	return (l.shape.Partitions - l.group + l.shape.Groups - 1) / l.shape.Groups
}

// copyID names the copy at a place in copies.
func (l *Ledger) copyID(i int) partition.CopyID {
	count := l.partitionCount()
	return l.models[i/count].Copy(partition.ID(l.group + i%count*l.shape.Groups))
}

// copyOf returns the place of a copy in copies, and whether the ledger has it.
func (l *Ledger) copyOf(id partition.CopyID) (int, bool) {
	model := slices.Index(l.models, id.Model)
	i, ok := l.copyFrom(model*l.partitionCount(), id.Partition)
	return i, ok && model >= 0 && int(id.Partition) < l.shape.Partitions
}

// copyOfRow is copyOf for the copy that has a row.
func (l *Ledger) copyOfRow(table row.Table, key row.Key) (int, bool) {
	return l.copyFrom(l.firstCopyOf(table), partition.Of(key, l.shape.Partitions))
}

// firstCopyOf returns where the copies of a table's model begin.
func (l *Ledger) firstCopyOf(table row.Table) int { return l.firstCopies[table] }

// copyFrom is copyOf for the model whose copies begin at first. It runs for each row that is committed.
func (l *Ledger) copyFrom(first int, p partition.ID) (int, bool) {
	i := first + int(p)/l.shape.Groups
	return i, p.Group(l.shape.Groups) == l.group && i < len(l.copies)
}

// In an entry of notes a copy's address is its partition, with the place of its model in the bits from notedModelShift up.
const notedModelShift = 16

func (l *Ledger) notedAddress(i int) partition.ID {
	return partition.ID(i/l.partitionCount())<<notedModelShift | l.copyID(i).Partition
}

func (l *Ledger) notedCopy(address partition.ID) (int, bool) {
	model := int(address >> notedModelShift)
	if model >= len(l.models) {
		return 0, false
	}
	return l.copyOf(l.models[model].Copy(address % (1 << notedModelShift)))
}

// holdModel adds a model's copies, which are empty, and returns them.
func (l *Ledger) holdModel(now time.Duration, model partition.Model) []*exporter.Copy {
	l.swapping.Lock()
	defer l.swapping.Unlock()
	l.models = append(l.models, model)
	first := len(l.copies)
	for i := range l.partitionCount() {
		l.copies = append(l.copies, l.node.Hold(now, l.copyID(first+i)))
	}
	l.writes = make([][]exporter.Write, len(l.copies))
	return l.copies[first:]
}

// followModels adds the models that are new in a catalog, and notes which model each of its tables belongs to.
func (l *Ledger) followModels(now time.Duration, recorded *catalog.Catalog) {
	for _, model := range recorded.ModelNames() {
		if !slices.Contains(l.models, model) {
			l.catchUpDigest() // so that all members have either ended the comparison, or go on into the new copies
			for _, held := range l.holdModel(now, model) {
				l.bringUpToDate(now, held)
			}
		}
	}
	l.swapping.Lock()
	defer l.swapping.Unlock()
	for _, name := range recorded.Names() {
		if model := slices.Index(l.models, recorded.ModelOfTable(name)); model > 0 {
			l.firstCopies[recorded.Tables[name]] = model * l.partitionCount()
		}
	}
}

// bringUpToDate makes a new copy what it would be if it had been there from the start, and no row had come to it.
func (l *Ledger) bringUpToDate(now time.Duration, held *exporter.Copy) {
	held.SetHistory(l.history, l.nextTerm != 0)
	held.CommitOverride(l.history.Restamped)
	held.Commit(now, l.version, nil)
	held.SetWitnesses(now, l.doubts, l.halted)
	held.SetUnverified(l.Unverified())
	held.SetLeading(l.leading)
}

// followUncommitted is followModels for an entry that may never have been committed. The node does not learn its catalog.
func (l *Ledger) followUncommitted(now time.Duration, entry []byte) {
	for _, proposed := range CatalogsIn([][]byte{entry}) {
		l.followModels(now, proposed)
	}
}
