package bench

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

var (
	trainers    = flag.Int("trainers", 1024, "how many trainers BenchmarkIntakeOpen starts")
	openTimeout = flag.Duration("open-timeout", time.Minute, "how long they may take")
)

const (
	// trainersPerProcess keeps each process far below its limit of descriptors.
	trainersPerProcess = 64
	// jobVariable has a trainerJob as JSON, and makes the test binary run that in place of the benchmarks.
	jobVariable = "FRESHET_BENCH_TRAINERS"
	// firstBatchRows is enough to touch nearly every group.
	firstBatchRows = 500
)

// trainerJob is one process's share of the trainers.
type trainerJob struct {
	Origins         []string
	TLS             string
	First, End      int
	Start, Deadline time.Time
}

// trainerOutcome is how such a share has fared. The times are those of its slowest trainer, from the start.
type trainerOutcome struct {
	Opened, Published       int
	OpenTime, PublishedTime time.Duration
	Dials                   int64
	CPU                     time.Duration
	Failure                 string
}

func TestMain(m *testing.M) {
	if folder := os.Getenv(echoVariable); folder != "" {
		fmt.Fprintln(os.Stderr, serveEcho(folder))
		os.Exit(1)
	}
	encoded := os.Getenv(jobVariable)
	if encoded == "" {
		os.Exit(m.Run())
	}
	if err := runTrainers(encoded); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// BenchmarkIntakeOpen starts many trainers at one instant, in the shape of BenchmarkFullShape.
// Each publishes one batch as soon as it has opened, so work that opening only puts off is counted too.
func BenchmarkIntakeOpen(b *testing.B) {
	c := startFullShape(b)
	job := trainerJob{Origins: local.Addresses(c.Origins), TLS: c.Credentials(trust.Trainer), Start: time.Now().Add(3 * time.Second)}
	job.Deadline = job.Start.Add(*openTimeout)
	var processes []*json.Decoder
	for ; job.First < *trainers; job.First = job.End {
		job.End = min(job.First+trainersPerProcess, *trainers)
		processes = append(processes, startTrainers(b, job))
	}
	time.Sleep(time.Until(job.Start))
	before := c.totals()

	var all trainerOutcome
	for _, process := range processes {
		var some trainerOutcome
		must(b, process.Decode(&some))
		all.add(some)
	}
	b.ReportMetric(all.OpenTime.Seconds(), "open-s")
	b.ReportMetric(all.PublishedTime.Seconds(), "published-s")
	b.ReportMetric(float64(all.Dials)/float64(*trainers), "dials/trainer")
	b.ReportMetric(all.CPU.Seconds(), "trainers-cpu-s")
	spent := c.totals()
	for unit := range spent {
		spent[unit] -= before[unit]
		b.ReportMetric(spent[unit], unit)
	}
	if all.Published < *trainers {
		b.Logf("the trainers took %.0f s of CPU, and the nodes %v", all.CPU.Seconds(), spent) // a failure hides the metrics
		b.Fatalf("%d trainers opened and %d published, after %d dials. One failed with: %.300s", all.Opened, all.Published, all.Dials, all.Failure)
	}
	c.checkFirstBatches()
}

// totals returns, by unit, what the nodes have spent so far, and how often they have lost their footing.
func (c *cluster) totals() map[string]float64 {
	totals := map[string]float64{
		"origin-cpu-s":  math.Round(c.usage(c.Origins).cpuSeconds),
		"regions-cpu-s": math.Round(c.usage(slices.Concat(c.allRelays(), c.Hosts)).cpuSeconds),
	}
	for _, origin := range c.Origins {
		log := origin.Log(math.MaxInt32)
		totals["leaders-lost"] += float64(strings.Count(log, "no longer leading"))
		totals["links-lost"] += float64(strings.Count(log, "disconnected"))
	}
	return totals
}

func (o *trainerOutcome) add(other trainerOutcome) {
	o.Opened += other.Opened
	o.Published += other.Published
	o.Dials += other.Dials
	o.CPU += other.CPU
	o.OpenTime = max(o.OpenTime, other.OpenTime)
	o.PublishedTime = max(o.PublishedTime, other.PublishedTime)
	if other.Failure != "" {
		o.Failure = other.Failure
	}
}

// checkFirstBatches reads one row of each trainer back.
func (c *cluster) checkFirstBatches() {
	origin, err := client.DialOrigin(c.b.Context(), local.Addresses(c.Origins), c.As(trust.Trainer))
	must(c.b, err)
	defer origin.Close()
	var ids []uint64
	for trainer := range *trainers {
		ids = append(ids, firstBatch(trainer).IDs[0])
	}
	rows, err := origin.Read(c.b.Context(), "items", ids)
	must(c.b, err)
	for trainer, row := range rows {
		if string(row.Value) != string(client.Encode(nil, client.FP32, []float32{float32(trainer)})) {
			c.b.Fatalf("the origin does not have the batch of trainer %d", trainer)
		}
	}
}

func firstBatch(trainer int) client.Batch {
	batch := client.Batch{Table: "items"}
	for row := range firstBatchRows {
		batch.IDs = append(batch.IDs, uint64(trainer*firstBatchRows+row))
		batch.Weights = append(batch.Weights, float32(trainer))
	}
	return batch
}

// startTrainers returns the output of a process that stays connected until the benchmark ends.
func startTrainers(b *testing.B, job trainerJob) *json.Decoder {
	encoded, err := json.Marshal(job)
	must(b, err)
	process := exec.Command(os.Args[0])
	process.Env = append(os.Environ(), jobVariable+"="+string(encoded), "GOMAXPROCS=2")
	process.Stderr = os.Stderr
	input, err := process.StdinPipe()
	must(b, err)
	output, err := process.StdoutPipe()
	must(b, err)
	must(b, process.Start())
	b.Cleanup(func() {
		input.Close()
		must(b, process.Wait())
	})
	return json.NewDecoder(output)
}

// runTrainers writes a trainerOutcome, and returns when its input is closed.
func runTrainers(encoded string) error {
	var job trainerJob
	if err := json.Unmarshal([]byte(encoded), &job); err != nil {
		return err
	}
	security, err := client.TLS(job.TLS)
	if err != nil {
		return err
	}
	var dials atomic.Int64
	counting := grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		dials.Add(1)
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	})
	time.Sleep(time.Until(job.Start))
	outcomes := make([]trainerOutcome, job.End-job.First)
	var running sync.WaitGroup
	for i := range outcomes {
		running.Go(func() { outcomes[i] = job.runTrainer(job.First+i, security, counting) })
	}
	running.Wait()

	var used syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &used); err != nil {
		return err
	}
	all := trainerOutcome{Dials: dials.Load(), CPU: time.Duration(used.Utime.Nano() + used.Stime.Nano())}
	for _, one := range outcomes {
		all.add(one)
	}
	if err := json.NewEncoder(os.Stdout).Encode(all); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, os.Stdin)
	return err
}

func (job trainerJob) runTrainer(trainer int, options ...grpc.DialOption) trainerOutcome {
	ctx, cancel := context.WithDeadline(context.Background(), job.Deadline)
	defer cancel()
	publisher, err := client.NewPublisher(ctx, job.Origins, fmt.Sprint("trainer-", trainer), options...)
	if err != nil {
		return trainerOutcome{Failure: err.Error()}
	}
	outcome := trainerOutcome{Opened: 1, OpenTime: time.Since(job.Start)}
	if _, err := publisher.Publish(ctx, firstBatch(trainer)); err != nil {
		outcome.Failure = err.Error()
		return outcome
	}
	outcome.Published = 1
	outcome.PublishedTime = time.Since(job.Start)
	return outcome
}
