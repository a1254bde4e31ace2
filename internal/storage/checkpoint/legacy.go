package checkpoint

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// A file that was saved before its cluster had an id could be of any cluster of that name, and a session
// would not find out: it trusts all that lies below the copy's frontier. So a node never loads such a file.
// It is filled by its peers instead, and renames the file before it saves another, since that may be some cluster's last copy.

// savedWithoutID reports whether a partition has such a file.
func (c *Cache) savedWithoutID(copyID partition.CopyID) bool {
	if id := c.ClusterID(); id != clusterid.Legacy && !id.Upgraded() {
		return false
	}
	if Read(c.folder, fileName(copyID), label(c.self, clusterid.Legacy, copyID), readFirstByte) != nil {
		return false
	}
	c.log.Warn("not loading a file that does not say which cluster it is of; its rows will be fetched again", "file", fileName(copyID))
	return true
}

// quarantineIfWithoutID keeps only the first such file. A later one was saved by this node, from rows that it had fetched again.
func (c *Cache) quarantineIfWithoutID(f *file) error {
	if !f.withoutID {
		return nil
	}
	names, err := c.folder.List()
	if err != nil {
		return err
	}
	if !slices.Contains(names, unknownPrefix+f.name) {
		c.log.Warn("set a file aside; delete it once this node is ready", "file", unknownPrefix+f.name)
		for _, name := range []string{logName(f.name), f.name} {
			if err := c.folder.Rename(name, unknownPrefix+name); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	f.withoutID = false
	return nil
}
