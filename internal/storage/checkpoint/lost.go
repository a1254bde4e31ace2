package checkpoint

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// This is what a relay's or host's folder keeps in case the origin loses publishes:
//
//   - the file "known", with the newest mark of each partition, by which a restarted copy refuses to go backward;
//   - on a relay the file "seals", with which it can prove to the origin how far that had got;
//   - on a relay the file "addresses", by which it tells that the folder was copied to a restore drill;
//   - folders "set-aside-N", with the rows that an override has replaced. Each is a data folder of its
//     own, which `freshet salvage` reads like any other. Only the operator deletes one,
//     after renaming it: what is quarantined from then on goes to a new folder. Each has the rows of one loss; see losses.go.

const (
	knownFile        = "known"
	sealsFile        = "seals"
	addressesFile    = "addresses"
	quarantinePrefix = "set-aside-"
	// maxQuarantined limits those folders. A sender's word that there was an override is enough to make one, and it may lie.
	maxQuarantined = 8
)

func (c *Cache) labelOf(file string) string {
	return label(c.self, c.ClusterID(), partition.BaseModel.Copy(0)) + ": " + file
}

// Marks is what SaveKnown and SaveSeals last wrote. Each is nil if its file is absent or damaged.
type Marks struct {
	Known map[partition.CopyID]history.Claim
	Seals map[int]history.Seals
}

// LoadMarks fails if the system will not read one of those files. That may be whole, and the only proof that the origin
// has lost publishes. So until a call has succeeded, the node must neither serve, nor report to peers, nor save.
func (c *Cache) LoadMarks() (Marks, error) {
	err := errors.Join(loadMap(c, knownFile, &c.known), loadMap(c, sealsFile, &c.seals))
	return Marks{c.known, c.seals}, err
}

// SaveKnown durably writes the partitions' newest marks, if they have changed. It may run beside a save, but not beside itself.
func (c *Cache) SaveKnown(known map[partition.CopyID]history.Claim) error {
	return saveMap(c, knownFile, &c.known, known)
}

// SaveSeals is SaveKnown for each group's seals. If it succeeds, the folder has those seals or none at all.
//
// Older ones would pass for all that the relay has had, and could bear a backup out. A folder with none
// is taken for emptied, and shows nothing. So a full disk, on which a file can still be removed, stops no rows.
func (c *Cache) SaveSeals(seals map[int]history.Seals) error {
	err := saveMap(c, sealsFile, &c.seals, seals)
	if err == nil {
		return nil
	}
	c.seals = nil
	if removal := c.folder.Remove(sealsFile); removal != nil && !errors.Is(removal, fs.ErrNotExist) {
		return err
	}
	return c.folder.SyncFolder()
}

// LoadAddresses returns what SaveAddresses last wrote, or nil.
func (c *Cache) LoadAddresses() map[string]bool {
	if err := loadMap(c, addressesFile, &c.addresses); err != nil {
		c.log.Warn("cannot read a file; it will be made anew", "file", addressesFile, "error", err)
	}
	return c.addresses
}

// SaveAddresses is SaveKnown for the addresses in the node's configuration.
func (c *Cache) SaveAddresses(addresses []string) error {
	set := map[string]bool{}
	for _, address := range addresses {
		set[address] = true
	}
	return saveMap(c, addressesFile, &c.addresses, set)
}

func loadMap[K, V comparable](c *Cache, file string, saved *map[K]V) error {
	var loaded map[K]V
	err := Read(c.folder, file, c.labelOf(file), func(r io.Reader) error {
		text, err := io.ReadAll(r)
		return errors.Join(err, json.Unmarshal(text, &loaded))
	})
	*saved = nil
	switch {
	case err == nil:
		*saved = loaded
	case Unreadable(err):
		return err
	case !errors.Is(err, fs.ErrNotExist):
		c.log.Warn("cannot read a file; it will be made anew", "file", file, "error", err)
	}
	return nil
}

