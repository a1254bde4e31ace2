package regional

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"strings"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// saveKnownEvery is how far a folder's memory of marks may be behind the copies'; see replica/doubts.go.
const saveKnownEvery = time.Second

// keepKnownSaved does not wait for checkpoints, which can take minutes.
func (n *Node) keepKnownSaved(ctx context.Context) {
	var failing bool
	for range clock.Ticks(ctx, saveKnownEvery) {
		err := n.saveKnown()
		if err != nil && !failing {
			n.log.Warn("cannot note in the data folder how far the node has got", "error", err)
		}
		failing = err != nil
	}
}

// saveKnown writes the seals last, so that they are no older than the marks.
// A node that has no peer and has learned nothing writes no marks, since its folder may be another cluster's.
func (n *Node) saveKnown() (err error) {
	if known := n.Replica.Known(); len(n.Replica.Peers()) > 0 || !maps.Equal(known, n.recalled) {
		err = n.Cache.SaveKnown(known)
	}
	return errors.Join(err, n.seals.save(), n.saveAddresses())
}

// saveLostRows writes the rows that the origin may have lost; see replica/lostrows.go. It must not run beside another save.
func (n *Node) saveLostRows() {
	open := func(name string) (disk.FS, error) { return disk.OS(filepath.Join(n.options.Folder.String(), name)) }
	var failure error
	for held := range n.Replica.Copies {
		if n.options.Saving == SaveAtStop {
			held.KeepIfWanted(func() bool { return n.Cache.Keep(held.ID) })
		}
		err := held.QuarantineIfWanted(func(state, outgrown string) error {
			return n.Cache.Quarantine(held.ID, state, outgrown, n.Replica.Overrides(), pacedCopy{n.Replica.Copy(held.ID), n.options.Pacer}, open)
		})
		if err != nil {
			failure = fmt.Errorf("cannot set aside rows that the origin has lost, and follows no override until it can: "+
				"free the disk, or restart it on an empty folder if those rows may go (%w)", err)
		}
	}
	var notice error
	if folders := n.Cache.QuarantineFolders(); len(folders) > 0 {
		notice = fmt.Errorf("keeps rows that the origin lost in %s of its data folder: rename each set-aside-N, as to set-aside-N-old, and run `freshet salvage` on it. "+
			"Delete it once its rows are back: see docs/recovery.md",
			strings.Join(folders, ", "))
	}
	n.lostRowsTrouble.Store(new(errors.Join(failure, n.noticeOfUnreadable(), notice)))
}

// noticeOfUnreadable is needed because those files' rows are in no folder set-aside-N, and a salvage does not miss them.
// Status abridges a node's trouble, so this is short enough to leave room for the names of those folders.
func (n *Node) noticeOfUnreadable() error {
	files := n.Cache.UnreadableFiles()
	if len(files) == 0 {
		return nil
	}
	return fmt.Errorf("has %d files unreadable-* in its data folder: delete them, but if the origin lost publishes, first salvage them as docs/recovery.md says", len(files))
}

func (n *Node) troubleWithLostRows() error {
	if trouble := n.lostRowsTrouble.Load(); trouble != nil {
		return *trouble
	}
	return nil
}
