package precision

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
	"github.com/larkfeed/freshet/internal/publishing/tradeoff"
)

// A world is a trainer, one link and one region, a second at a time.
// It has the real rounding, order of rows, coder and controller, and no latency.

const (
	target        = 10 * time.Minute
	initialRMS    = 0.1
	waitingWeight = 10
)

// laws say how a table is trained and read.
type laws struct {
	format          row.Format
	rows, dimension int
	// churn is the share of rows that change in a minute, and skew how unequally.
	churn, skew float64
	// size scales the steps, and reads is the table's share of the lookups.
	size, reads float64
	// readsCold has the rows that are written least be read most.
	readsCold bool
	exact     bool
}

// usual is like the lab's reference workload.
func usual() laws {
	return laws{format: row.FP16, rows: 40_000, dimension: 128, churn: 0.06, skew: 1.05, size: 0.3, reads: 1}
}

type trainedRow struct {
	weights           []float32
	published, served []byte
	step, reads       float64
	// since is when the region began to lack the row, if it does.
	since  time.Duration
	lacked bool
	// The squared distances of the published and the served row from the trainer's.
	rounding, total float64
}

type trainedTable struct {
	Table
	number uint32
	rows   []trainedRow
	// writes and reads are running sums of the rows' rates, to draw rows from.
	writes, reads []float64
	survey        Survey
}

type world struct {
	random *rand.Rand
	now    time.Duration
	tables []*trainedTable
	// budget is in bits a second. credit is the bytes that may be sent now.
	budget, credit float64
	// pace multiplies the rate of training, and publishEvery is how long the trainer gathers rows.
	pace         float64
	publishEvery time.Duration
	gathered     map[priority.Ticket]bool
	cut          bool
	heldBack     float64
	senders      int

	planner *priority.Planner
	queue   priority.Queue
	lacked  map[priority.Ticket]bool
	encoder coding.Encoder

	sampler    *Sampler
	controller *Controller
	// steer returns the grids for the next period.
	steer    func(tables []Table) []grid.Grid
	expected tradeoff.Outcome
	// rounding and total are the errors of this moment.
	rounding, total float64
	sums            figures
}

// figures are means over some time, but for worst, moves and coarsest.
type figures struct {
	staleness, worst, rounding, total, used float64
	moves                                   int
	// coarsest is the largest level of the first table.
	coarsest float64
}

func (f figures) weighted() float64 { return f.rounding + waitingWeight*(f.total-f.rounding) }

// level is the logarithm of a grid's typical step.
func level(g grid.Grid) float64 { return math.Log2(g.Step) - g.FinerShare }

// newWorld has the region hold the whole model. A budgetScale of 1 carries 2.5% of that in a minute.
func newWorld(seed uint64, budgetScale float64, all ...laws) *world {
	w := &world{
		random: rand.New(rand.NewPCG(seed, 7)), now: time.Hour, pace: 1, publishEvery: time.Second,
		gathered: map[priority.Ticket]bool{}, lacked: map[priority.Ticket]bool{},
		planner: priority.NewPlanner(target, 15*time.Minute), sampler: NewSampler(seed),
	}
	w.queue = w.planner.NewQueue(priority.Priority)
	w.sampler.SetEnabled(true)
	w.sampler.SetCurrent(0, true)
	w.sampler.Take()
	w.replaceController()
	w.steer = func(tables []Table) []grid.Grid {
		decision := w.controller.Decide(Settings{BitsPerSecond: w.budget, WaitingWeight: waitingWeight, HeldBack: w.heldBack, Senders: w.senders}, tables)
		w.expected = decision.Expected
		return decision.Grids
	}
	for _, l := range all {
		w.addTable(l)
		w.budget += budgetScale * 0.025 / 60 * 8 * float64(l.rows*l.format.Bytes(l.dimension))
	}
	return w
}

func (w *world) replaceController() {
	w.controller = NewController(partition.Shape{Partitions: 1, Groups: 1}, target)
}

