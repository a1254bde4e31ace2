package snapshot

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/answer"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/internal/tool/safetensors"
)

// Source is what an export reads: a *client.Origin, or the folders of a cluster whose origin is gone.
type Source interface {
	Fingerprint() string
	ClusterID() string
	Partitions() int
	ConfirmedTables(context.Context) ([]client.Table, error)
	List(context.Context, *freshetv1.ListRequest) (*freshetv1.ListResponse, error)
}

// Export says what to write.
type Export struct {
	Origin Source
	Folder disk.FS
	// Tables is empty for all.
	Tables []string
	// FileBytes is about the size of a file. Each is gathered in memory, since its header comes first.
	FileBytes int64
	Progress  *Progress
	// Salvage is set if Origin is some data folders.
	Salvage *Salvage
	// At is set if Origin is a Past, and is its time.
	At time.Time

	completions []*freshetv1.Completion
	receipts    map[string]*freshetv1.Receipt
}

// Run writes the files that the folder lacks, and then the manifest.
func (e Export) Run(ctx context.Context) (*Manifest, error) {
	tables, err := e.chooseTables(ctx)
	if err != nil {
		return nil, err
	}
	if err := e.readReceipts(ctx); err != nil {
		return nil, err
	}
	if tables, err = e.withoutEnded(tables); err != nil {
		return nil, err
	}
	live, err := e.liveReleases(ctx)
	if err != nil {
		return nil, err
	}
	all, err := e.allTables(ctx)
	if err != nil {
		return nil, err
	}
	lock, err := e.Folder.Lock()
	if errors.Is(err, disk.ErrLocked) {
		return nil, fmt.Errorf("another process is writing to %s: wait for it, or use another folder", e.Folder)
	} else if err != nil {
		return nil, err
	}
	defer lock.Close()
	if file, err := e.Folder.Open(manifestName); err == nil {
		return nil, errors.Join(fmt.Errorf("%s already holds a finished snapshot: export to a new folder", e.Folder), file.Close())
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if e.Salvage != nil {
		if err := e.checkEmpty(); err != nil {
			return nil, err
		}
	}
	pieces, partitions := map[slice][]Piece{}, e.Origin.Partitions()
	if err := e.exportUnderOneReceipt(ctx, tables, pieces); err != nil {
		return nil, err
	}
	if tables, err = e.removeEnded(ctx, tables, live); err != nil {
		return nil, err
	}
	manifest := &Manifest{Layout: e.Salvage.layout(), Cluster: e.cluster(), Partitions: partitions, AllTables: all, Live: live, Salvage: e.Salvage}
	if manifest.Ended, err = e.endedFirstReleases(ctx); err != nil {
		return nil, err
	}
	if e.Salvage != nil {
		manifest.Salvage.HasOutlived = e.Salvage.HasDeletes
	}
	for _, table := range tables {
		manifest.Tables = append(manifest.Tables, table.Name)
		if table.Retired {
			manifest.Retired = append(manifest.Retired, table.Name)
		}
		for p := range partitions {
			manifest.Pieces = append(manifest.Pieces, pieces[slice{table, p}]...)
		}
	}
	if err := e.checkHasWhatWasServed(manifest.Pieces); err != nil {
		return nil, err
	}
	return manifest, manifest.write(e.Folder)
}

// exportTables sets the pieces of all their slices.
func (e Export) exportTables(ctx context.Context, tables []client.Table, pieces map[slice][]Piece) error {
	earlier, err := e.Folder.List()
	if err != nil {
		return err
	}
	e.Progress.begin("exporting")
	var mu sync.Mutex
	partitions := e.Origin.Partitions()
	order := byTable(tables, partitions)
	if e.Salvage != nil {
		order = byPartitions(tables, partitions)
	}
	return eachOf(ctx, order, func(ctx context.Context, s slice) error {
		made, err := e.exportSlice(ctx, s, earlier, 1/float64(len(tables)*partitions))
		if err == nil && e.Salvage != nil && e.Salvage.HasDeletes {
			err = e.writeDeletes(s)
		}
		mu.Lock()
		defer mu.Unlock()
		pieces[s] = made
		return err
	})
}

func (e Export) chooseTables(ctx context.Context) ([]client.Table, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	tables, err := e.Origin.ConfirmedTables(ctx)
	if err != nil {
		return nil, err
	}
	return choose(tables, e.Tables)
}

// allTables names the source's tables that are in use, whichever were chosen.
func (e Export) allTables(ctx context.Context) (names []string, _ error) {
	whole := Export{Origin: e.Origin}
	if past, isPast := e.Origin.(*Past); isPast {
		whole.Origin = past.Origin
	}
	tables, err := whole.chooseTables(ctx)
	for _, table := range tables {
		if !table.Retired {
			names = append(names, table.Name)
		}
	}
	return names, err
}

// cluster includes the id, so that an export never goes on from files of an earlier cluster of the same name.
func (e Export) cluster() string {
	if id := e.Origin.ClusterID(); id != "" {
		return e.Origin.Fingerprint() + ", id " + id
	}
	return e.Origin.Fingerprint()
}

// exportSlice relies on a listing's order: each piece says where the next begins.
// So it keeps an earlier run's files up to the first that is missing or damaged, and writes the rest again.
func (e Export) exportSlice(ctx context.Context, s slice, earlier []string, share float64) (pieces []Piece, _ error) {
	inheriting := true
	for from := uint64(0); len(pieces) == 0 || from != 0; {
		name := pieceName(s.table.Name, s.partition, len(pieces))
		var piece Piece
		var err error
		if inheriting {
			piece, inheriting, err = e.inherit(name, from)
			inheriting = inheriting && !e.isOfAnotherReceipt(piece)
			if err == nil && !inheriting {
				err = e.removePieces(s, len(pieces), earlier)
			}
		}
		if err == nil && !inheriting {
			piece, err = e.exportPiece(ctx, s, name, from, share)
		}
		if err != nil {
			return nil, err
		}
		if inheriting {
			inherited := share * span(from, piece.Next)
			e.Progress.change(func(s *Stage) { s.Done, s.Inherited = s.Done+inherited, s.Inherited+inherited })
		}
		piece.Cluster = "" // the manifest says it once
		pieces, from = append(pieces, piece), piece.Next
	}
	return pieces, nil
}

// removePieces removes a slice's files from some number on. The new ones may be fewer, and a row must not be in the folder twice.
// It fails if any is of another snapshot.
func (e Export) removePieces(s slice, first int, earlier []string) error {
	prefix := strings.TrimSuffix(pieceName(s.table.Name, s.partition, 0), "0000"+suffix)
	start, _ := slices.BinarySearch(earlier, prefix)
	for _, name := range earlier[start:] {
		rest, ok := strings.CutPrefix(name, prefix)
		if !ok {
			break
		}
		number, err := strconv.Atoi(strings.TrimSuffix(rest, suffix))
		if err != nil || number < first || name != pieceName(s.table.Name, s.partition, number) {
			continue
		}
		if _, _, err := e.inherit(name, 0); err != nil {
			return err
		}
		if err := e.Folder.Remove(name); err != nil {
			return err
		}
	}
	return nil
}

// span returns the share of a listing that lies between two of its places.
func span(from, next uint64) float64 { return float64(next-1-from) / math.MaxUint64 }

// inherit returns what an earlier run wrote, if that is intact and begins at from. It fails if the file is of another snapshot.
func (e Export) inherit(name string, from uint64) (piece Piece, usable bool, _ error) {
	file, err := e.Folder.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return piece, false, nil
	} else if err != nil {
		return piece, false, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return piece, false, err
	}
	header, err := safetensors.Read(file, size)
	if err != nil || json.Unmarshal([]byte(header.Metadata[pieceKey]), &piece) != nil {
		return piece, false, nil
	}
	// A file of an earlier version of Freshet has no checksum of its header, so it is never inherited.
	sum, summed := header.Metadata[headerChecksumKey]
	switch {
	case summed && sum != headerChecksum(header):
		return piece, false, nil
	case piece.Cluster != e.cluster():
		err = fmt.Errorf("it is from cluster %s", piece.Cluster)
	case piece.At.IsZero() && !e.At.IsZero():
		err = errors.New("it was exported without --at")
	case !piece.At.Equal(e.At):
		err = fmt.Errorf("it needs --at %s", piece.At.Format(time.RFC3339))
	case header.Metadata[salvagedKey] != "":
		err = errors.New("it was salvaged, and not exported")
	}
	if err != nil {
		return piece, false, fmt.Errorf("cannot go on from %s in %s: %w: export to a new folder", name, e.Folder, err)
	}
	// After a gap, the rows in it would pass for deleted.
	return piece, summed && piece.File == name && piece.From == from && verifyChecksums(file, header) == nil, nil
}

