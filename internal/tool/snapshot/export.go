package snapshot

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"sync"

	"github.com/zeebo/xxh3"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/internal/tool/safetensors"
)

// Source is what an export reads: a *client.Origin, or the folders of a cluster whose origin is gone.
type Source interface {
	Fingerprint() string
	ClusterID() string
	Partitions() int
	Tables() []client.Table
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
}

// Run writes the files that the folder lacks, and then the manifest.
func (e Export) Run(ctx context.Context) (*Manifest, error) {
	tables, err := choose(e.Origin.Tables(), e.Tables)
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
	}
	if e.Salvage != nil {
		if err := e.checkEmpty(); err != nil {
			return nil, err
		}
	}
	e.Progress.begin("exporting")
	var mu sync.Mutex
	pieces, partitions := map[slice][]Piece{}, e.Origin.Partitions()
	if err := eachSlice(ctx, tables, partitions, func(ctx context.Context, s slice) error {
		made, err := e.exportSlice(ctx, s, 1/float64(len(tables)*partitions))
		mu.Lock()
		defer mu.Unlock()
		pieces[s] = made
		return err
	}); err != nil {
		return nil, err
	}
	manifest := &Manifest{Layout: layout, Cluster: e.cluster(), Partitions: partitions, Salvage: e.Salvage}
	if e.Salvage != nil {
		manifest.Layout = salvageLayout
	}
	for _, table := range tables {
		manifest.Tables = append(manifest.Tables, table.Name)
		for p := range partitions {
			manifest.Pieces = append(manifest.Pieces, pieces[slice{table, p}]...)
		}
	}
	return manifest, manifest.write(e.Folder)
}

// cluster includes the id, so that an export never goes on from files of an earlier cluster of the same name.
func (e Export) cluster() string {
	if id := e.Origin.ClusterID(); id != "" {
		return e.Origin.Fingerprint() + ", id " + id
	}
	return e.Origin.Fingerprint()
}

// exportSlice relies on a listing's order: each piece says where the next begins.
func (e Export) exportSlice(ctx context.Context, s slice, share float64) (pieces []Piece, _ error) {
	for from := uint64(0); len(pieces) == 0 || from != 0; {
		name := pieceName(s.table.Name, s.partition, len(pieces))
		piece, err := e.inherit(name, from)
		if err == nil {
			inherited := share * span(from, piece.Next)
			e.Progress.change(func(s *Stage) { s.Done, s.Inherited = s.Done+inherited, s.Inherited+inherited })
		} else if errors.Is(err, fs.ErrNotExist) {
			piece, err = e.exportPiece(ctx, s, name, from, share)
		}
		if err != nil {
			return nil, err
		}
		piece.Cluster = "" // the manifest says it once
		pieces, from = append(pieces, piece), piece.Next
	}
	return pieces, nil
}

// span returns the share of a listing that lies between two of its places.
func span(from, next uint64) float64 { return float64(next-1-from) / math.MaxUint64 }

// inherit returns what an earlier run wrote. A file has its name only once it is whole and synced.
func (e Export) inherit(name string, from uint64) (piece Piece, _ error) {
	file, err := e.Folder.Open(name)
	if err != nil {
		return piece, err
	}
	defer file.Close()
	size, err := file.Size()
	header, unreadable := safetensors.Read(file, size)
	err = cmp.Or(err, unreadable, json.Unmarshal([]byte(header.Metadata[pieceKey]), &piece))
	if err == nil && piece.Cluster != e.cluster() {
		err = fmt.Errorf("it is from cluster %s", piece.Cluster)
	}
	if err == nil && header.Metadata[salvagedKey] != "" {
		err = errors.New("it was salvaged, and not exported")
	}
	if err == nil && piece.From != from { // The rows in a gap would pass for deleted.
		err = errors.New("it does not begin where the file before it ends")
	}
	if err != nil {
		return piece, fmt.Errorf("cannot go on from %s in %s: %w: export to a new folder", name, e.Folder, err)
	}
	return piece, nil
}

func (e Export) exportPiece(ctx context.Context, s slice, name string, from uint64, share float64) (Piece, error) {
	piece := Piece{Cluster: e.cluster(), File: name, Table: s.table.Name, From: from, Next: from}
	var pages []*freshetv1.ListResponse
	for len(pages) == 0 || piece.Next != 0 && piece.Bytes < e.FileBytes {
		page, err := patiently(ctx, e.Origin.List, &freshetv1.ListRequest{Table: s.table.Name, Partition: uint32(s.partition), From: piece.Next})
		if err != nil {
			return piece, err
		}
		bytes := len(page.Values) + 16*len(page.Ids)
		e.Progress.add(share*span(piece.Next, page.Next), len(page.Ids), bytes)
		pages, piece.Next, piece.Last = append(pages, page), page.Next, page.AsOf
		piece.Rows, piece.Bytes = piece.Rows+len(page.Ids), piece.Bytes+int64(bytes)
	}
	piece.First = pages[0].AsOf
	return piece, disk.Replace(e.Folder, name, func(w io.Writer) error { return e.writePiece(w, s.table, piece, pages) })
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
	ids, versions := make([]byte, 0, 8*piece.Rows), make([]byte, 0, 8*piece.Rows)
	for _, page := range pages {
		ids, _ = binary.Append(ids, binary.LittleEndian, page.Ids) // fails only on a type of no fixed size
		versions, _ = binary.Append(versions, binary.LittleEndian, page.Versions)
		values = append(values, page.Values)
	}
	add("ids", "I64", []int64{int64(piece.Rows)}, ids)
	add("versions", "I64", []int64{int64(piece.Rows)}, versions)
	if table.Dimension > 0 {
		add("weight", types[table.Format], []int64{int64(piece.Rows), elements(table.Format, table.Width())}, values...)
	}
	for _, page := range pages {
		if table.Dimension == 0 && len(page.Ids) > 0 {
			add(fmt.Sprint(page.Ids[0]), types[table.Format], []int64{elements(table.Format, len(page.Values))}, page.Values)
		}
	}
	for _, part := range append([][]byte{header.Encode()}, data...) {
		if _, err := w.Write(part); err != nil {
			return err
		}
	}
	return nil
}

func checksum(sum *xxh3.Hasher) string { return fmt.Sprintf("%016x", sum.Sum64()) }
