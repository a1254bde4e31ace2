package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// OriginalFile tells a folder from a copy of it. It holds its own inode number and time of birth,
// which a restart or a loss of power keeps, and which no tool that copies files can.
// The lines after that are the traces that the folder had when it was marked.
const OriginalFile = "ORIGINAL"

// maxMarkBytes is far more than any mark needs.
const maxMarkBytes = 16 << 20

// MarkOriginal says that a folder of the operating system is the one in use. Each call makes
// a new file, so that an older one shows even if it is copied back over this one.
func MarkOriginal(folder FS) error {
	traces, err := tracesIn(folder, "")
	if err != nil {
		return err
	}
	return Replace(folder, OriginalFile, func(w io.Writer) error {
		birth, err := birthOf(filepath.Join(folder.String(), OriginalFile+Unfinished))
		if err == nil {
			lines := []string{birth}
			for _, t := range traces {
				lines = append(lines, t.String())
			}
			_, err = fmt.Fprintln(w, strings.Join(lines, "\n"))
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
	text, _ := io.ReadAll(io.LimitReader(file, maxMarkBytes))
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	birth, err := birthOf(filepath.Join(folder.String(), OriginalFile))
	return err != nil || lines[0] != birth || isWrittenOver(folder, lines[1:], logs)
}

// isWrittenOver looks for a backup that has left the mark alone, by a trace that the mark does not list.
func isWrittenOver(folder FS, listed, logs []string) bool {
	traces, err := tracesIn(folder, logs...)
	if err != nil {
		return true
	}
	if len(listed) > 0 {
		return slices.ContainsFunc(traces, func(t trace) bool { return !slices.Contains(listed, t.String()) })
	}
	// An earlier release's mark lists none, so only its date can tell. If the format has been raised since, that is what changed IdentityFile.
	signed, _ := readSignature(folder)
	marked, _, err := datesOf(filepath.Join(folder.String(), OriginalFile))
	return err != nil || slices.ContainsFunc(traces, func(t trace) bool {
		return t.changed > marked && (t.name != IdentityFile || signed.Format != logFormat)
	})
}

// A trace is the time of a file's last change, which no tool can set. The clock may have been stepped, so it says nothing of order.
type trace struct {
	name    string
	changed time.Duration
}

func (t trace) String() string { return fmt.Sprintf("%q changed %d", t.name, t.changed) }

// tracesIn finds what a restore would leave. A tool that writes every file changes IdentityFile. One that skips
// equal files keeps their dates, so that some file whose name has one of the prefixes is not dated by its last change.
func tracesIn(folder FS, prefixes ...string) (traces []trace, _ error) {
	names, err := folder.List()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if name != IdentityFile && !slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
			continue
		}
		switch dated, changed, err := datesOf(filepath.Join(folder.String(), name)); {
		case errors.Is(err, fs.ErrNotExist): // a running node has just deleted it
		case err != nil:
			return nil, err
		case name == IdentityFile || (changed-dated).Abs() > time.Second:
			traces = append(traces, trace{name, changed})
		}
	}
	return traces, nil
}