func (e Export) exportPiece(ctx context.Context, s slice, name string, from uint64, share float64) (Piece, error) {
	piece := Piece{Cluster: e.cluster(), File: name, Table: s.table.Name, From: from, Next: from, At: e.At}
	var requests []*freshetv1.ListRequest
	var pages []*freshetv1.ListResponse
	for len(pages) == 0 || piece.Next != 0 && piece.Bytes < e.FileBytes {
		request := &freshetv1.ListRequest{Table: s.table.Name, Partition: uint32(s.partition), From: piece.Next}
		requests = append(requests, request)
		page, err := callWithTimeout(ctx, e.Origin.List, request)
		if err != nil {
			return piece, err
		}
		bytes := len(page.Values) + 16*len(page.Ids)
		e.Progress.add(share*span(piece.Next, page.Next), len(page.Ids), bytes)
		pages, piece.Next, piece.Last = append(pages, page), page.Next, page.AsOf
		piece.Rows, piece.Bytes = piece.Rows+len(page.Ids), piece.Bytes+int64(bytes)
	}
	piece.First, piece.Terms = pages[0].AsOf, formatTerms(termsOf(pages))
	e.describeWholeness(&piece, s)
	var err error
	if piece.taggedLayout, piece.inEval, err = e.taggedLayout(ctx, s.table, pages); err != nil {
		return piece, err
	}
	return piece, disk.Replace(e.Folder, name, func(w io.Writer) error {
		err := e.writePiece(w, s.table, piece, pages)
		// The file has checksums of its own by now, so those of the pages can be let go.
		for i, page := range pages {
			if answer.CheckList(requests[i], page) != nil {
				return errDamagedPage
			}
		}
		return err
	})
}

