// Package folder gives each server a data folder, and damages it in the ways
// that disks fail.
package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
)

// Folder is a server's data folder. Damage it only while the server is down.
type Folder struct {
	Path   string
	volume *os.File // the mount that holds it, if it has its own
	device *device  // the disk under that mount, if it has its own
}

// New makes an empty folder.
func New(path string) (*Folder, error) { return &Folder{Path: path}, os.MkdirAll(path, 0o755) }

// Close releases the folder's volume, if it has one.
func (f *Folder) Close() error {
	if f.volume == nil {
		return nil
	}
	err := f.volume.Close()
	if f.device != nil {
		err = errors.Join(err, f.device.close())
	}
	return err
}

// Empty leaves the folder as a new disk would be.
func (f *Folder) Empty() error { return errors.Join(os.RemoveAll(f.Path), os.Mkdir(f.Path, 0o755)) }

// CopyTo copies the folder to a new path. Taken while the server is paused, the
// copy is what a snapshot of its disk would hold.
func (f *Folder) CopyTo(path string) error { return os.CopyFS(path, os.DirFS(f.Path)) }

// Restore replaces the folder with a copy, and uses the copy up.
func (f *Folder) Restore(path string) error {
	return errors.Join(f.Empty(), os.CopyFS(f.Path, os.DirFS(path)), os.RemoveAll(path))
}

// FlipBits flips one bit in each of several files, and says where.
func (f *Folder) FlipBits(random *rand.Rand) (string, error) {
	return f.damage(random, "a bit flipped in %s at byte %d", func(file *os.File, offset int64) error {
		one := make([]byte, 1)
		if _, err := file.ReadAt(one, offset); err != nil {
			return err
		}
		one[0] ^= 1 << random.IntN(8)
		_, err := file.WriteAt(one, offset)
		return err
	})
}

// Truncate cuts several files short, and says where.
func (f *Folder) Truncate(random *rand.Rand) (string, error) {
	return f.damage(random, "%s cut at byte %d", (*os.File).Truncate)
}

// places is how many places one fault damages.
const places = 3

// damage harms bytes drawn evenly from all that the folder holds.
func (f *Folder) damage(random *rand.Rand, format string, harm func(*os.File, int64) error) (string, error) {
	var story string
	for range places {
		name, offset, err := f.drawByte(random)
		if err != nil || name == "" {
			return story, err
		}
		file, err := os.OpenFile(filepath.Join(f.Path, name), os.O_RDWR, 0)
		if err != nil {
			return story, err
		}
		if err := errors.Join(harm(file, offset), file.Close()); err != nil {
			return story, err
		}
		if story != "" {
			story += ", "
		}
		story += fmt.Sprintf(format, name, offset)
	}
	return story, nil
}

// drawByte returns no name if the folder holds no bytes.
func (f *Folder) drawByte(random *rand.Rand) (name string, offset int64, err error) {
	var seen int64
	err = fs.WalkDir(os.DirFS(f.Path), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || path == "reserved-room" { // nothing reads that one
			return err
		}
		info, err := entry.Info()
		if err != nil || info.Size() == 0 {
			return err
		}
		seen += info.Size()
		if drawn := random.Int64N(seen); drawn < info.Size() {
			name, offset = path, drawn
		}
		return nil
	})
	return name, offset, err
}
