package checkpoint

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/internal/storage/pinned"
)

// A redo log holds the changes that a copy has had since one checkpoint began, in batches:
//
//	header: | "redolog" | 1 byte: format | 8 bytes: salt | 8 bytes: the checkpoint's fingerprint |
//	batch:  | 4 bytes: length | payload | 8 bytes: checksum |
//
// A checksum covers its batch and is seeded with the one before, the first with the salt.
// The log ends before the first batch that fails its check. That is usually a write that a crash
// tore, but it need not be told from damage: any prefix of the log leads to a state that the copy was in.
//
// On top of any other checkpoint the log would claim rows that are not there. So it names its own,
// and is ignored beside one that a crash, a backup or an earlier version of Freshet has put in its place.

const (
	logMagic          = "redolog\x01"
	fingerprintOffset = len(logMagic) + 8
	logHeaderBytes    = fingerprintOffset + 8
	// maxBatchBytes limits what a damaged length can make a reader allocate.
	maxBatchBytes = 512 << 20
)

func logName(checkpoint string) string { return checkpoint + ".log" }

// fingerprint identifies a checkpoint. It is the file's last checksum, which depends on its label and on all its bytes.
func fingerprint(folder disk.FS, name string) (uint64, error) {
	file, err := folder.Open(name)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return 0, err
	}
	var last [checksumBytes]byte
	_, err = file.ReadAt(last[:], max(0, size-checksumBytes))
	return binary.LittleEndian.Uint64(last[:]), err
}

// logEnd is the place after a log's last good batch.
type logEnd struct {
	size  int64
	chain uint64
}

// logWriter appends to a log. After any error it must not be used again, except to close it.
type logWriter struct {
	file disk.File
	logEnd
	// synced is the size of the part that is durable.
	synced int64
}

// createLog begins the log of a checkpoint that may not be written yet. No start will read it until it is committed.
// The salt should differ from that of earlier logs, whose sectors a crash may leave in this one.
func createLog(folder disk.FS, checkpoint string, salt uint64) (*logWriter, error) {
	file, err := folder.Create(logName(checkpoint) + disk.Unfinished)
	if err != nil {
		return nil, err
	}
	header := binary.LittleEndian.AppendUint64([]byte(logMagic), salt)
	header = binary.LittleEndian.AppendUint64(header, 0)
	if _, err := file.Write(header); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &logWriter{file: file, logEnd: logEnd{size: int64(len(header)), chain: salt}}, nil
}

// commit makes the log that of the checkpoint now in the folder, in place of the last one.
func (w *logWriter) commit(folder disk.FS, checkpoint string) error {
	sum, err := fingerprint(folder, checkpoint)
	if err != nil {
		return err
	}
	if _, err := w.file.WriteAt(binary.LittleEndian.AppendUint64(nil, sum), int64(fingerprintOffset)); err != nil {
		return err
	}
	if err := w.sync(); err != nil {
		return err
	}
	if err := folder.Rename(logName(checkpoint)+disk.Unfinished, logName(checkpoint)); err != nil {
		return err
	}
	return folder.SyncFolder()
}

// reopenLog cuts off whatever follows the end that a replay found, and appends from there.
func reopenLog(folder disk.FS, checkpoint string, end logEnd) (*logWriter, error) {
	file, err := folder.Open(logName(checkpoint))
	if err != nil {
		return nil, err
	}
	if err := file.Truncate(end.size); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	// The last process may have been killed with some of the log unsynced.
	return &logWriter{file: file, logEnd: end, synced: 0}, nil
}

// Batch is the payload of one batch, in parts that go end to end.
type Batch = [][]byte

// pinnedBatches are batches on their way to the disk, whose dense layers can be taken back.
type pinnedBatches [][]*pinned.Bytes

// pin empties the batches that it is given.
func pin(batches []Batch) pinnedBatches {
	all := make(pinnedBatches, len(batches))
	for i, batch := range batches {
		for _, part := range batch {
			all[i] = append(all[i], pinned.Pin(part))
		}
		clear(batch)
	}
	return all
}

