//go:build linux

package main

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/freshet/client"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

//go:embed clients.py
var pythonClients string

//go:embed overhear.py
var pythonOverhearing []byte

// A python is a process that holds the checkout's Python publishers and readers, and makes calls for the audit.
type python struct {
	mu sync.Mutex

	waiting map[int]chan pythonOutcome
	calls   int

	writing sync.Mutex
	input   *json.Encoder
}

type pythonCall struct {
	Call                      int
	Op, Client, Writer, Table string
	Addresses                 []string
	TLS                       string
	Timeout                   float64
	IDs                       []uint64
	Weights                   []float32
	Queries                   []client.Query
}

type pythonOutcome struct {
	Call               int
	More               bool // The call has been queued, and a second outcome follows.
	Values             []byte
	Versions           []uint64
	Tables             map[string]pythonRows
	Err                string
	Fenced, Unexpected bool
	Statuses           [][]byte // The errors that hosts sent during a lookup, as overhear.py took them from the connections.
}

// denials returns the refusals that were overheard during a lookup.
func (o pythonOutcome) denials() (denials []Denial) {
	for _, encoded := range o.Statuses {
		sent := status.New(codes.Unknown, "").Proto()
		must(proto.Unmarshal(encoded, sent))
		if refusal := notReady(status.ErrorProto(sent)); isOfAPartition(refusal) {
			denials = append(denials, Denial{refusal.Host, deniedBy(refusal)})
		} else if refusal != nil {
			denials = append(denials, Denial{Host: refusal.Host})
		}
	}
	return denials
}

// pythonRows is one table's part of the answer to a lookup.
type pythonRows struct {
	Values          []byte
	Versions        []uint64
	Found, Answered []bool
}

func (o pythonOutcome) err() error {
	if o.Fenced {
		return client.ErrFenced
	} else if o.Err != "" {
		return errors.New(o.Err)
	}
	return nil
}

func (r *run) startPython() *python {
	must(os.Mkdir(r.path("python"), 0o755))
	must(os.WriteFile(r.path("python", "overhear.py"), pythonOverhearing, 0o644))
	cmd := exec.Command(interpreter, "-c", pythonClients)
	cmd.Env = append(os.Environ(), "PYTHONPATH="+filepath.Join(checkout, "python", "src")+":"+r.path("python"), "PYTHONDONTWRITEBYTECODE=1", "OMP_NUM_THREADS=1")
	cmd.Stderr = get(os.Create(filepath.Join(r.out, "python.log")))
	p := &python{input: json.NewEncoder(get(cmd.StdinPipe())), waiting: map[int]chan pythonOutcome{}}
	output := json.NewDecoder(get(cmd.StdoutPipe()))
	if err := cmd.Start(); err != nil {
		fatal("%v: run `make test-python` once, or give --python", err)
	}
	go func() {
		for {
			var outcome pythonOutcome
			if err := output.Decode(&outcome); err != nil {
				fatal("the Python clients ended (%v): see python.log", cmd.Wait())
			}
			if outcome.Unexpected {
				r.crashed("the Python client raised %s at %s", outcome.Err, seconds(r.now()))
			}
			p.mu.Lock()
			p.waiting[outcome.Call] <- outcome
			if !outcome.More {
				delete(p.waiting, outcome.Call)
			}
			p.mu.Unlock()
		}
	}()
	return p
}

func (p *python) call(c pythonCall) <-chan pythonOutcome {
	outcomes := make(chan pythonOutcome, 2)
	p.mu.Lock()
	p.calls++
	c.Call, p.waiting[p.calls] = p.calls, outcomes
	p.mu.Unlock()
	p.writing.Lock()
	defer p.writing.Unlock()
	must(p.input.Encode(c))
	return outcomes
}

// trainInPython is train with the Python Publisher. One in three gives up on a batch after half a second.
func (r *run) trainInPython(ctx context.Context, writer string) {
	random := r.stream(writer)
	var trainers sync.WaitGroup
	defer trainers.Wait()
	for ctx.Err() == nil {
		open := pythonCall{Op: "open_publisher", Client: fmt.Sprint(writer, r.now()), Writer: writer,
			Addresses: addresses(r.origins()), TLS: r.path("certs", "trainer"), Timeout: pick(random, []float64{0.5, 20, 20})}
		if (<-r.python.call(open)).Err != "" {
			sleep(ctx, 200*time.Millisecond)
			continue
		}
		epoch, own := r.opened(writer), rand.New(rand.NewPCG(random.Uint64(), 0))
		life, end := context.WithCancel(ctx)
		trainers.Go(func() { r.trainInPythonUntilFenced(life, end, open, epoch, own) })
		sleep(life, between(random, 10, 30))
	}
}

