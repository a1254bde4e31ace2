package ledger

// A retry must be told which rows its original refused. The rows cannot show that, since they may have been written since.
// So the ledger keeps a record of each publish that may have refused some, for as long as the publish can be retried.
//
// A member that replays a publish over an image that ran ahead cannot make that record, for the same reason. So the records are
// saved after the rows, and a replay never replaces one. If an image has a row that is newer than a publish, the publish had
// ended before the records were saved. Its record is then among them, unless later entries of the log put it beyond retrying.

import (
	"bufio"
	"cmp"
	"io"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

// positionSet has a bit for each of a publish's writes.
type positionSet []byte

func (s positionSet) has(position uint32) bool {
	return int(position/8) < len(s) && s[position/8]&(1<<(position%8)) != 0
}

func (s positionSet) with(position uint32) positionSet {
	s = append(s, make([]byte, max(0, int(position/8)+1-len(s)))...)
	s[position/8] |= 1 << (position % 8)
	return s
}

// refusalRecord says which rows one publish refused. It never changes, and is saved as JSON.
type refusalRecord struct {
	Writer  []byte
	Version row.Version
	Refused positionSet `json:",omitempty"`
	Sum     uint64
	// inDoubt says that it was made from damaged rows.
	inDoubt bool
}

func (r refusalRecord) checksum() uint64 {
	return xxh3.HashSeed(r.Refused, xxh3.HashSeed(r.Writer, uint64(r.Version)))
}

func (r refusalRecord) damaged() bool { return r.inDoubt || r.Sum != r.checksum() }

// refusedRows has each writer's records, by rising version. The lane changes it while an image may be saving it.
type refusedRows struct {
	mu       sync.Mutex
	byWriter map[string][]refusalRecord
}

func newRefusedRows() *refusedRows { return &refusedRows{byWriter: map[string][]refusalRecord{}} }

func findRecord(records []refusalRecord, version row.Version) (place int, found bool) {
	return slices.BinarySearchFunc(records, version, func(r refusalRecord, v row.Version) int { return cmp.Compare(r.Version, v) })
}

// dropBefore stops at a damaged record, which may be newer than it seems.
func dropBefore(records []refusalRecord, version row.Version) []refusalRecord {
	for len(records) > 0 && records[0].Version < version && !records[0].damaged() {
		records = records[1:]
	}
	return records
}

// add records a writer's newest publish, unless an image has brought its record.
func (rs *refusedRows) add(by *writer, version row.Version, refused positionSet, isSure bool) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	records := dropBefore(rs.byWriter[string(by.Name)], by.Recent[0].Version)
	if place, found := findRecord(records, version); !found {
		added := refusalRecord{Writer: by.Name, Version: version, Refused: refused, inDoubt: !isSure}
		added.Sum = added.checksum()
		records = slices.Insert(records, place, added)
	}
	rs.byWriter[string(by.Name)] = records
}

// of returns the rows that a remembered publish refused. One with no record refused none.
func (rs *refusedRows) of(by *writer, version row.Version) (refused positionSet, isIntact bool) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	records := rs.byWriter[string(by.Name)]
	if place, found := findRecord(records, version); found {
		refused = records[place].Refused
	}
	return refused, !slices.ContainsFunc(records, refusalRecord.damaged)
}

// forgetUnneeded drops the records of the publishes up to a version that can no longer be retried.
func (rs *refusedRows) forgetUnneeded(ws *writers, applied row.Version) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for name, records := range rs.byWriter {
		oldestNeeded := applied + 1
		if w := ws.byName[name]; w != nil && len(w.Recent) > 0 {
			oldestNeeded = w.Recent[0].Version
		}
		if rs.byWriter[name] = dropBefore(records, oldestNeeded); len(rs.byWriter[name]) == 0 {
			delete(rs.byWriter, name)
		}
	}
}

// save writes an image's last section, which is left out if there are no records.
func (rs *refusedRows) save(w io.Writer) error {
	var all []refusalRecord
	rs.mu.Lock()
	for _, records := range rs.byWriter {
		all = append(all, records...)
	}
	rs.mu.Unlock()
	if len(all) == 0 {
		return nil
	}
	slices.SortFunc(all, func(a, b refusalRecord) int { return cmp.Compare(a.Version, b.Version) })
	err := writeSection(w, func(w io.Writer) error { return writeCompressed(w, all) })
	if slices.ContainsFunc(all, refusalRecord.damaged) {
		return group.ErrMemory
	}
	return err
}

// load reads that section, if the image has not ended.
func (rs *refusedRows) load(r *bufio.Reader) error {
	if _, err := r.Peek(1); err == io.EOF {
		return nil
	} else if err != nil {
		return err
	}
	var all []refusalRecord
	if err := readCompressed(&sectionReader{r: r}, &all); err != nil {
		return err
	}
	for _, record := range all {
		rs.byWriter[string(record.Writer)] = append(rs.byWriter[string(record.Writer)], record)
	}
	return nil
}