func (batches pinnedBatches) close() {
	for _, batch := range batches {
		for _, part := range batch {
			part.Close()
		}
	}
}

// joinedBytes is how much append gathers for one write.
const joinedBytes = 256 << 10

// append writes some batches, and returns how many bytes that took.
func (w *logWriter) append(batches pinnedBatches) (written int64, err error) {
	at := io.NewOffsetWriter(w.file, w.size)
	out := logBuffers.Get().(*bufio.Writer)
	defer logBuffers.Put(out)
	out.Reset(at)
	for _, batch := range batches {
		length := 0
		for _, part := range batch {
			length += part.Len()
		}
		sum := xxh3.NewSeed(w.chain)
		summed := io.MultiWriter(sum, out)
		_, _ = summed.Write(binary.LittleEndian.AppendUint32(nil, uint32(length))) // Flush reports any failure
		for _, part := range batch {
			if _, err := part.WriteTo(summed); err != nil {
				return 0, err // the log ends in a torn batch
			}
		}
		w.chain = sum.Sum64()
		_, _ = out.Write(binary.LittleEndian.AppendUint64(nil, w.chain))
	}
	err = out.Flush()
	written, _ = at.Seek(0, io.SeekCurrent) // which only reads a counter
	w.size += written
	return written, err
}

var logBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, joinedBytes) }}

func (w *logWriter) sync() error {
	w.synced = w.size
	return w.file.Sync()
}

// allocator returns a new buffer.
type allocator = func(bytes int) ([]byte, error)

func allocateFreely(bytes int) ([]byte, error) { return make([]byte, bytes), nil }

// replayLog calls apply with each batch of a checkpoint's log, and returns where those end. If
// the checkpoint has no log of its own, the error is fs.ErrNotExist. Each batch has a buffer of its own, which apply may keep.
func replayLog(folder disk.FS, checkpoint string, allocate allocator, apply func(batch []byte) error) (logEnd, error) {
	sum, err := fingerprint(folder, checkpoint)
	if err != nil {
		return logEnd{}, err
	}
	file, err := folder.Open(logName(checkpoint))
	if err != nil {
		return logEnd{}, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return logEnd{}, err
	}
	header := make([]byte, logHeaderBytes)
	_, err = io.ReadFull(file, header)
	if Unreadable(err) {
		return logEnd{}, err
	}
	if err != nil || string(header[:len(logMagic)]) != logMagic || binary.LittleEndian.Uint64(header[fingerprintOffset:]) != sum {
		return logEnd{}, fs.ErrNotExist
	}
	end := logEnd{size: int64(len(header)), chain: binary.LittleEndian.Uint64(header[len(logMagic):])}
	for {
		buffer, err := readBatch(file, size-end.size, allocate)
		if buffer == nil {
			return end, err
		}
		summed, stored := buffer[:len(buffer)-checksumBytes], buffer[len(buffer)-checksumBytes:]
		chain := xxh3.HashSeed(summed, end.chain)
		if chain != binary.LittleEndian.Uint64(stored) {
			return end, nil
		}
		if err := apply(summed[lengthBytes:]); err != nil {
			return end, fmt.Errorf("replay %s at byte %d: %w", logName(checkpoint), end.size, err)
		}
		end = logEnd{size: end.size + int64(len(buffer)), chain: chain}
	}
}

// readBatch returns the next batch with its length and checksum, or nil if the bytes that are left cannot hold it.
func readBatch(file io.Reader, left int64, allocate allocator) ([]byte, error) {
	if left < lengthBytes+checksumBytes {
		return nil, nil
	}
	var length [lengthBytes]byte
	if _, err := io.ReadFull(file, length[:]); err != nil {
		return nil, err
	}
	rest := int64(binary.LittleEndian.Uint32(length[:])) + checksumBytes
	if rest > min(left-lengthBytes, maxBatchBytes) {
		return nil, nil
	}
	buffer, err := allocate(lengthBytes + int(rest))
	if err != nil {
		return nil, err
	}
	copy(buffer, length[:])
	if _, err := io.ReadFull(file, buffer[lengthBytes:]); err != nil {
		return nil, err
	}
	return buffer, nil
}
