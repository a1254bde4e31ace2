package salvage

import (
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

func (f *Folders) owner() disk.Identity {
	return disk.Identity{Cluster: f.cluster.Cluster, Partitions: f.cluster.Partitions, Groups: f.cluster.Groups}
}

func (f *Folders) newNode() *exporter.Node {
	return exporter.New(exporter.Options{Options: replica.Options{
		Self: replica.Identity{Role: replica.Origin}, Partitions: f.cluster.Partitions, Target: time.Minute, Log: slog.New(slog.DiscardHandler),
	}})
}

// load returns a node that holds a folder's copy of one partition. The caller closes it.
// The error is fs.ErrNotExist if the folder has no such copy.
func (f *Folders) load(folder disk.FS, copyID partition.CopyID) (*exporter.Node, error) {
	node := f.newNode()
	held := node.Hold(0, copyID)
	if err := checkpoint.ReadPartition(folder, f.owner(), f.id, copyID, func(r io.Reader) error { return held.Load(0, r) }); err != nil {
		node.Close()
		return nil, err
	}
	// A relay that was killed has its latest rows in its log. If a part of that is bad, what came before is still good.
	// But one that the system will not read may be whole.
	if err := checkpoint.ReplayPartition(folder, copyID, held.Replay); checkpoint.Unreadable(err) {
		node.Close()
		return nil, fmt.Errorf("%w: mend that and salvage again, or give a copy of the folder without that log, which will lack its rows", err)
	} else if err != nil {
		f.log.Warn("passing over the rest of a log", "folder", folder, "error", err)
	}
	return node, nil
}

// reload is load for a copy that has been described. The snapshot vouches for that description, so the copy may have no less now.
func (f *Folders) reload(described held, p partition.CopyID) (*exporter.Node, error) {
	node, err := f.load(described.folder, p)
	if err != nil {
		return nil, err
	}
	rows := node.Copy(p).Partition.Rows
	if rows.Frontier < described.frontier || rows.Ceiling() < described.position.Highest {
		node.Close()
		return nil, fmt.Errorf("partition %v of %s has fewer changes than when it was first read: copy the folder to a sound disk, and salvage the copy", p, described.folder)
	}
	return node, nil
}
