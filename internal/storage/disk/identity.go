package disk

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/model/clusterid"
)

const (
	// IdentityFile says whose a folder is: a line of JSON, then a line with its
	// checksum. Later formats must keep that layout, to be told from damage.
	IdentityFile = "IDENTITY"
	// format numbers the layout of a data folder and of everything in it.
	format = 1
	// logFormat is that of a folder with an origin's log. A version of a lower format would skip the entries that it does not know.
	logFormat = 9
	// maxIdentityBytes is far more than any identity needs.
	maxIdentityBytes = 64 << 10
)

var (
	// ErrForeign says that a folder must not be used by this node.
	ErrForeign = errors.New("give this node its own --data, or empty the folder if its contents may go")
	// ErrDamaged says that a file is not as it was written.
	ErrDamaged = errors.New("damaged")
)

// Identity is what must never change for a data folder.
type Identity struct {
	Cluster    string `json:"cluster"`
	Role       string `json:"role"`
	Node       string `json:"node"`
	Partitions int    `json:"partitions"`
	Groups     int    `json:"groups"`
	// Region is set for a relay, and absent from its folder until this version of Freshet has signed that. A host's Node names its region.
	Region string `json:"region,omitempty"`
}

type signature struct {
	Format int `json:"format"`
	Identity
	// ClusterID is absent from folders that were signed before there were ids.
	ClusterID *clusterid.ID `json:"cluster_id,omitempty"`
}

// Acquire locks a folder, signs it, and returns its cluster id, as ReadClusterID
// does. Closing the lock frees the folder.
func Acquire(folder FS, self Identity, dataPrefixes ...string) (lock io.Closer, id clusterid.ID, err error) {
	lock, err = folder.Lock()
	if err != nil {
		return nil, id, fmt.Errorf("data folder %s: %w", folder, err)
	}
	id, err = ReadClusterID(folder, dataPrefixes...)
	if errors.Is(err, ErrUnknownCluster) {
		err = fmt.Errorf("data folder %s: %w. If other nodes hold the data, empty the folder. If this is the last copy, "+
			"delete %s and any %s*, and make an empty file named %sID, with the id that a relay's folder has, or `%s` if that has none",
			folder, err, IdentityFile, markerPrefix, markerPrefix, clusterid.Legacy)
	}
	if err == nil {
		err = Sign(folder, self)
	}
	if errors.Is(err, ErrDamaged) && repairSignature(folder, self, id) {
		err = nil
	}
	if err == nil {
		err = WriteClusterID(folder, id)
	}
	if err != nil {
		return nil, id, errors.Join(err, lock.Close())
	}
	return lock, id, nil
}

// repairSignature writes a damaged identity again, if either of its two lines is still the one that self would have written.
// That shows the folder to be this node's. With another member's log and votes, it could count as two.
func repairSignature(folder FS, self Identity, id clusterid.ID) bool {
	for number := format; number <= newestFormat(self.Role); number++ {
		if repairAs(folder, signature{number, self, &id}) {
			return true
		}
	}
	return false
}

// newestFormat returns the highest format of a role's folders. Every lower one is read too.
func newestFormat(role string) int {
	if role == originRole {
		return logFormat
	}
	return format
}

func repairAs(folder FS, expected signature) bool {
	var whole bytes.Buffer
	text, err := readIdentityFile(folder)
	if err != nil || expected.writeTo(&whole) != nil {
		return false
	}
	line, checksum, _ := bytes.Cut(bytes.TrimSpace(whole.Bytes()), []byte("\n"))
	isOwn := bytes.Contains(text, line) || bytes.Contains(text, checksum)
	return isOwn && Replace(folder, IdentityFile, expected.writeTo) == nil
}

// Sign checks that a folder is self's, and makes it so if it is nobody's.
// The error is ErrForeign if it is another's, and ErrDamaged if that cannot be told.
func Sign(folder FS, self Identity) error {
	found, err := readSignature(folder)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = Replace(folder, IdentityFile, signature{format, self, new(clusterid.None)}.writeTo)
	case errors.Is(err, ErrDamaged):
		err = fmt.Errorf("%s is %w: if the folder is this node's, delete that file", IdentityFile, err)
	case err == nil:
		err = found.admit(self)
		if err == nil && found.Region != self.Region {
			found.Region = self.Region
			err = Replace(folder, IdentityFile, found.writeTo)
		}
	}
	if err != nil {
		return fmt.Errorf("data folder %s: %w", folder, err)
	}
	return nil
}

const originRole = "origin"

// RaiseFormat has earlier versions refuse an origin's folder. It must come before the first write to the log.
func RaiseFormat(folder FS) error {
	found, err := readSignature(folder)
	if err != nil || found.Format == logFormat {
		return err
	}
	found.Format = logFormat
	return Replace(folder, IdentityFile, found.writeTo)
}

func (s signature) admit(self Identity) error {
	switch {
	case s.Format < format || s.Format > newestFormat(s.Role):
		return fmt.Errorf("it is in format %d, and this freshet reads format %d: run the version of Freshet that wrote it, or %w",
			s.Format, newestFormat(s.Role), ErrForeign)
	case s.Cluster != self.Cluster:
		return fmt.Errorf("it belongs to cluster %q, not %q: %w", s.Cluster, self.Cluster, ErrForeign)
	case s.Role != self.Role || s.Node != self.Node:
		return fmt.Errorf("it belongs to %s %q, not %s %q: %w", s.Role, s.Node, self.Role, self.Node, ErrForeign)
	case s.Region != "" && s.Region != self.Region:
		return fmt.Errorf("it holds the rows of region %q, not %q: %w", s.Region, self.Region, ErrForeign)
	case s.Partitions != self.Partitions || s.Groups != self.Groups:
		return fmt.Errorf("it holds %d partitions in %d groups, not %d in %d, and a cluster's shape is fixed: restore partitions and groups, or %w",
			s.Partitions, s.Groups, self.Partitions, self.Groups, ErrForeign)
	}
	return nil
}

func (s signature) writeTo(w io.Writer) error {
	line, err := json.Marshal(s)
	if err != nil {
		return err
	}
	_, err = w.Write(withChecksum(line))
	return err
}

func withChecksum(line []byte) []byte { return fmt.Appendf(nil, "%s\n%016x\n", line, xxh3.Hash(line)) }

func readIdentityFile(folder FS) ([]byte, error) {
	file, err := folder.Open(IdentityFile)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, maxIdentityBytes))
}

func readSignature(folder FS) (signature, error) {
	text, err := readIdentityFile(folder)
	if err != nil {
		return signature{}, err
	}
	var found signature
	line, _, _ := bytes.Cut(text, []byte("\n"))
	if !bytes.Equal(text, withChecksum(line)) || json.Unmarshal(line, &found) != nil {
		return signature{}, ErrDamaged
	}
	return found, nil
}