func saveMap[K, V comparable](c *Cache, file string, saved *map[K]V, newest map[K]V) error {
	if maps.Equal(newest, *saved) {
		return nil
	}
	label := c.labelOf(file) // before signing, so that no file has an id that the folder lacks
	err := c.sign()
	if err == nil {
		err = Write(c.folder, file, label, func(w io.Writer) error { return json.NewEncoder(w).Encode(newest) })
	}
	if err == nil {
		*saved = newest
	}
	return err
}

// Keep saves a partition of a node that writes no rows as it runs, unless its file is up to date. It is a save.
// It reports whether the file is up to date then.
func (c *Cache) Keep(copyID partition.CopyID) (saved bool) {
	for _, f := range c.held() {
		if f.copyID != copyID {
			continue
		}
		// After a save that failed, RemoveOutdated has the copy count its changes as saved.
		changed, _ := f.copy.Unsaved()
		saved = changed == 0 && !f.removed && f.failure == nil || c.save(f)
		f.removed, f.kept = f.removed && !saved, true
	}
	return saved
}

// Quarantine writes a partition into the first folder "set-aside-N" that has the state outgrown, or is of the same loss and has no file of it,
// unless one has this state of it already. overrides are those that the node has followed. open returns a folder inside the cache's own. It is a save.
func (c *Cache) Quarantine(copyID partition.CopyID, state, outgrown string, overrides []row.Version, copy Copy, open func(name string) (disk.FS, error)) error {
	// The note is written last. Its name says that the partition's file is whole, and of which state.
	notePrefix := statePrefix + copyInName(copyID) + "-"
	for number := 1; number <= maxQuarantined; number++ {
		folder, err := open(fmt.Sprint(quarantinePrefix, number))
		if err != nil {
			return err
		}
		names, err := folder.List()
		if err != nil {
			return err
		}
		kept := lossIn(names, overrides)
		replaces := outgrown != "" && slices.Contains(names, notePrefix+outgrown)
		switch {
		case slices.Contains(names, notePrefix+state):
			return nil
		case !replaces && (slices.Contains(names, fileName(copyID)) || !kept.includes(notePrefix+state, c.self.Groups)):
			if err := kept.noteEnd(folder); err != nil {
				return err
			}
			continue
		}
		id := c.ClusterID()
		if err := errors.Join(disk.Sign(folder, c.self), disk.WriteClusterID(folder, id), c.copyCatalog(folder)); err != nil {
			return err
		}
		err = Write(folder, fileName(copyID), label(c.self, id, copyID), func(w io.Writer) error {
			_, err := copy.Save(w)
			return err
		})
		if err != nil {
			return err
		}
		c.log.Warn("set aside rows that the origin lacks; `freshet salvage` can read them", "partition", copyID.Partition, "folder", folder.String())
		err = disk.WriteNote(folder, notePrefix+state, "The name of this file says which state of a partition was set aside here.")
		if err == nil && replaces {
			_ = folder.Remove(notePrefix + outgrown) // if it stays, no harm is done: the file has those rows, or later ones
		}
		return err
	}
	return fmt.Errorf("partition %v fits in none of the %d folders %s*: salvage what you need of them, and delete them", copyID, maxQuarantined, quarantinePrefix)
}

// copyCatalog lets a folder be salvaged on another machine, since only a catalog has the names of a release's tables.
// The rows matter more, so one that cannot be read is left out, and the salvage then asks for the names.
func (c *Cache) copyCatalog(into disk.FS) error {
	file, err := c.folder.Open(CatalogFile)
	if err != nil {
		return nil
	}
	defer file.Close()
	contents, err := io.ReadAll(file)
	if err != nil {
		return nil
	}
	return disk.Replace(into, CatalogFile, func(w io.Writer) error {
		_, err := w.Write(contents)
		return err
	})
}

// QuarantineFolders names the folders in which rows are quarantined.
func (c *Cache) QuarantineFolders() []string {
	names, _ := c.folder.List() // Trouble reports a disk that fails
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, quarantinePrefix) })
}
