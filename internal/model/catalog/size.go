package catalog

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"
)

// A catalog must never outgrow what carries it, nor leave a rollback or a trainer without room to begin. So the limits are on the number
// of its parts, and not on their present size: MaxTables with the longest names and options fit, beside the most loads and points.

const (
	// MaxBytes is the size of the largest encoded catalog. A feed carries so much in parts, a log entry in one piece, and a gRPC message twice.
	MaxBytes = 44 << 20
	// MaxOptions is how many bytes of options a receipt may have.
	MaxOptions = 256
	// mostLoadBytes is for the unfinished imports. Other loads need no limit, since each kind lists a table only once or twice.
	mostLoadBytes = 4 << 20
)

func (c *Catalog) checkSize() error {
	if size := len(c.Encode()); size > MaxBytes {
		return fmt.Errorf("the record of tables and releases would take %s, and may take %s: retire a release", humanize.IBytes(uint64(size)), humanize.IBytes(MaxBytes))
	}
	return nil
}

// CheckRoomFor refuses a further import while too many are unfinished. Those may always be run again.
func (c *Catalog) CheckRoomFor(load Load) error {
	if load.Kind != Import || slices.ContainsFunc(c.Receipts.Loads, load.isRunOf) {
		return nil
	}
	if encoded, _ := json.Marshal(c.Receipts.Loads); len(encoded) > mostLoadBytes { // strings and integers cannot fail
		return fmt.Errorf("%d loads are unfinished, and there is no room to record more: run them again, or give them up with `freshet release complete RELEASE --force`", len(c.Receipts.Loads))
	}
	return nil
}