func (r *run) trainInPythonUntilFenced(ctx context.Context, end func(), open pythonCall, epoch int, random *rand.Rand) {
	var waiting sync.WaitGroup
	defer waiting.Wait()
	defer func() { <-r.python.call(pythonCall{Op: "close", Client: open.Client}) }()
	sequence := 0
	next := func() *Batch {
		sequence++
		return &Batch{Writer: open.Writer, Epoch: epoch, Sequence: sequence, Impatient: open.Timeout < 1}
	}
	finish := func(b *Batch, outcome pythonOutcome) {
		if outcome.Err != "" && ctx.Err() != nil {
			outcome.Err = "canceled: " + outcome.Err
		}
		r.finish(b, outcome.Versions, outcome.err())
		if outcome.Fenced {
			end()
		}
	}
	for sleep(ctx, 100*time.Millisecond) {
		c := r.nextChange(random)
		call := pythonCall{Op: "prepare", Client: open.Client, Table: r.model.tables[c.table].name, IDs: r.model.ids(c.writes)}
		for _, row := range c.writes {
			call.Weights = append(call.Weights, r.model.train(random, row)...)
		}
		if len(c.writes) > 0 {
			prepared := <-r.python.call(call)
			if prepared.Err != "" {
				continue
			}
			b := next()
			r.note(b, change{c.table, c.writes, nil}, prepared.Values)
			outcomes := r.python.call(pythonCall{Op: "submit", Client: open.Client})
			if queued := <-outcomes; queued.More {
				waiting.Go(func() { finish(b, <-outcomes) })
			} else {
				finish(b, queued)
			}
		}
		// A delete waits for its answer. They are rare, so that many batches are in flight when a fault comes.
		if len(c.deletes) > 0 && random.IntN(40) == 0 {
			b := next()
			r.note(b, change{c.table, nil, c.deletes}, nil)
			finish(b, <-r.python.call(pythonCall{Op: "delete", Client: open.Client, Table: call.Table, IDs: r.model.ids(c.deletes)}))
		}
	}
}

// pythonReader opens a Python Reader, and returns a function that makes and records one lookup.
// That Reader does not say which host answered. So its answers are put down to a host that may go backward.
func (r *run) pythonReader(site int, timeout time.Duration) (lookUp func(...query)) {
	name := fmt.Sprintf("python-%s-%v", sites[site], timeout)
	open := pythonCall{Op: "open_reader", Client: name, Addresses: addresses(r.find(site, "relay")), TLS: r.path("certs", "reader"), Timeout: timeout.Seconds()}
	must((<-r.python.call(open)).err())
	var host int
	r.update(func(record *Record) {
		host = len(record.Hosts)
		record.Hosts = append(record.Hosts, Host{Name: name, Amnesiac: true, Retired: true})
	})
	return func(queries ...query) {
		call := pythonCall{Op: "lookup", Client: name}
		for _, q := range queries {
			call.Queries = append(call.Queries, client.Query{Table: r.model.tables[q.table].name, IDs: r.model.ids(q.rows)})
		}
		sent := r.now()
		outcome := <-r.python.call(call)
		got := r.now()
		var answers []Answer
		var missing []int
		for _, q := range queries {
			a := Answer{Kind: lookup, Host: host, Table: q.table, Sent: sent, Got: got}
			result := outcome.Tables[r.model.tables[q.table].name]
			for i, value := range split(result.Values, nil, len(q.rows)) {
				if len(result.Answered) == 0 || !result.Answered[i] {
					missing = append(missing, r.model.rows[q.rows[i]].Partition)
					continue
				}
				s := Seen{Row: q.rows[i], Version: result.Versions[i]}
				if result.Found[i] {
					s.Hash = hash(value)
				}
				a.Rows = append(a.Rows, s)
			}
			answers = append(answers, a)
		}
		r.update(func(record *Record) {
			record.Lookups++
			record.Answers = append(record.Answers, answers...)
			if outcome.Err != "" || len(missing) > 0 {
				slices.Sort(missing)
				record.Failures = append(record.Failures, Failure{sites[site], sent, got, slices.Compact(missing), "in Python: " + outcome.Err, outcome.denials(), true})
			}
		})
	}
}
