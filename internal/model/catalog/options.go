package catalog

import (
	"cmp"
	"encoding/base64"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A receipt's options describe the table's rows, so they go back with those in a rollback, and go with them into an export.

// mostFormerOptions bounds how many changes of its options a receipt remembers one by one. One more word stands for all earlier ones.
const mostFormerOptions = 4

// formerOptions has a word "UNTIL:OPTIONS" for each change, oldest first, with the time in Unix microseconds.
// It is a string so that receipts stay comparable.
type formerOptions string

// notingOptions remembers the options that a receipt had until a point, if it has others now.
// If rankers would score the rows from before that point wrongly by the new options, the table must not be served without it.
func (r Receipt) notingOptions(former string, until Point) Receipt {
	if r.Options == former || len(until.Versions) == 0 {
		return r
	}
	changes := append(strings.Fields(string(r.Former)), strconv.FormatInt(until.Versions[0].Time().UnixMicro(), 10)+":"+former)
	if last := (Receipt{Options: lastOptions(changes)}); OtherScoring(last.DecodedOptions(), r.DecodedOptions()) != "" {
		r.Needed = until.ID
	}
	if len(changes) > mostFormerOptions+1 {
		_, oldest, _ := strings.Cut(changes[0], ":")
		until, next, _ := strings.Cut(changes[1], ":")
		changes = changes[1:]
		changes[0] = until + ":" + standingFor(oldest, next)
	}
	r.Former = formerOptions(strings.Join(changes, " "))
	return r
}

// standingFor returns options by which the rows of two times may both be judged.
func standingFor(earlier, later string) string {
	if earlier == "" || later == "" || earlier == later {
		return cmp.Or(later, earlier)
	}
	ours, theirs := Receipt{Options: earlier}.DecodedOptions(), Receipt{Options: later}.DecodedOptions()
	if unpackOptions(ours) != nil && unpackOptions(theirs) != nil && OtherScoring(ours, theirs)+OtherScoring(theirs, ours) == "" {
		return later
	}
	return base64.StdEncoding.EncodeToString(forgottenOptions)
}

// lastOptions passes over the times with none, as after the import of a checkpoint.
func lastOptions(changes []string) string {
	for _, change := range slices.Backward(changes) {
		if _, options, _ := strings.Cut(change, ":"); options != "" {
			return options
		}
	}
	return ""
}

// WithOptionsAt returns the receipt with the options that it had at a moment.
func (r Receipt) WithOptionsAt(moment time.Time) Receipt {
	r.Options = r.optionsAt(moment)
	return r
}

func (r Receipt) optionsAt(moment time.Time) string {
	for change := range strings.FieldsSeq(string(r.Former)) {
		until, options, _ := strings.Cut(change, ":")
		if micros, _ := strconv.ParseInt(until, 10, 64); moment.UnixMicro() < micros {
			return options
		}
	}
	return r.Options
}

// RestoreOptions gives some tables, by their full names, the options of a rollback's restore point. The point is the rollback's end.
func (e Edit) RestoreOptions(tables []string, to time.Time, point Point) {
	for _, name := range tables {
		table := e.draft.Tables[name]
		if receipt, recorded := e.draft.Receipts.Tables[table]; recorded {
			e.draft.Receipts.put(table, receipt.WithOptionsAt(to).notingOptions(receipt.Options, point))
		}
	}
}
