package stage

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/lab/traffic"
	"github.com/larkfeed/freshet/lab/workload"
)

// retrained is the release that a scenario's import may fill. It has the workload's tables, and a traffic of its own; see second.go.
const retrained, baseRelease = "retrained", "base"

// rankEvery is the real time between two requests of a ranker that follows the switches.
const rankEvery = 20 * time.Millisecond

// ranked counts those requests, and their rows that failed.
type ranked struct{ requests, rowsFailed atomic.Int64 }

// writeRetrained makes the checkpoint that the new release's trainer starts from.
func (s *stage) writeRetrained() error {
	options := s.second.options
	model, err := workload.NewModel(options.Workload, options.Size, options.Seed, options.Slice)
	if err != nil {
		return err
	}
	ids, values := map[string][]byte{}, map[string][]byte{}
	var weights []float32
	for row := range model.Rows() {
		weights = model.AppendWeights(weights[:0], row)
		if table, id := model.Name(row); len(weights) > 0 {
			ids[table] = binary.LittleEndian.AppendUint64(ids[table], id)
			values[table] = client.Encode(values[table], client.FP32, weights)
		}
	}
	tensors := map[string]any{}
	var data []byte
	add := func(name, dtype string, content []byte, shape ...int) {
		tensors[name] = map[string]any{"dtype": dtype, "shape": shape, "data_offsets": []int{len(data), len(data) + len(content)}}
		data = append(data, content...)
	}
	for _, table := range options.Workload.Tables {
		if table.Dense {
			return errors.New("import: a release needs a workload without dense layers")
		}
		rows := len(ids[table.Name]) / 8
		add(table.Name+".ids", "U64", ids[table.Name], rows)
		add(table.Name+".weight", "F32", values[table.Name], rows, table.Dimension)
	}
	header, err := json.Marshal(tensors)
	if err != nil {
		return err
	}
	return os.WriteFile(s.importPath(), slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header, data), 0o644)
}

// importRelease returns once status shows every region ready for the new release.
func (s *stage) importRelease(ctx context.Context, log io.Writer) error {
	create := []string{"release", "create", retrained}
	if s.Import.Share > 0 {
		create = append(create, "--share", fmt.Sprint(s.Import.Share))
	}
	for _, command := range [][]string{create, {"import", s.importPath(), "--release", retrained}, {"release", "complete", retrained}} {
		if err := s.cluster.Command(ctx, log, command...); err != nil {
			return err
		}
	}
	isUnready := func(there *freshetv1.RegionRelease) bool { return !there.Ready }
	for sleep(ctx, 200*time.Millisecond) {
		status, _ := s.cluster.Status(ctx)
		for _, release := range status.GetReleases() {
			if release.Name == retrained && !slices.ContainsFunc(release.Regions, isUnready) {
				return nil
			}
		}
	}
	return ctx.Err()
}

// switchOver makes the imported release live, and trains it until the run ends. The old release's readers go on
// meanwhile, and each region has a ranker that reads whichever is live. ctx ends with the run, and whole outlasts it.
func (s *stage) switchOver(ctx, whole context.Context, log io.Writer, readers map[string]*client.Reader) error {
	if err := s.second.Load(ctx); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var players errgroup.Group
	for region, reader := range readers {
		players.Go(func() error { s.rank(ctx, region, reader); return nil })
	}
	all := s.RegionNames()
	promote := func(release string, regions []string) func() error {
		return func() error { return s.promote(ctx, log, readers, release, regions) }
	}
	trainNewRelease := func() error {
		s.second.ran = max(s.Length()-s.now(), time.Second)
		players.Go(func() error { return s.second.Run(whole, time.Now(), s.second.ran) })
		return nil
	}
	stopOldTrainer := func() error { return s.traffic.StopTraining(whole) }
	for _, step := range []func() error{stopOldTrainer, promote(retrained, all), trainNewRelease, promote(baseRelease, all[:1]), promote(retrained, all[:1])} {
		if err := step(); err != nil {
			stop()
			return errors.Join(err, players.Wait())
		}
	}
	s.switched = true
	return players.Wait()
}

func (s *stage) rank(ctx context.Context, region string, reader *client.Reader) {
	for sleep(ctx, rankEvery) {
		live, judge := reader.Live(), s.traffic
		if live.Release() == retrained {
			judge = s.second.Traffic
		}
		s.ranked.rowsFailed.Add(int64(judge.Rank(ctx, region, traffic.FreshetReader{Reader: live})))
		s.ranked.requests.Add(1)
	}
}

// promote notes the real time from the start of the command until the regions' readers had followed it.
func (s *stage) promote(ctx context.Context, log io.Writer, readers map[string]*client.Reader, release string, regions []string) error {
	command := []string{"release", "promote", release}
	for _, region := range regions {
		command = append(command, "--region", region)
	}
	began := time.Now()
	if err := s.cluster.Command(ctx, log, command...); err != nil {
		return err
	}
	for _, region := range regions {
		if err := awaitLive(ctx, readers[region], release); err != nil {
			return err
		}
	}
	s.longestSwitch = max(s.longestSwitch, time.Since(began))
	return nil
}

func awaitLive(ctx context.Context, reader *client.Reader, release string) error {
	for reader.Live().Release() != release {
		if !sleep(ctx, 20*time.Millisecond) {
			return ctx.Err()
		}
	}
	return nil
}
