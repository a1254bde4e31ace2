package group_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
	"github.com/larkfeed/freshet/internal/publishing/undo"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// machine outlives its processes.
type machine struct {
	// auditEvery, if set, makes audits rarer from the next start.
	auditEvery time.Duration

	*world
	name    string
	folder  *disk.Memory
	backups []*disk.Memory
	// A write takes leastDiskTime and up to diskTime more.
	leastDiskTime, diskTime time.Duration
	wallSkew                time.Duration
	process                 *process // nil while it is down
	replicas                []*exporter.Node
	// held keeps it down. retired says that its seats are being moved.
	held      int
	retired   bool
	woundedAt time.Duration
	// cold makes its members say that they could lead only at a cost.
	cold bool
	// reach is how many regions they say that they could feed.
	reach int
	// losesEntries drops the messages with entries that it sends, and lets heartbeats through.
	losesEntries bool
	// entryDelay holds up the messages with entries that come to it.
	entryDelay time.Duration
	// entryRate, unless zero, is the bytes a second at which each other node's entries come to it; see sendInTurn.
	entryRate int
	// sendDelay holds up the messages with entries that it sends, in a world that isOrdered.
	sendDelay time.Duration
	// limitedDisk is nil unless it is given one before its start.
	limitedDisk *limitedDisk
	// applyTime moves its wall clock on for each entry that it applies.
	applyTime time.Duration
	// forgery, unless zero, is XORed into the rows that it loads.
	forgery byte
	// heardClock is group.Options.HeardClock, from the next start.
	heardClock func(time.Duration, group.ClockReading)
}

// process is one run of a node, and its group.World.
type process struct {
	// digestDelay is how long its machine goes on giving lastDigest after it has a newer one, as it has since newDigestAt.
	digestDelay, newDigestAt time.Duration
	newDigest                group.Digest
	// firstRoundNeverEnds has its machine say that it is still in firstRound, until a later round has ended.
	firstRoundNeverEnds bool
	firstRound          uint64
	// sitsOutAfter, unless it is zero, is the digest that its machine goes on giving in place of that of the next round, satOut.
	sitsOutAfter, lastDigest group.Digest
	satOut                   uint64

	*machine
	node     *group.Node
	watchers []*watcher
	undo     *undo.Store
	lanes    map[group.Lane][]job
	started  time.Duration
	// Its clock has its own zero, and runs up to 1% fast or slow.
	zero        time.Duration
	rate        float64
	pausedUntil time.Duration
}

type job struct{ work, then func(now time.Duration) }

func (m *machine) start() {
	if m.process != nil || m.held > 0 {
		return
	}
	p := &process{machine: m, lanes: map[group.Lane][]job{}, started: m.now, zero: m.upTo(time.Hour), rate: 0.99 + 0.02*m.random.Float64()}
	m.process = p
	rows := exporter.New(exporter.Options{Options: replica.Options{
		Self: replica.Identity{Name: m.name, Role: replica.Origin}, Partitions: m.shape.Partitions,
		Target: time.Minute, Bound: 2 * time.Minute, Log: slog.New(slog.DiscardHandler),
	}})
	m.replicas = append(m.replicas, rows)
	termIDs := rand.New(rand.NewPCG(uint64(m.now), uint64(m.name[1])))
	options := group.Options{
		Name: m.name, Nodes: m.names, MayFound: true, Folder: m.folder, World: p, Random: rand.New(rand.NewPCG(m.random.Uint64(), 0)),
		Log: slog.New(tracer{machine: m}), CheckpointBytes: m.checkpointBytes, LongestRest: 3 * time.Minute, CacheBytes: int64(len(m.histories)) * 2 << 10,
		AuditEvery: max(m.auditEvery, 5*time.Second),
		OverrideEntry: func(int) []byte {
			return ledger.OverrideEntry(time.Unix(0, int64(m.now)+int64(m.name[1])), termIDs.Uint64(), 0)
		},
		TermEntry:      func(afterRestart bool) []byte { return ledger.TermEntry(ledger.TermID(termIDs.Uint64(), afterRestart)) },
		IsAfterRestart: ledger.IsAfterRestart,
		Quarantine:     p.quarantine,
		Wall:           m.wall,
		HeardClock:     m.heardClock,
	}
	if m.bug.wrapDisk != nil {
		options.Folder = m.bug.wrapDisk(m.folder)
	}
	if m.limitedDisk != nil {
		options.Folder = m.limitedDisk
	}
	for _, h := range m.histories {
		p.watchers = append(p.watchers, &watcher{Ledger: ledger.New(rows, m.shape, h.group), history: h, process: p})
		options.Machines = append(options.Machines, p.watchers[h.group])
	}
	p.openUndoLogs()
	m.note("%s starts", m.name)
	var err error
	if p.node, err = group.Open(p.clock(), options); err != nil {
		p.exit(err)
		return
	}
	p.after(m.upTo(group.TickEvery), p.tick)
}

// stop ends the process as kill -9 would, and has it started again.
func (m *machine) stop(downFor time.Duration) {
	m.process = nil
	m.after(downFor, m.start)
}

func (m *machine) close() {
	for _, rows := range m.replicas {
		rows.Close()
	}
}