var errDamagedPage = errors.New("rows were damaged in memory before they were written: run the same command again, and check this machine's memory")

func encodeColumns(pages []*freshetv1.ListResponse, rows int) (ids, versions []byte) {
	ids, versions = make([]byte, 0, 8*rows), make([]byte, 0, 8*rows)
	for _, page := range pages {
		ids, _ = binary.Append(ids, binary.LittleEndian, page.Ids) // fails only on a type of no fixed size
		versions, _ = binary.Append(versions, binary.LittleEndian, page.Versions)
	}
	return ids, versions
}

// writePiece puts the widest types first, which keeps every tensor aligned.
func (e Export) writePiece(w io.Writer, table client.Table, piece Piece, pages []*freshetv1.ListResponse) error {
	description, _ := json.Marshal(piece) // strings and integers cannot fail
	header := safetensors.Header{Metadata: map[string]string{pieceKey: string(description)}}
	if table.Precision != client.PrecisionExact {
		header.Metadata[roundedKey] = "true"
	}
	if e.Salvage != nil {
		header.Metadata[salvagedKey] = "true"
	}
	if versions := formatPages(piece.From, pages); versions != "" {
		header.Metadata[pagesKey] = versions
	}
	if piece.taggedLayout != "" {
		header.Metadata[layoutKey+table.Name+".0"] = piece.taggedLayout
	}
	if piece.inEval {
		header.Metadata[modeKey+table.Name+".0"] = evalMode
	}
	var data, values [][]byte
	add := func(name, kind string, shape []int64, parts ...[]byte) {
		tensor, sum := safetensors.Tensor{Name: table.Name + "." + name, Type: kind, Shape: shape}, xxh3.New()
		for _, part := range parts {
			_, _ = sum.Write(part) // a hash cannot fail
			tensor.Bytes += int64(len(part))
		}
		header.Tensors, data = append(header.Tensors, tensor), append(data, parts...)
		header.Metadata[checksumKey+tensor.Name] = checksum(sum)
	}
	ids, versions := encodeColumns(pages, piece.Rows)
	for _, page := range pages {
		values = append(values, page.Values)
	}
	add("ids", "I64", []int64{int64(piece.Rows)}, ids)
	add("versions", "I64", []int64{int64(piece.Rows)}, versions)
	if idsAgain, versionsAgain := encodeColumns(pages, piece.Rows); !slices.Equal(ids, idsAgain) || !slices.Equal(versions, versionsAgain) {
		return errDamagedPage // the copies that were summed are not those of the pages
	}
	if table.Dimension > 0 {
		add("weight", types[table.Format], []int64{int64(piece.Rows), elements(table.Format, table.Width())}, values...)
	}
	for _, page := range pages {
		if table.Dimension == 0 && len(page.Ids) > 0 {
			add(fmt.Sprint(page.Ids[0]), types[table.Format], []int64{elements(table.Format, len(page.Values))}, page.Values)
		}
	}
	header.Metadata[headerChecksumKey] = headerChecksum(header)
	for _, part := range append([][]byte{header.Encode()}, data...) {
		if _, err := w.Write(part); err != nil {
			return err
		}
	}
	return nil
}
