package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/larkfeed/freshet/internal/model/clusterid"
)

// A folder holds its cluster's id twice: in IdentityFile, and as the name of a
// file that begins with markerPrefix. Damage to one then costs nothing. Without the
// second, a folder that lost IdentityFile would pass for empty, and join any cluster with its rows.
const markerPrefix = "cluster-"

// ErrUnknownCluster says that a folder holds data, and that it cannot be told whose.
var ErrUnknownCluster = errors.New("it holds data, but does not say of which cluster")

// ReadClusterID returns the id of the cluster that a folder belongs to, and changes
// nothing. Files of data are those whose names begin with one of the prefixes.
func ReadClusterID(folder FS, dataPrefixes ...string) (clusterid.ID, error) {
	names, err := folder.List()
	if err != nil {
		return clusterid.None, err
	}
	var found []clusterid.ID
	switch signed, err := readSignature(folder); {
	case err == nil:
		found = append(found, signed.clusterID())
	case !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, ErrDamaged):
		return clusterid.None, err
	}
	holdsData := false
	for _, name := range names {
		if id, ok := strings.CutPrefix(name, markerPrefix); ok && clusterid.ID(id).Valid() {
			found = append(found, clusterid.ID(id))
		}
		holdsData = holdsData || slices.ContainsFunc(dataPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
	}
	if len(found) == 0 && holdsData {
		return clusterid.None, ErrUnknownCluster
	}
	// A crash in WriteClusterID leaves the old id beside the new.
	newest := clusterid.None
	for _, id := range found {
		if newest.MayBecome(id) {
			newest = id
		} else if id != newest && !id.MayBecome(newest) {
			return clusterid.None, fmt.Errorf("%w: it has files of %s and of %s", ErrUnknownCluster, newest.Describe(), id.Describe())
		}
	}
	return newest, nil
}

// WriteClusterID durably makes a signed folder part of a cluster. It writes only what is not there yet.
func WriteClusterID(folder FS, id clusterid.ID) error {
	signed, err := readSignature(folder)
	if err != nil || id == clusterid.None {
		return err
	}
	names, err := folder.List()
	if err != nil {
		return err
	}
	// A folder from before there were ids is left as it is, until its cluster has one.
	if id == clusterid.Legacy && signed.ClusterID == nil {
		return nil
	}
	if marker := markerPrefix + string(id); !slices.Contains(names, marker) {
		if err := WriteNote(folder, marker, "The name of this file says which cluster the folder belongs to."); err != nil {
			return err
		}
	}
	if signed.clusterID() == id {
		return nil
	}
	signed.ClusterID = &id
	return Replace(folder, IdentityFile, signed.writeTo)
}

// RemoveClusterID makes a folder nobody's. It must hold no data.
func RemoveClusterID(folder FS) error {
	names, err := folder.List()
	for _, name := range names {
		if name == IdentityFile || strings.HasPrefix(name, markerPrefix) {
			err = errors.Join(err, folder.Remove(name))
		}
	}
	return errors.Join(err, folder.SyncFolder())
}

// WriteNote durably makes a file that counts only by its name. The text is for people who come across it.
func WriteNote(folder FS, name, text string) error {
	return Replace(folder, name, func(w io.Writer) error {
		_, err := fmt.Fprintln(w, text)
		return err
	})
}

func (s signature) clusterID() clusterid.ID {
	if s.ClusterID == nil {
		return clusterid.Legacy
	}
	return *s.ClusterID
}
