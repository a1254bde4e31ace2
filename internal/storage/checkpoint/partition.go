package checkpoint

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

const (
	filePrefix = "partition-"
	// unknownPrefix is put before the names of files whose cluster is not known.
	unknownPrefix = "unknown-"
)

func fileName(copyID partition.CopyID) string { return filePrefix + copyInName(copyID) }

// copyInName is how a file's name spells a copy: "0007" in the base model, or "0007-model-ads".
func copyInName(copyID partition.CopyID) string {
	if copyID.Model == partition.BaseModel {
		return fmt.Sprintf("%04d", copyID.Partition)
	}
	return fmt.Sprintf("%04d-model-%s", copyID.Partition, copyID.Model)
}

// CopiesIn lists the copies of which a folder has a file, in order.
func CopiesIn(folder disk.FS) (copies []partition.CopyID, err error) {
	names, err := folder.List()
	for _, name := range names {
		var id partition.CopyID
		text := strings.Replace(strings.TrimPrefix(name, filePrefix), "-model-", " of model ", 1)
		if id.UnmarshalText([]byte(text)) == nil && fileName(id) == name {
			copies = append(copies, id)
		}
	}
	slices.SortFunc(copies, partition.CopyID.Compare)
	return copies, err
}

// label binds a file to its cluster, so that one copied in from another cluster's folder fails its checksums.
func label(owner disk.Identity, id clusterid.ID, copyID partition.CopyID) string {
	text := fmt.Sprintf("%s: partition %v of %d in %d groups", owner.Cluster, copyID, owner.Partitions, owner.Groups)
	if id == clusterid.Legacy {
		return text
	}
	return text + ", cluster " + string(id)
}

// WritePartition writes what ReadPartition reads.
func WritePartition(folder disk.FS, owner disk.Identity, id clusterid.ID, copyID partition.CopyID, save func(io.Writer) error) error {
	return Write(folder, fileName(copyID), label(owner, id, copyID), save)
}

// ReadPartition is Read for the file of one partition in a relay's or host's folder.
func ReadPartition(folder disk.FS, owner disk.Identity, id clusterid.ID, copyID partition.CopyID, load func(io.Reader) error) error {
	readAs := func(id clusterid.ID, load func(io.Reader) error) error {
		return Read(folder, fileName(copyID), label(owner, id, copyID), load)
	}
	// An upgraded cluster's file keeps its old label until it is next saved, and a salvage may need it. The first chunk shows which it has.
	if id.Upgraded() && errors.Is(readAs(id, readFirstByte), disk.ErrDamaged) {
		id = clusterid.Legacy
	}
	return readAs(id, load)
}

// ReplayPartition calls apply with each batch in the log of the file that ReadPartition reads. There may be no log.
func ReplayPartition(folder disk.FS, copyID partition.CopyID, apply func(batch []byte) error) error {
	_, err := replayLog(folder, fileName(copyID), allocateFreely, apply)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func readFirstByte(r io.Reader) error {
	_, err := r.Read(make([]byte, 1))
	return err
}