func (m *machine) wall() time.Time { return time.Unix(1_800_000_000, 0).Add(m.now + m.wallSkew) }

func (p *process) alive() bool { return p.machine.process == p }

func (p *process) exit(err error) {
	if !p.alive() {
		return
	}
	if !errors.Is(err, errInjected) && !errors.Is(err, syscall.ENOSPC) && p.wounded != p.machine {
		p.violate("%s stopped on a sound disk: %v", p.name, err)
	}
	p.note("%s exits: %v", p.name, err)
	p.counts["exits on disk errors"]++
	p.stop(p.upTo(time.Second))
}

func (p *process) clock() time.Duration { return p.zero + time.Duration(float64(p.now)*p.rate) }

// trueTime is the inverse of clock.
func (p *process) trueTime(reading time.Duration) time.Duration {
	return time.Duration(float64(reading-p.zero) / p.rate)
}

func (p *process) after(delay time.Duration, do func()) {
	p.world.after(delay, func() {
		switch {
		case !p.alive():
		case p.now < p.pausedUntil:
			p.after(p.pausedUntil-p.now+p.upTo(10*time.Millisecond), do)
		default:
			if do(); p.bug.afterEvent != nil {
				p.bug.afterEvent(p.node)
			}
		}
	})
}

func (p *process) tick() {
	p.node.Tick(p.clock())
	groups, until := p.node.Leases(p.clock())
	for _, number := range groups {
		p.histories[number].leased(p, p.trueTime(until))
	}
	for _, s := range p.node.Status(p.clock()) {
		if s.Divergence != "" && !p.forged {
			p.violate("no row was forged, and %s says: %s", p.name, s.Divergence)
		}
	}
	if err := p.node.Err(); err != nil {
		p.exit(err)
	}
	p.after(group.TickEvery, p.tick)
}

func (p *process) status(number int) group.Status { return p.node.Status(p.clock())[number] }

func (p *process) Send(node string, message group.Message) {
	if p.alive() {
		p.send(p.machine, node, message)
	}
}

func (p *process) Go(lane group.Lane, work, then func(now time.Duration)) {
	if lane >= 0 && p.node != nil {
		if term, leads := p.node.Terms()[uint32(lane)]; leads {
			work = p.watchers[lane].queued(term, work)
		}
	}
	if p.lanes[lane] = append(p.lanes[lane], job{work, then}); len(p.lanes[lane]) == 1 {
		p.work(lane)
	}
}

func (p *process) work(lane group.Lane) {
	least, span := time.Duration(0), 200*time.Microsecond
	switch {
	case lane == group.LogLane:
		least, span = p.leastDiskTime, p.diskTime
	case lane == group.CheckpointLane:
		span = 100 * time.Millisecond
	case p.chance(p.rough):
		span = 50 * time.Millisecond
	}
	if lane >= 0 {
		least, p.watchers[lane].stall = p.watchers[lane].stall, 0
	}
	p.after(least+p.upTo(span), func() {
		j := p.lanes[lane][0]
		p.working++
		j.work(p.clock())
		p.working--
		p.after(p.limitedDisk.wait(lane)+p.upTo(span), func() {
			j.then(p.clock())
			if p.lanes[lane] = p.lanes[lane][1:]; len(p.lanes[lane]) > 0 {
				p.work(lane)
			}
		})
	})
}

// Fetch lets the world run on while the snapshot is made, so it is as fuzzy as a real one.
func (p *process) Fetch(node string, number int, spareBytes int64) (io.ReadCloser, error) {
	source := p.world.machine(node).process
	if source == nil || p.now < source.pausedUntil {
		return nil, errors.New("no answer")
	}
	var stream func(io.Writer) error
	if err := source.node.Snapshot(number, spareBytes, func(ready func(io.Writer) error) { stream = ready }); err != nil {
		return nil, err
	}
	p.run(p.upTo(200 * time.Millisecond))
	if stream == nil || !p.alive() || !source.alive() || p.cut[[2]*machine{source.machine, p.machine}] > 0 {
		return nil, errors.New("the connection broke")
	}
	var sent bytes.Buffer
	if err := stream(&sent); err != nil {
		return nil, err
	}
	if p.chance(p.rough) {
		sent.Truncate(p.random.IntN(sent.Len()))
	}
	return io.NopCloser(&sent), nil
}

// Pause lets the world run on, as Fetch does.
func (p *process) Pause(span time.Duration) error {
	if p.run(span); !p.alive() {
		return errors.New("the process has ended")
	}
	return nil
}

// tracer counts a node's log lines, and puts them in the trace.
type tracer struct {
	*machine
	attributes []slog.Attr
}

func (t tracer) Enabled(context.Context, slog.Level) bool { return true }
func (t tracer) WithGroup(string) slog.Handler            { return t }

func (t tracer) WithAttrs(attributes []slog.Attr) slog.Handler { return tracer{t.machine, attributes} }

func (t tracer) Handle(_ context.Context, record slog.Record) error {
	t.counts[record.Message]++
	var details []slog.Attr
	record.Attrs(func(a slog.Attr) bool { details = append(details, a); return true })
	t.note("%s %v %s %v", t.name, t.attributes, record.Message, details)
	return nil
}
