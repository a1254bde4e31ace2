package salvage

// An origin node's folder has, for each of its groups, a checkpoint and a log. Of the members of one group, the one
// that an election would choose is turned into a temporary folder like a relay's, as if it had been quarantined.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
	"github.com/larkfeed/freshet/internal/publishing/wal"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

func isOrigins(folder disk.FS) (bool, error) {
	names, err := folder.List()
	return slices.ContainsFunc(names, func(name string) bool {
		return slices.ContainsFunc(group.FilePrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
	}), err
}

// unpacked is a temporary folder that goes by the name of the one that it was made from.
type unpacked struct {
	disk.FS
	name string
}

func (u unpacked) String() string { return u.name }

// addOrigins takes each group that some origin nodes' folders have. It holds one group in memory at a time.
func (f *Folders) addOrigins(folders []disk.FS) error {
	members := make([][]*group.Stopped, f.cluster.Groups)
	for _, folder := range folders {
		log, err := wal.ReadStopped(folder)
		if err != nil {
			return fmt.Errorf("%s: %w", folder, err)
		}
		defer log.Close()
		if log.Damage != nil {
			f.log.Warn("passing over the rest of a log", "folder", folder, "error", log.Damage)
		}
		for number := range members {
			switch member, err := group.FindStopped(folder, log, number, ledger.IsAfterRestart); {
			case err == nil:
				members[number] = append(members[number], member)
			case errors.Is(err, disk.ErrDamaged):
				f.log.Warn("passing over a damaged member", "folder", folder, "group", number, "error", err)
			case !errors.Is(err, fs.ErrNotExist):
				return fmt.Errorf("%s: %w", folder, err)
			}
		}
	}
	for number, all := range members {
		if err := f.addGroup(number, all); err != nil {
			return err
		}
	}
	return nil
}

func (f *Folders) addGroup(number int, members []*group.Stopped) error {
	if len(members) == 1 {
		f.log.Warn("only one member of a group was given, which may lack its last publishes: give every origin node's folder that is left", "group", number)
	}
	slices.SortStableFunc(members, func(a, b *group.Stopped) int { return b.Compare(a) })
	for i, best := range members {
		for _, other := range members[i+1:] {
			if !best.Covers(other) {
				return fmt.Errorf("%s may have publishes of group %d that %s lacks, as after a restore or an override: "+
					"salvage the two into different folders, and import both", other.Folder, number, best.Folder)
			}
		}
		folder, err := f.unpack(number, best)
		if errors.Is(err, disk.ErrDamaged) {
			f.log.Warn("passing over a damaged member", "folder", best.Folder, "group", number, "error", err)
			continue
		}
		var copies []partition.CopyID
		if err == nil {
			copies, err = checkpoint.CopiesIn(folder)
		}
		for i := 0; err == nil && i < len(copies); i++ {
			err = f.consider(folder, copies[i])
		}
		if err != nil {
			return fmt.Errorf("%s: %w", best.Folder, err)
		}
		break
	}
	return nil
}

func (f *Folders) unpack(number int, member *group.Stopped) (_ disk.FS, err error) {
	node := f.newNode()
	defer node.Close()
	rows := ledger.New(node, f.cluster.Shape(), number)
	state, err := member.Load(0, rows)
	if err != nil {
		return nil, err
	}
	f.noteCatalog(rows.Catalog())
	for _, logged := range ledger.CatalogsIn(state.Entries) {
		f.noteCatalog(logged)
	}
	if f.scratch == "" {
		f.scratch, err = os.MkdirTemp("", "freshet-salvage-")
	}
	var folder disk.FS
	if err == nil {
		folder, err = disk.OS(filepath.Join(f.scratch, fmt.Sprint(number)))
	}
	if err == nil {
		err = rows.QuarantineIn(0, state, folder, f.owner(), f.id)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: salvaging origin nodes takes room for one more copy of their rows: set TMPDIR to a folder that has it", err)
	}
	return unpacked{folder, member.Folder.String()}, nil
}
