package e2e

import (
	"bytes"
	"context"
	byteorder "encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// flipRounds is off by default: no seed can repeat a run, and some memory has no check (journal/random-flips.md),
// so a rare failure would block an unrelated change. Turn it on after a change to what nodes keep in memory.
// flipRounds looks for flips that nothing checks: 68 rounds, of 6,800 flips in all, gave no wrong answer. It is zero by default
// because the flips are random, and may crash or hang a node. Raise it after changing how rows are kept. See
// journal/bugs/flips-that-nothing-checks.md.
var flipRounds = flag.Int("flip-rounds", 0, "how many clusters TestRandomFlipsGiveNoWrongAnswer runs")

const (
	flipsInRound = 100
	flipEvery    = 100 * time.Millisecond
	flipBound    = 10 * time.Second
)

// Each round flips bits anywhere in the writable memory of a cluster under load. Nodes may crash or refuse.
func TestRandomFlipsGiveNoWrongAnswer(t *testing.T) {
	if *flipRounds == 0 {
		t.Skip("give -flip-rounds")
	}
	for round := range *flipRounds {
		t.Run(fmt.Sprint(round), flipRound)
	}
}

func flipRound(t *testing.T) {
	plan := smallest()
	plan.Binary = plainBinary
	plan.Settings += fmt.Sprintf("\nstaleness: {target: 6s, bound: %v}", flipBound)
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	c.must(trainer.change(c.ctx, rowsInTable))
	c.awaitEqual(trainer)

	var answered atomic.Int64
	stops := []func(){c.inBackground(func() error { return trainer.step(c.ctx) })}
	rankers := map[*local.Process]*hostRanker{}
	for _, node := range c.Serving("europe") {
		host, err := client.DialHost(c.ctx, node.Address, c.As(trust.Reader))
		c.must(err)
		defer host.Close()
		r := &hostRanker{newRanker(nil, trainer), host, &answered}
		rankers[node] = r
		stops = append(stops, c.inBackground(func() error { _, err := r.lookUpAll(c.ctx); return err }))
	}
	crashes, repairs, stuck := 0, 0, 0
	restartCrashed := func() {
		for _, node := range c.Processes() {
			if node.Err() != nil {
				crashes++
				node.Kill()
				c.must(node.Start())
			}
		}
	}
	for flipped := 0; flipped < flipsInRound; time.Sleep(flipEvery) {
		restartCrashed()
		nodes := c.Processes()
		if flipAnywhere(nodes[rand.IntN(len(nodes))].ID()) == nil {
			flipped++
		}
	}
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for _, stop := range stops {
			stop()
		}
	}()
	for waiting := true; waiting; {
		select {
		case <-stopped:
			waiting = false
		case <-time.After(flipEvery):
			restartCrashed()
		}
	}

	quiet := time.Now()
	for node, r := range rankers {
		for ; ; time.Sleep(flipEvery) {
			restartCrashed()
			overdue := time.Since(quiet) > flipBound
			behind, err := r.lookUpAll(c.ctx)
			c.must(err)
			if behind == nil {
				behind = trainer.checkHost(c.ctx, node.Address, c.As(trust.Reader))
			}
			if behind == nil {
				break
			}
			if overdue && errors.Is(behind, errNotLatest) {
				t.Fatalf("%s: %v", node.Name, behind)
			}
			if time.Since(quiet) > 3*flipBound {
				stuck++
				t.Logf("%s has not recovered: %v", node.Name, behind)
				break
			}
		}
	}
	if stuck > 0 {
		status, _ := c.command("status")
		t.Logf("status says:\n%s", status)
	}
	for _, node := range c.Processes() {
		if stuck > 0 {
			t.Logf("the log of %s ends:\n%s", node.Name, node.Log(15))
		}
		repairs += strings.Count(node.Log(10000), "found damage in memory")
		node.Kill() // a flip may crash it yet
	}
	t.Logf("flips=%d crashes=%d repairs=%d stuck=%d rows=%d", flipsInRound, crashes, repairs, stuck, answered.Load())
}

var errNotLatest = errors.New("an answer is not the latest")

// hostRanker asks one host, which may refuse.
type hostRanker struct {
	*ranker
	host     *client.Host
	answered *atomic.Int64
}

// lookUpAll checks the answer for every row. behind is a refusal, or errNotLatest, and wrong a broken promise.
func (r *hostRanker) lookUpAll(ctx context.Context) (behind, wrong error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	for _, table := range r.host.Tables() {
		ids := make([]uint64, rowsInTable)
		for i := range ids {
			ids[i] = idOf(i)
		}
		rows, err := r.host.Lookup(ctx, table.Name, ids)
		if err != nil {
			behind = errors.Join(behind, err)
			continue
		}
		if err := r.check(rows); err != nil {
			return nil, err
		}
		r.answered.Add(int64(len(ids)))
		r.trainer.mutex.Lock()
		for i, id := range ids {
			if name := (rowName{table.Name, id}); !bytes.Equal(rows.Value(i), r.trainer.latest(name).value) {
				behind = errors.Join(behind, fmt.Errorf("%w: %v at version %d", errNotLatest, name, rows.Versions[i]))
				break
			}
		}
		r.trainer.mutex.Unlock()
	}
	return behind, nil
}

// flipAnywhere flips a bit of a word that is resident, writable and not zero, since most zeros are not in use.
func flipAnywhere(process int) error {
	pages, err := residentPages(process)
	if err != nil {
		return err
	}
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", process), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer memory.Close()
	for range min(len(pages), 1000) {
		var word [8]byte
		address := pages[rand.IntN(len(pages))] + 8*rand.Int64N(int64(os.Getpagesize()/8))
		if _, err := memory.ReadAt(word[:], address); err != nil || word == [8]byte{} {
			continue
		}
		bit := rand.IntN(64)
		_, err := memory.WriteAt([]byte{word[bit/8] ^ 1<<(bit%8)}, address+int64(bit/8))
		return err
	}
	return errors.New("found nothing to flip")
}

func residentPages(process int) (pages []int64, err error) {
	mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", process))
	if err != nil {
		return nil, err
	}
	pagemap, err := os.Open(fmt.Sprintf("/proc/%d/pagemap", process))
	if err != nil {
		return nil, err
	}
	defer pagemap.Close()
	size := int64(os.Getpagesize())
	for line := range strings.Lines(string(mappings)) {
		var start, end int64
		var access string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &start, &end, &access); err != nil || access != "rw-p" {
			continue
		}
		entries := make([]byte, (end-start)/size*8)
		_, _ = pagemap.ReadAt(entries, start/size*8) // what cannot be read counts as absent
		for page := range (end - start) / size {
			if present := byteorder.LittleEndian.Uint64(entries[8*page:])>>63 == 1; present {
				pages = append(pages, start+page*size)
			}
		}
	}
	return pages, nil
}