func (w *world) addTable(l laws) {
	id := row.NewTable(string(rune('a'+len(w.tables))), l.format, l.dimension)
	t := &trainedTable{Table: Table{Record: Record{Table: id}, Auto: !l.exact, Weight: 1}, number: uint32(len(w.tables))}
	w.tables = append(w.tables, t)
	rates, reads := writeRates(l), make([]float64, l.rows)
	var allReads float64
	for i := range reads {
		reads[i] = rates[i]
		if l.readsCold {
			reads[i] = rates[(i+l.rows/2)%l.rows]
		}
		reads[i] *= math.Exp(0.7 * w.random.NormFloat64())
		allReads += reads[i]
	}
	var writeSum, readSum float64
	for i, rate := range rates {
		r := trainedRow{weights: make([]float32, l.dimension), reads: l.reads * reads[i] / allReads}
		r.step = initialRMS * l.size * math.Exp(0.5*w.random.NormFloat64()) / math.Sqrt(1+86400*rate)
		w.move(&r, initialRMS)
		r.published = weight.Pack(nil, l.format, r.weights)
		r.served = r.published
		writeSum, readSum = writeSum+rate, readSum+r.reads
		t.rows, t.writes, t.reads = append(t.rows, r), append(t.writes, writeSum), append(t.reads, readSum)
		w.planner.Created(w.now, priority.Ref{Table: t.number, Slot: uint32(i)})
	}
}

func writeRates(l laws) []float64 {
	rates := make([]float64, l.rows)
	for i := range rates {
		rates[i] = math.Pow(float64(i)/float64(l.rows)+0.0005, -l.skew)
	}
	low, high := 1e-9, 10.0
	for range 25 {
		middle, changed := math.Sqrt(low*high), 0.0
		for _, rate := range rates {
			changed -= math.Expm1(-60 * middle * rate)
		}
		if changed < l.churn*float64(l.rows) {
			low = middle
		} else {
			high = middle
		}
	}
	for i := range rates {
		rates[i] *= low
	}
	return rates
}

func (w *world) move(r *trainedRow, deviation float64) {
	for i := range r.weights {
		r.weights[i] += float32(deviation * w.random.NormFloat64())
	}
}

const ticketsPerTable = 1 << 17

func (w *world) find(ticket priority.Ticket) (*trainedTable, *trainedRow, priority.Ref) {
	t, slot := w.tables[ticket/ticketsPerTable], uint32(ticket%ticketsPerTable)
	return t, &t.rows[slot], priority.Ref{Table: t.number, Slot: slot}
}

// draw visits rows as a Poisson process does in some seconds, given the running sums of their rates.
func (w *world) draw(t *trainedTable, sums []float64, seconds float64, visit func(priority.Ticket)) {
	rate := sums[len(sums)-1]
	for at := w.random.ExpFloat64() / rate; at < seconds; at += w.random.ExpFloat64() / rate {
		slot, _ := slices.BinarySearch(sums, rate*w.random.Float64())
		visit(priority.Ticket(int(t.number)*ticketsPerTable + slot))
	}
}

// run lets time pass, and returns the figures of that time.
func (w *world) run(length time.Duration) figures {
	w.sums = figures{coarsest: math.Inf(-1)}
	for end := w.now + length; w.now < end; {
		w.now += time.Second
		w.train()
		w.send()
		w.read()
		if w.now%w.controller.PeriodLength() == 0 {
			w.endPeriod()
		}
	}
	f, seconds := w.sums, length.Seconds()
	f.staleness, f.rounding, f.total, f.used = f.staleness/seconds, f.rounding/seconds, f.total/seconds, f.used/seconds
	return f
}

func (w *world) train() {
	for _, t := range w.tables {
		w.draw(t, t.writes, w.pace, func(ticket priority.Ticket) {
			_, r, _ := w.find(ticket)
			w.move(r, r.step)
			w.gathered[ticket] = true
		})
	}
	if w.now%w.publishEvery == 0 {
		for _, ticket := range sortedTickets(w.gathered) {
			w.publish(ticket)
		}
		clear(w.gathered)
	}
}

func sortedTickets(set map[priority.Ticket]bool) (tickets []priority.Ticket) {
	for ticket := range set {
		tickets = append(tickets, ticket)
	}
	slices.Sort(tickets)
	return tickets
}

