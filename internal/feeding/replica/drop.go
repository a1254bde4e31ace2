package replica

import (
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

// CommitDrop is Commit for a version that deletes all of a table's rows.
func (c *Copy) CommitDrop(now time.Duration, version row.Version, id row.Table) {
	c.mu.Lock()
	if !c.closed {
		c.dropTable(id, version)
	}
	c.mu.Unlock()
	c.Commit(now, version, nil)
}

// dropTable passes a drop on by ending the copy's sessions: each new one begins with it.
func (c *Copy) dropTable(id row.Table, version row.Version) {
	table := c.partition.Rows.Table(id)
	if version <= table.Dropped {
		return
	}
	if table.Len() > 0 {
		c.log.Info("dropping a table", "table", id, "rows", table.Len(), "version", version)
	}
	c.endOutbound()
	c.partition.DropTable(table, version)
}
