// Package checkpoint keeps copies of partitions on disk, in files that are
// checked as they are read and replaced whole. A relay also keeps a redo log
// of the changes since each (logging.go).
//
// A file is a header and a chain of chunks, little-endian:
//
//	header: | "freshet" | 1 byte: format |
//	chunk:  | 4 bytes: length | payload | 8 bytes: checksum |
//
// A checksum covers its chunk and is seeded with the one before, the first
// with the hash of the file's label. So a chunk is good only in its own place,
// and a file only for the use that it was written for. An empty chunk ends the file.
package checkpoint

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

const (
	header        = "freshet\x01"
	lengthBytes   = 4
	checksumBytes = 8
	maxPayload    = 256 << 10
	// A written chunk is smaller, since a write keeps a core from lookups for as long as it lasts. Each ends
	// at a multiple of writtenChunk in the file, so that the kernel can cache it as one large page.
	writtenChunk   = 64 << 10
	writtenPayload = writtenChunk - lengthBytes - checksumBytes
)

// Write replaces the file name by what save writes, durably. After an error or
// a crash the file is the old one or the new one, whole. The label says what
// the file holds, and Read must be given the same.
func Write(folder disk.FS, name, label string, save func(io.Writer) error) error {
	return disk.Replace(folder, name, func(file io.Writer) error { return Encode(file, label, save) })
}

// Encode is Write to a stream.
func Encode(file io.Writer, label string, save func(io.Writer) error) error {
	if _, err := io.WriteString(file, header); err != nil {
		return err
	}
	w := &writer{file: file, chain: xxh3.HashString(label), chunk: make([]byte, lengthBytes), room: writtenPayload - len(header)}
	if err := save(w); err != nil {
		return err
	}
	if len(w.chunk) > lengthBytes {
		w.flush()
	}
	w.flush()
	return w.err
}

// Read calls load with the contents of a file. The reader hands out only bytes
// that it has verified, and io.EOF only at the end of a whole file. The error is
// fs.ErrNotExist if there is no file, and disk.ErrDamaged if it fails a check.
func Read(folder disk.FS, name, label string, load func(io.Reader) error) error {
	file, err := folder.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := Decode(file, label, load); err != nil {
		return fmt.Errorf("read %s: %w", name, err)
	}
	return nil
}

// Decode is Read from a stream.
func Decode(file io.Reader, label string, load func(io.Reader) error) (err error) {
	r := &reader{file: file, chain: xxh3.HashString(label)}
	r.err = r.readHeader()
	if r.err == nil {
		err = load(r)
	}
	if r.err != nil && r.err != io.EOF {
		err = r.err // the cause, whatever load made of it
	}
	return err
}

type writer struct {
	file  io.Writer
	chain uint64
	// chunk is room for a length, then the payload so far.
	chunk []byte
	// room is how much more payload the chunk will take.
	room int
	err  error
}

func (w *writer) Write(p []byte) (int, error) {
	written := 0
	for written < len(p) && w.err == nil {
		n := min(len(p)-written, w.room)
		w.chunk = append(w.chunk, p[written:written+n]...)
		written += n
		w.room -= n
		if w.room == 0 {
			w.flush()
			w.room = writtenPayload
		}
	}
	return written, w.err
}

func (w *writer) flush() {
	if w.err != nil {
		return
	}
	binary.LittleEndian.PutUint32(w.chunk, uint32(len(w.chunk)-lengthBytes))
	w.chain = xxh3.HashSeed(w.chunk, w.chain)
	w.chunk = binary.LittleEndian.AppendUint64(w.chunk, w.chain)
	_, w.err = w.file.Write(w.chunk)
	w.chunk = w.chunk[:lengthBytes]
}

type reader struct {
	file   io.Reader
	offset int64
	chain  uint64
	chunk  []byte
	// verified is the part of chunk's payload that is still to be handed out.
	verified []byte
	err      error
}

func (r *reader) Read(p []byte) (int, error) {
	if len(r.verified) == 0 && r.err == nil {
		r.err = r.readChunk()
	}
	n := copy(p, r.verified)
	r.verified = r.verified[n:]
	return n, r.err
}

func (r *reader) readHeader() error {
	if err := r.extend(len(header)); err != nil {
		return err
	}
	if string(r.chunk) != header {
		return r.damaged(fmt.Sprintf("it starts with %q, not %q", r.chunk, header))
	}
	return nil
}

func (r *reader) readChunk() error {
	r.offset += int64(len(r.chunk))
	r.chunk = r.chunk[:0]
	if err := r.extend(lengthBytes); err != nil {
		return err
	}
	length := binary.LittleEndian.Uint32(r.chunk)
	if length > maxPayload {
		return r.damaged("a chunk is too long")
	}
	if err := r.extend(int(length) + checksumBytes); err != nil {
		return err
	}
	end := lengthBytes + length
	r.chain = xxh3.HashSeed(r.chunk[:end], r.chain)
	if r.chain != binary.LittleEndian.Uint64(r.chunk[end:]) {
		return r.damaged("a checksum fails")
	}
	r.verified = r.chunk[lengthBytes:end]
	if length > 0 {
		return nil
	}
	if n, _ := r.file.Read(make([]byte, 1)); n > 0 {
		return r.damaged("bytes follow its end")
	}
	return io.EOF
}

// extend reads n more bytes into the chunk.
func (r *reader) extend(n int) error {
	start := len(r.chunk)
	r.chunk = slices.Grow(r.chunk, n)[:start+n]
	_, err := io.ReadFull(r.file, r.chunk[start:])
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return r.damaged("it is cut short")
	}
	return err
}

func (r *reader) damaged(how string) error {
	return fmt.Errorf("%w at byte %d: %s", disk.ErrDamaged, r.offset, how)
}
