package replica

import "github.com/larkfeed/freshet/internal/model/row"

// DropTable passes a drop on by ending the copy's sessions: each new one begins with it.
func (c *Copy) DropTable(id row.Table, version row.Version) {
	table := c.Partition.Rows.Table(id)
	if version <= c.Partition.Rows.DroppedAt(table) {
		return
	}
	if table.Len() > 0 {
		c.Log.Info("dropping a table", "table", id, "rows", table.Len(), "version", version)
	}
	c.EndOutbound()
	c.Partition.DropTable(table, version)
}
