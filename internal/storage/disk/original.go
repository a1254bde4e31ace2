package disk

import (
	"bytes"
	"fmt"
	"io"
	"path/filepath"
)

// OriginalFile tells a folder from a copy of it. It holds its own inode number and time of birth,
// which a restart or a loss of power keeps, and which no tool that copies files can.
const OriginalFile = "ORIGINAL"

// MarkOriginal says that a folder of the operating system is the one in use. Each call makes
// a new file, so that an older one shows even if it is copied back over this one.
func MarkOriginal(folder FS) error {
	return Replace(folder, OriginalFile, func(w io.Writer) error {
		birth, err := birthOf(filepath.Join(folder.String(), OriginalFile+Unfinished))
		if err == nil {
			_, err = fmt.Fprintln(w, birth)
		}
		return err
	})
}

// MarkCopy makes a folder count as a copy until MarkOriginal. It is for an empty one, which is about to be filled from others.
func MarkCopy(folder FS) error { return WriteNote(folder, OriginalFile, "not yet") }

// IsCopy reports whether a folder's files may be copies. It cannot see a disk that was copied or rolled back beneath its file system.
// Only the mark speaks for them: a folder of a release that made none looks just like a backup of it, or like one that left the mark out.
func IsCopy(folder FS) bool {
	file, err := folder.Open(OriginalFile)
	if err != nil {
		names, err := folder.List()
		return err != nil || len(names) > 0
	}
	defer file.Close()
	text, _ := io.ReadAll(io.LimitReader(file, maxIdentityBytes))
	birth, err := birthOf(filepath.Join(folder.String(), OriginalFile))
	return err != nil || string(bytes.TrimSpace(text)) != birth
}
