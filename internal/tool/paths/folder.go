package paths

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"sync"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

// bucketFolder is as much of a disk.FS as snapshots use. A file is gathered in memory, and
// uploaded when disk.Replace renames it. So an object is whole or absent, whatever interrupts.
type bucketFolder struct {
	path string
	// drafts has the *draft of each file that has been created and not renamed.
	drafts sync.Map
}

func (b *bucketFolder) locate(name string) location { return locate(Join(b.path, name)) }

func (b *bucketFolder) Create(name string) (disk.File, error) {
	file := &draft{}
	b.drafts.Store(name, file)
	return file, nil
}

func (b *bucketFolder) Rename(oldName, newName string) error {
	file, isDraft := b.drafts.Load(oldName)
	if !isDraft {
		return errors.ErrUnsupported
	}
	if err := b.locate(newName).put(file.(*draft).contents.Bytes()); err != nil {
		return err
	}
	return b.Remove(oldName)
}

func (b *bucketFolder) Remove(name string) error {
	if _, isDraft := b.drafts.LoadAndDelete(name); isDraft {
		return nil
	}
	l := b.locate(name)
	return l.call(func(ctx context.Context, client *s3.Client) error {
		_, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &l.bucket, Key: &l.key})
		return err
	})
}

func (b *bucketFolder) Open(name string) (disk.File, error) {
	opened, err := b.locate(name).open()
	if err != nil {
		return nil, err
	}
	return stored{contents: io.NewSectionReader(opened, 0, opened.size)}, nil
}

// Lock keeps nobody out, since a store cannot tell that a lock's holder has died. If two exports mix their
// files, an import refuses: each file must be the one that the manifest describes.
func (b *bucketFolder) Lock() (io.Closer, error) { return unsupported{}, nil }

func (b *bucketFolder) List() ([]string, error) { return List(b.path) }
func (b *bucketFolder) SyncFolder() error       { return nil }
func (b *bucketFolder) Free() (int64, error)    { return math.MaxInt64, nil }
func (b *bucketFolder) String() string          { return b.path }

type draft struct {
	unsupported
	contents bytes.Buffer
}

func (d *draft) Write(part []byte) (int, error) { return d.contents.Write(part) }
func (d *draft) Size() (int64, error)           { return int64(d.contents.Len()), nil }

type stored struct {
	unsupported
	contents *io.SectionReader
}

func (s stored) Read(into []byte) (int, error) { return s.contents.Read(into) }
func (s stored) ReadAt(into []byte, offset int64) (int, error) {
	return s.contents.ReadAt(into, offset)
}
func (s stored) Size() (int64, error) { return s.contents.Size(), nil }

// unsupported has the rest of a disk.File.
type unsupported struct{}

func (unsupported) Read([]byte) (int, error)           { return 0, errors.ErrUnsupported }
func (unsupported) ReadAt([]byte, int64) (int, error)  { return 0, errors.ErrUnsupported }
func (unsupported) Write([]byte) (int, error)          { return 0, errors.ErrUnsupported }
func (unsupported) WriteAt([]byte, int64) (int, error) { return 0, errors.ErrUnsupported }
func (unsupported) Truncate(int64) error               { return errors.ErrUnsupported }
func (unsupported) Linked() (bool, error)              { return false, nil }
func (unsupported) Sync() error                        { return nil }
func (unsupported) Close() error                       { return nil }
