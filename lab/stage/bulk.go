package stage

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/lab/cluster"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/tally"
	"github.com/larkfeed/freshet/lab/traffic"
)

// importedTable is what a scenario's import fills. Nobody trains it, and its ids count from 0.
var importedTable = cluster.Table{Name: "imported", Format: "fp16", Dimension: 128}

const (
	importedRowBytes = 256
	// importedChunk is how many rows are drawn, or looked up, at a time.
	importedChunk = 2048
)

// tables returns the workload's tables, and those to import and to expire.
func (s *stage) tables() []cluster.Table {
	tables := cluster.Tables(s.laws, s.Precision)
	if s.Import != nil && !s.Import.Release && !s.Import.Churn {
		tables = append(tables, importedTable)
	}
	if s.drawsExpiry() {
		tables = append(tables, expiringTable)
	}
	return tables
}

func (s *stage) importedChunks() int {
	return max(1, int(s.Import.Scale*float64(s.Size)/importedRowBytes/importedChunk+0.5))
}

// importedValues returns the same rows for a chunk whenever it is called.
func (s *stage) importedValues(chunk int) []byte {
	random := rand.New(rand.NewPCG(s.Seed, uint64(chunk)))
	weights := make([]float32, importedChunk*importedTable.Dimension)
	for i := range weights {
		weights[i] = float32(0.1 * random.NormFloat64())
	}
	return client.Encode(nil, client.FP16, weights)
}

func (s *stage) importPath() string { return filepath.Join(s.scratch, "imported.safetensors") }

// writeImport makes the file that the scenario imports, if it does.
func (s *stage) writeImport(context.Context) error {
	if s.Import == nil {
		return nil
	}
	if s.Import.Release {
		return s.writeRetrained()
	}
	file, err := os.Create(s.importPath())
	if err != nil {
		return err
	}
	rows := s.importedChunks() * importedChunk
	header := fmt.Sprintf(`{"%s.weight":{"dtype":"F16","shape":[%d,%d],"data_offsets":[0,%d]}}`,
		importedTable.Name, rows, importedTable.Dimension, rows*importedRowBytes)
	buffer := bufio.NewWriter(file) // Flush returns its first error
	buffer.Write(binary.LittleEndian.AppendUint64(nil, uint64(len(header))))
	buffer.WriteString(header)
	for chunk := range s.importedChunks() {
		buffer.Write(s.importedValues(chunk))
	}
	return errors.Join(buffer.Flush(), file.Close())
}

// playImport runs `freshet import`, and notes when every region had all of its rows. If the run ends first, it notes nothing.
func (s *stage) playImport(whole context.Context) error {
	if s.Import == nil {
		return nil
	}
	ctx, cancel := context.WithDeadline(whole, s.start.Add(s.Real(s.Length())))
	defer cancel()
	if !sleep(ctx, time.Until(s.start.Add(s.Real(s.importBegins())))) {
		return nil
	}
	log, err := os.Create(filepath.Join(s.logs(), "import.log"))
	if err != nil {
		return err
	}
	defer log.Close()
	err = s.runImport(ctx, whole, log)
	switch {
	case err == nil:
	case ctx.Err() != nil:
		s.note("the import was not over when the run ended: see %s", log.Name())
	default:
		return fmt.Errorf("the import failed (see %s): %w", log.Name(), err)
	}
	return nil
}

func (s *stage) runImport(ctx, whole context.Context, log io.Writer) error {
	readers := map[string]*client.Reader{}
	for _, region := range s.RegionNames() {
		reader, err := traffic.DialReader(ctx, s.cluster.Addresses(scenario.Relay, region), cluster.From(s.clients[region]), s.cluster.As.Reader)
		if err != nil {
			return err
		}
		defer reader.Close()
		readers[region] = reader.Reader
	}
	awaitEverywhere := func() error {
		regions, ctx := errgroup.WithContext(ctx)
		for region, reader := range readers {
			regions.Go(func() error { return s.awaitImported(ctx, region, reader) })
		}
		return regions.Wait()
	}
	if s.Import.Churn {
		return s.churnReleases(ctx, log, readers)
	}
	if !s.Import.Release {
		if err := s.cluster.Command(ctx, log, "import", s.importPath()); err != nil {
			return err
		}
		if err := awaitEverywhere(); err != nil {
			return err
		}
		s.loadedAt = s.now()
		return nil
	}
	if err := s.importRelease(ctx, log); err != nil {
		return err
	}
	s.loadedAt = s.now()
	return s.switchOver(ctx, whole, log, readers)
}

func (s *stage) importBegins() time.Duration {
	return s.WarmUp.Model(s.Setting) + s.Import.At.Model(s.Setting)
}

// awaitImported returns once a region has served each imported row, and checks their bytes.
func (s *stage) awaitImported(ctx context.Context, region string, reader *client.Reader) error {
	for chunk := range s.importedChunks() {
		want := s.importedValues(chunk)
		var missing []uint64
		for i := range importedChunk {
			missing = append(missing, uint64(chunk*importedChunk+i))
		}
		for len(missing) > 0 {
			if rows, err := reader.Lookup(ctx, importedTable.Name, missing); err == nil {
				missing = s.checkImported(region, rows, want)
				if len(missing) > 0 && s.Import.Churn {
					s.violate(tally.Fresh, "%s answered from the new release without its row %d", region, missing[0])
				}
			}
			if len(missing) > 0 && !sleep(ctx, 100*time.Millisecond) {
				return ctx.Err()
			}
		}
	}
	return nil
}

// checkImported compares rows with their chunk, and returns the ids of those that have yet to arrive.
func (s *stage) checkImported(region string, rows *client.Rows, chunk []byte) (missing []uint64) {
	for i, id := range rows.IDs {
		if rows.Value(i) == nil {
			missing = append(missing, id)
		} else if !bytes.Equal(rows.Value(i), chunk[id%importedChunk*importedRowBytes:][:importedRowBytes]) {
			s.violate(tally.Published, "%s served row %d of %s with other bytes than were imported", region, id, importedTable.Name)
		}
	}
	return missing
}

// reviewImport says how long the import took, and what it cost the live rows meanwhile.
func (r *review) reviewImport() {
	if r.Import != nil && r.Import.Churn {
		r.set("releases_read", float64(r.releasesRead))
	}
	if r.loadedAt == 0 {
		return
	}
	if r.switched {
		r.set("requests_ranked", float64(r.ranked.requests.Load()))
		r.set("ranked_rows_failed", float64(r.ranked.rowsFailed.Load()))
		r.set("switch_real_s", r.longestSwitch.Seconds())
	}
	r.set("loaded_after_s", (r.loadedAt - r.importBegins()).Seconds())
	r.set("loading_mean_staleness_s", r.result.Numbers(r.importBegins(), r.loadedAt).Figures.MeanStaleness)
}
