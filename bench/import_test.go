package bench

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// BenchmarkImport imports a checkpoint of -size MB into an empty cluster, with one region on an open link.
func BenchmarkImport(b *testing.B) {
	rows := uint64(*size) * 1e6 / intakeRowBytes
	program, checkpoint := freshet(b), filepath.Join(b.TempDir(), "model.safetensors")
	writeCheckpoint(b, checkpoint, rows)
	c := &cluster{b: b}
	var err error
	c.Cluster, err = local.Start(local.Plan{
		Binary: program, Folder: b.TempDir(), Origins: 3, Regions: []string{"europe"}, Shards: 1, Budget: unlimited,
		Settings: "cluster: bench\ntables: [{name: items, format: fp16, dimension: 128, precision: exact}]\n",
	})
	must(b, err)
	b.Cleanup(c.Stop)
	must(b, c.AwaitReady(b.Context()))

	tool, began := exec.Command(program, "import", checkpoint, "--config", c.ConfigPath), time.Now()
	peak := runWatched(b, tool)
	gigabytes := float64(*size) / 1e3
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(*size)/time.Since(began).Seconds(), "import-MB/s")
	b.ReportMetric((tool.ProcessState.UserTime()+tool.ProcessState.SystemTime()).Seconds()/gigabytes, "tool-cpu-s/GB")
	b.ReportMetric(c.usage(c.Origins).cpuSeconds/gigabytes, "origin-cpu-s/GB")
	b.ReportMetric(float64(peak)/1e6, "tool-peak-MB")

	origin, err := client.DialOrigin(b.Context(), local.Addresses(c.Origins))
	must(b, err)
	defer origin.Close()
	ids := []uint64{0, rows - 1}
	for range 10_000 {
		ids = append(ids, rand.Uint64N(rows))
	}
	imported, err := origin.Read(b.Context(), "items", ids)
	must(b, err)
	for i, id := range ids {
		if !bytes.Equal(imported[i].Value, appendCheckpointRow(nil, id)) {
			b.Fatalf("the origin does not have the checkpoint's row %d", id)
		}
	}
}

func writeCheckpoint(b *testing.B, path string, rows uint64) {
	file, err := os.Create(path)
	must(b, err)
	header := fmt.Sprintf(`{"items.weight":{"dtype":"F16","shape":[%d,128],"data_offsets":[0,%d]}}`, rows, rows*intakeRowBytes)
	out := bufio.NewWriterSize(file, 1<<20)
	_, _ = out.Write(append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header...)) // Flush has any error
	for id := range rows {
		_, _ = out.Write(appendCheckpointRow(out.AvailableBuffer(), id))
	}
	must(b, out.Flush())
	must(b, file.Sync()) // or the origin's first syncs would wait for it
	must(b, file.Close())
}

func appendCheckpointRow(row []byte, id uint64) []byte {
	random := rand.NewPCG(id, 1)
	for range intakeRowBytes / 8 {
		row = binary.LittleEndian.AppendUint64(row, random.Uint64()&0xbfff_bfff_bfff_bfff) // finite weights
	}
	return row
}
