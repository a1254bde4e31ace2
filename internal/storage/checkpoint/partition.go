package checkpoint

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

const (
	filePrefix = "partition-"
	// asidePrefix is put before the names of files whose cluster is not known.
	asidePrefix = "unknown-"
)

func fileName(p partition.ID) string { return fmt.Sprintf("%s%04d", filePrefix, p) }

// label binds a file to its cluster, so that one copied in from another cluster's folder fails its checksums.
func label(owner disk.Identity, id clusterid.ID, p partition.ID) string {
	text := fmt.Sprintf("%s: partition %d of %d in %d groups", owner.Cluster, p, owner.Partitions, owner.Groups)
	if id == clusterid.Legacy {
		return text
	}
	return text + ", cluster " + string(id)
}

// WritePartition writes what ReadPartition reads.
func WritePartition(folder disk.FS, owner disk.Identity, id clusterid.ID, p partition.ID, save func(io.Writer) error) error {
	return Write(folder, fileName(p), label(owner, id, p), save)
}

// ReadPartition is Read for the file of one partition in a relay's or host's folder.
func ReadPartition(folder disk.FS, owner disk.Identity, id clusterid.ID, p partition.ID, load func(io.Reader) error) error {
	readAs := func(id clusterid.ID, load func(io.Reader) error) error {
		return Read(folder, fileName(p), label(owner, id, p), load)
	}
	// An upgraded cluster's file keeps its old label until it is next saved, and a salvage may need it. The first chunk shows which it has.
	if id.Upgraded() && errors.Is(readAs(id, readFirstByte), disk.ErrDamaged) {
		id = clusterid.Legacy
	}
	return readAs(id, load)
}

// ReplayPartition calls apply with each batch in the log of the file that ReadPartition reads. There may be no log.
func ReplayPartition(folder disk.FS, p partition.ID, apply func(batch []byte) error) error {
	_, err := replayLog(folder, fileName(p), apply)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func readFirstByte(r io.Reader) error {
	_, err := r.Read(make([]byte, 1))
	return err
}
