package snapshot

import (
	"context"
	"encoding/base64"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/tool/paths"
)

// openTables tells the origin that the import begins, so that nothing takes a part of its rows for the whole.
// It returns the record for giveReceipts, or nil if the import needs none.
func (m *importer) openTables(ctx context.Context, files *contents) (_ *freshetv1.RecordLoadRequest, err error) {
	// The salvage of a cluster's own rows is proved by `freshet reopen`, and may come while the origin can record nothing.
	if m.publisher == nil && !m.isRestore(files) {
		return nil, nil
	}
	record := &freshetv1.RecordLoadRequest{Name: strings.TrimRight(slices.Min(m.Paths), "/"), Writer: m.Name, Replaces: m.deletesOthers(files)}
	if m.publisher != nil {
		record.Epoch = m.publisher.Epoch()
	}
	if !paths.InBucket(record.Name) {
		if record.Name, err = filepath.Abs(record.Name); err != nil {
			return nil, err
		}
	}
	if others := len(m.Paths) - 1; others > 0 {
		record.Name += fmt.Sprintf(" and %d more", others)
	}
	var keys uint64
	rows, exported := files.rowsByTable(), files.exportedDetails()
	for _, table := range files.tables {
		for p := range m.ids.partitions {
			keys += m.ids.total(slice{table, p})
		}
		if rows[table] == 0 && exported[table].GetOutcome() != freshetv1.LoadedTable_OUTCOME_PARTIAL {
			record.WithoutRows = append(record.WithoutRows, table.Name)
		}
		if !table.Retired {
			record.Tables = append(record.Tables, table.Name)
		}
	}
	record.Ids = keys >> 32 // as in the records of earlier versions
	if err := m.findLeavingTables(ctx, files); err != nil {
		return nil, err
	}
	for _, table := range m.leaving {
		if !slices.Contains(record.Tables, table) {
			record.Tables, record.WithoutRows = append(record.Tables, table), append(record.WithoutRows, table)
		}
	}
	// Hosts would go on answering from a table that the beginning names as being without rows.
	beginning := proto.CloneOf(record)
	beginning.WithoutRows = slices.DeleteFunc(beginning.WithoutRows, func(table string) bool { return slices.Contains(m.leaving, table) })
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	err = m.Origin.RecordLoad(ctx, beginning)
	record.Began = beginning.Began
	return record, err
}

// giveReceipts follows the import's last row, and ends its load of the chosen tables. It tells the operator of any that is still open.
// No other code of an import gives a receipt.
func (m *importer) giveReceipts(ctx context.Context, files *contents, record *freshetv1.RecordLoadRequest, isChosen func(table string) bool) error {
	if !slices.ContainsFunc(record.GetTables(), isChosen) {
		return nil
	}
	unfinished, err := m.findUnfinished(ctx, files)
	if err != nil {
		return fmt.Errorf("%w; the import has not been recorded: run the command again", err)
	}
	m.note("these tables stay open, since rows of the salvage were left out", slices.DeleteFunc(slices.Clone(unfinished), func(table string) bool { return !isChosen(table) }))
	record = proto.CloneOf(record)
	record.Tables = slices.DeleteFunc(record.Tables, func(table string) bool { return !isChosen(table) || slices.Contains(unfinished, table) })
	if len(record.Tables) == 0 {
		return nil
	}
	record.Finished, record.Details = true, map[string]*freshetv1.LoadedTable{}
	exported := files.exportedDetails()
	for i, table := range files.tables {
		details := &freshetv1.LoadedTable{Outcome: exported[table].GetOutcome(), Options: exported[table].GetOptions()}
		switch {
		case details.Outcome != freshetv1.LoadedTable_OUTCOME_UNSPECIFIED, files.salvage != nil:
		case m.deletesOthers(files):
			details.Outcome = freshetv1.LoadedTable_OUTCOME_REPLACED
		case m.outcomes[i].Kept == 0:
			details.Outcome = freshetv1.LoadedTable_OUTCOME_ONLY_THESE
		}
		record.Details[table.Name] = details
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := m.Origin.RecordLoad(ctx, record); err != nil {
		return fmt.Errorf("%w; all rows were published: run the command again to record that", err)
	}
	receipts, _ := m.Origin.Receipts(ctx, time.Time{}, record.Tables...) // only for a note
	var notes []string
	tablesOf := map[string][]string{}
	for _, table := range record.Tables {
		note := "these tables may lack rows, since "
		if receipts[table].GetState() == freshetv1.Receipt_STATE_FIRST_LOAD {
			note = "hosts refuse these tables, since "
		}
		if reason := receipts[table].GetReason(); reason != "" {
			notes, tablesOf[note+reason] = append(notes, note+reason), append(tablesOf[note+reason], table)
		}
	}
	for _, note := range slices.Compact(slices.Sorted(slices.Values(notes))) {
		m.note(note, tablesOf[note])
	}
	return nil
}

// findUnfinished lists the tables for which the import's end is no evidence. Only a salvage leaves rows out. Those may still await
// the operator's choice. And no choice makes a table whole that has never been, while the origin lacks some of the salvage's ids.
func (m *importer) findUnfinished(ctx context.Context, files *contents) (unfinished []string, _ error) {
	for i, table := range files.tables {
		o := m.outcomes[i]
		if table.Retired || o.Doubtful+o.Superseded == 0 {
			continue
		}
		isUnfinished := o.Unproven > 0 && !m.KeepUnproven || o.Doubtful > 0 && m.Doubtful == freshetv1.RescueRequest_DOUBTFUL_UNSPECIFIED && !m.KeepDoubtful
		if !isUnfinished {
			var err error
			if isUnfinished, err = m.lacksRowsOfFirstLoad(ctx, table); err != nil {
				return nil, err
			}
		}
		if isUnfinished {
			unfinished = append(unfinished, table.Name)
		}
	}
	return unfinished, nil
}

func (m *importer) lacksRowsOfFirstLoad(ctx context.Context, table client.Table) (bool, error) {
	asking, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	receipts, err := m.Origin.Receipts(asking, time.Time{}, table.Name)
	if err != nil || receipts[table.Name].GetState() != freshetv1.Receipt_STATE_FIRST_LOAD {
		return false, err
	}
	difference, err := m.compareIDs(ctx, table, keepAll)
	return difference.added > 0, err
}

func (m Import) deletesOthers(files *contents) bool {
	return m.Others == Delete || m.Others == Auto && files.whole
}

// exportedDetails returns what an export says of the tables that it fills: their options, and an outcome if they were open.
func (c *contents) exportedDetails() map[client.Table]*freshetv1.LoadedTable {
	outcomes := map[releaseState]freshetv1.LoadedTable_Outcome{
		wasImporting: freshetv1.LoadedTable_OUTCOME_MIXED, wasUnfinished: freshetv1.LoadedTable_OUTCOME_PARTIAL,
	}
	all := map[client.Table]*freshetv1.LoadedTable{}
	for _, s := range c.sources {
		if s.listed == nil {
			continue
		}
		options, _ := base64.StdEncoding.DecodeString(s.listed.Options) // the header's checksum covers it
		for _, table := range c.tablesFilledBy(s) {
			all[table] = &freshetv1.LoadedTable{Outcome: max(all[table].GetOutcome(), outcomes[s.listed.Release]), Options: options}
		}
	}
	return all
}