func (w *world) publish(ticket priority.Ticket) {
	t, r, ref := w.find(ticket)
	id := t.Table.Table
	value := t.Grid.Pack(nil, id.Format(), uint64(ref.Slot), r.weights)
	if len(w.sampler.Count(Publish{Table: id, Writes: 1, Bytes: len(value), Leading: true})) > 0 {
		sample := Sample{Key: id.Key(uint64(ref.Slot)), Old: r.published, New: value}
		sample.WritesPerSecond, sample.KeyBits = w.planner.WriteRate(w.now, ref), keyBits
		sample.RowReads, sample.TableReads, sample.ReadsKnown = w.queue.(priority.Listener).Shares(ref)
		w.sampler.Add(id, sample)
	}
	if !bytes.Equal(value, r.published) {
		if !r.lacked {
			r.lacked, r.since, w.lacked[ticket] = true, w.now, true
		}
		r.published = value
		item := priority.Item{Ref: ref, Born: r.since, HasBase: true}
		item.Distance, item.Bytes = coding.Measure(id, r.served, value)
		w.planner.Written(w.now, ref)
		w.queue.Put(w.now, ticket, item)
	}
	w.score(t, r)
}

const keyBits = 18

// score brings a row's part of the errors up to date.
func (w *world) score(t *trainedTable, r *trainedRow) {
	distance := func(value []byte) (sum float64) {
		var buffer [256]float32
		for i, served := range weight.Unpack(buffer[:0], t.Table.Table.Format(), value) {
			sum += float64((served - r.weights[i]) * (served - r.weights[i]))
		}
		return r.reads * sum / float64(len(r.weights)) / (initialRMS * initialRMS)
	}
	rounding, total := distance(r.published), distance(r.served)
	w.rounding += rounding - r.rounding
	w.total += total - r.total
	r.rounding, r.total = rounding, total
}

func (w *world) send() {
	if w.cut {
		return
	}
	rate := payload * w.budget / 8
	w.credit = min(w.credit, 0) + rate
	for w.credit > 0 && len(w.lacked) > 0 {
		w.sendBlocks(rate)
	}
}

// sendBlocks sends rows that are expected to take the credit, and pays what they do take.
func (w *world) sendBlocks(rate float64) {
	blocks := make([][]coding.Change, len(w.tables))
	for left := max(w.credit, rate/10); left > 0; {
		choice, found := w.queue.Pop(w.now, rate)
		ticket := choice.Ticket
		if !found {
			break
		}
		t, r, ref := w.find(ticket)
		id := t.Table.Table
		_, estimate := coding.Measure(id, r.served, r.published)
		left -= float64(estimate)
		change := coding.Change{Row: row.Row{Key: id.Key(uint64(ref.Slot)), Version: 1, Value: r.published}, Base: r.served, Prefix: keyBits}
		blocks[t.number] = append(blocks[t.number], change)
		r.served, r.lacked = r.published, false
		delete(w.lacked, ticket)
		w.score(t, r)
	}
	for number, changes := range blocks {
		for block := range slices.Chunk(changes, mostBlockRows) {
			spent := float64(len(w.encoder.Append(nil, w.tables[number].Table.Table, block)) + messageBytes)
			w.credit -= spent
			w.sums.used += spent / rate
		}
	}
}

func (w *world) read() {
	const reportEvery, lookupsPerRow = 15 * time.Second, 1.0 / 200
	if w.now%reportEvery == 0 && !w.cut {
		for _, t := range w.tables {
			w.draw(t, t.reads, reportEvery.Seconds()*lookupsPerRow*float64(len(w.tables[0].rows)), func(ticket priority.Ticket) {
				_, r, ref := w.find(ticket)
				if !r.lacked {
					ticket = priority.NoTicket
				}
				w.queue.Read(w.now, ref, ticket, 1)
			})
		}
	}
	for ticket := range w.lacked {
		_, r, _ := w.find(ticket)
		age := (w.now - r.since).Seconds() + 0.5
		w.sums.staleness += r.reads * age
		w.sums.worst = max(w.sums.worst, age)
	}
	w.sums.rounding += w.rounding
	w.sums.total += w.total
}

func (w *world) endPeriod() {
	var tables []Table
	for _, t := range w.tables {
		for range SurveyRows {
			t.survey.Add(t.Table.Table, t.rows[w.random.IntN(len(t.rows))].published)
		}
		t.RMS = t.survey.RMS()
		tables = append(tables, t.Table)
	}
	w.controller.Observe(w.controller.PeriodLength(), w.sampler.Take(), tables)
	for i, g := range w.steer(tables) {
		if t := w.tables[i]; g != t.Grid {
			t.Record = t.With(g)
			w.sums.moves++
		}
	}
	w.sums.coarsest = max(w.sums.coarsest, level(w.tables[0].Grid))
}
