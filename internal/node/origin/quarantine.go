package origin

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// The rows of a member that was given up are kept in a folder inside the node's own. It has the format of
// a relay's, so that `freshet salvage` can read it. Its name is a prefix, the group, and the time.
const (
	leftOutPrefix  = "aside-group-"
	outvotedPrefix = "outvoted-group-"
	// guessedPrefix is for the rows of a group.Orphan.
	guessedPrefix = "guessed-group-"
)

func prefixOf(kind string, group int) string { return fmt.Sprintf("%s%d-", kind, group) }

func isQuarantine(name string) bool {
	return strings.HasPrefix(name, leftOutPrefix) || strings.HasPrefix(name, outvotedPrefix) || strings.HasPrefix(name, guessedPrefix)
}

// quarantines is the folders in which a node keeps quarantined rows.
type quarantines struct {
	// path and folder are the node's data folder.
	path   string
	folder disk.FS
	owner  disk.Identity
}

// list returns the names of the finished folders that begin with a prefix.
func (a *quarantines) list(prefix string) (found []string) {
	names, _ := a.folder.List() // a folder that cannot be read stops the node at its next write
	for _, name := range names {
		if strings.HasPrefix(name, prefix) && !strings.HasSuffix(name, disk.Unfinished) {
			found = append(found, name)
		}
	}
	return found
}

// remove first renames a folder, so that a crash cannot leave a part that passes for the whole.
func (a *quarantines) remove(name string) error {
	if err := errors.Join(a.folder.Rename(name, name+disk.Unfinished), a.folder.SyncFolder()); err != nil {
		return err
	}
	return os.RemoveAll(filepath.Join(a.path, name+disk.Unfinished))
}

// removeUnfinished frees the space of what a crash cut short. A member that was being quarantined still has its own files.
func (a *quarantines) removeUnfinished() error {
	names, err := a.folder.List()
	for _, name := range names {
		if strings.HasSuffix(name, disk.Unfinished) && isQuarantine(name) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(a.path, name)))
		}
	}
	return err
}

// quarantine is group.Options.Quarantine.
func (o *origin) quarantine(now time.Duration, state group.QuarantinedState) error {
	prefix := prefixOf(leftOutPrefix, state.Group)
	var replaced []string
	if state.Orphan != nil {
		prefix = prefixOf(guessedPrefix, state.Group)
	} else if state.Outvoted {
		// A machine that keeps going wrong must not fill its disk.
		prefix = prefixOf(outvotedPrefix, state.Group)
		replaced = o.quarantines.list(prefix)
	}
	name := prefix + time.Now().UTC().Format("20060102T150405.000")
	unfinished := filepath.Join(o.quarantines.path, name+disk.Unfinished)
	if err := o.writeQuarantine(now, state, unfinished); err != nil {
		return errors.Join(err, os.RemoveAll(unfinished))
	}
	if err := errors.Join(o.quarantines.folder.Rename(name+disk.Unfinished, name), o.quarantines.folder.SyncFolder()); err != nil {
		return err
	}
	o.log.Warn("set rows aside", "group", state.Group, "folder", name)
	var err error
	for _, earlier := range replaced {
		err = errors.Join(err, o.quarantines.remove(earlier))
	}
	return err
}

func (o *origin) writeQuarantine(now time.Duration, state group.QuarantinedState, path string) error {
	folder, err := disk.OS(path)
	if err != nil {
		return err
	}
	folder = o.room.reserve.Cover(folder)
	if err := disk.Sign(folder, o.quarantines.owner); err != nil {
		return err
	}
	id := o.cluster.ID()
	if err := disk.WriteClusterID(folder, id); err != nil {
		return err
	}
	if known := o.replica.SignedCatalog(); known != nil { // a salvage needs it for the names of a release's tables
		err := checkpoint.Write(folder, checkpoint.CatalogFile, checkpoint.CatalogLabel(o.watcher.Current().Fingerprint(), id), func(w io.Writer) error {
			encoded, err := proto.Marshal(known)
			if err == nil {
				_, err = w.Write(encoded)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return o.ledgers[state.Group].QuarantineIn(now, state, folder, o.quarantines.owner, id)
}

// exist reports whether describe has anything to say of any group.
func (a *quarantines) exist() bool {
	return slices.ContainsFunc(a.list(""), isQuarantine)
}

// describe says, for status, where a group's folders are and what to do about each.
func (a *quarantines) describe(group int) (folders []string) {
	const advice = "To load them, give such folders to `freshet salvage --partial`, and the result to `freshet import` and `freshet redelete`. " +
		"Delete the folder once you want nothing more from it"
	for _, name := range a.list(prefixOf(leftOutPrefix, group)) {
		folders = append(folders, fmt.Sprintf("has set aside rows that the group may lack, in %s. %s", filepath.Join(a.path, name), advice))
	}
	for _, name := range a.list(prefixOf(guessedPrefix, group)) {
		folders = append(folders, fmt.Sprintf("has set aside rows that the group may lack, in %s. "+
			"They are from a log without its checkpoint, and may include publishes that were refused. %s", filepath.Join(a.path, name), advice))
	}
	for _, name := range a.list(prefixOf(outvotedPrefix, group)) {
		folders = append(folders, fmt.Sprintf("has kept the rows that were outvoted, in %s: "+
			"delete that folder, unless you doubt the other two members: `freshet salvage` reads it", filepath.Join(a.path, name)))
	}
	return folders
}
