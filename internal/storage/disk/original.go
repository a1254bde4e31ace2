package disk

import (
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"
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

// MarkCopy makes a folder count as a copy until MarkOriginal. It is for one that is found to be a copy, or is about to be filled from others.
func MarkCopy(folder FS) error { return WriteNote(folder, OriginalFile, "not yet") }

// IsCopy reports whether a folder's files may be copies. It cannot see a disk that was copied or rolled back beneath its file system.
// Only the mark speaks for them: a folder of a release that made none looks just like a backup of it, or like one that left the mark out.
// logs begin the names of files that the node changes only by writing to them. Call it before those are opened.
func IsCopy(folder FS, logs ...string) bool {
	names, err := folder.List()
	if err != nil {
		return true
	}
	file, err := folder.Open(OriginalFile)
	if err != nil {
		return len(names) > 0
	}
	defer file.Close()
	text, _ := io.ReadAll(io.LimitReader(file, maxIdentityBytes))
	birth, err := birthOf(filepath.Join(folder.String(), OriginalFile))
	return err != nil || strings.TrimSpace(string(text)) != birth || isWrittenOver(folder, names, logs)
}

// isWrittenOver looks for a backup that has left the mark alone. It goes by the time of each file's last change, which no tool can set.
// One that writes every file changes IdentityFile. One that skips equal files keeps their dates, and so dates a log before its last change.
func isWrittenOver(folder FS, names, logs []string) bool {
	marked, _, err := datesOf(filepath.Join(folder.String(), OriginalFile))
	return err != nil || slices.ContainsFunc(names, func(name string) bool {
		isLog := slices.ContainsFunc(logs, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
		if !isLog && name != IdentityFile {
			return false
		}
		dated, changed, err := datesOf(filepath.Join(folder.String(), name))
		return err != nil || changed > marked && (!isLog || changed-dated > time.Second)
	})
}
