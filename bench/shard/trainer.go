package main

import (
	"context"
	"sync"
	"time"
)

const (
	// commitEvery gives a partition's commits 200 rows at 960,000 a second, as Raft's rounds would.
	commitEvery  = 4 * time.Millisecond
	mostInCommit = 4096
	confirmEvery = 100 * time.Millisecond
	// mostOwed is how far the stand-in may fall behind its rate before it gives rows up.
	mostOwed = time.Second
	// roundsPerAudit keeps audits at their real share. A shard of 125 GB is audited once an hour, and takes 7 times its rows meanwhile.
	roundsPerAudit = 7
)

// trainer writes the ledger's rows to the origin at a rate. It is open loop: it never waits for a relay or a host.
type trainer struct {
	origin *origin
	ledger *ledger
	tamper func(id uint64, value []byte)

	mu   sync.Mutex
	rate float64
	// asked is how many rows had been due when the rate was last set, which was at changed.
	asked   float64
	changed time.Time
}

func startTrainer(ctx context.Context, o *origin, l *ledger, tamper func(uint64, []byte), background *sync.WaitGroup) *trainer {
	t := &trainer{origin: o, ledger: l, tamper: tamper, changed: time.Now()}
	for i := range l.parts {
		background.Go(func() { t.train(ctx, i) })
	}
	return t
}

func (t *trainer) setRate(rate float64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	t.asked, t.rate, t.changed = t.asked+t.rate*now.Sub(t.changed).Seconds(), rate, now
}

func (t *trainer) due() (rows, rate float64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.asked + t.rate*time.Since(t.changed).Seconds(), t.rate
}

func (t *trainer) rowsAskedFor() float64 {
	rows, _ := t.due()
	return rows
}

func (t *trainer) train(ctx context.Context, index int) {
	p, group, parts := t.ledger.parts[index], t.origin.groups[index], float64(len(t.ledger.parts))
	room := batch{ids: make([]uint64, mostInCommit), values: make([]byte, mostInCommit*rowBytes)}
	// The partitions' commits, and their audits, are spread evenly.
	phase := (float64(index) + 0.5) / parts
	auditEvery := float64(roundsPerAudit * len(p.rows))
	nextAudit := float64(len(p.rows)) + phase*auditEvery
	time.Sleep(time.Duration(phase * float64(commitEvery)))
	tick := time.NewTicker(commitEvery)
	defer tick.Stop()
	var done float64 // rows that were written or given up
	for confirmed := time.Now(); ctx.Err() == nil; <-tick.C {
		due, rate := t.due()
		due /= parts
		if rate > 0 {
			done = max(done, due-mostOwed.Seconds()*rate/parts)
		}
		for due-done >= 2 { // the pulse and another
			b := room
			b.ids = b.ids[:min(int(due-done), mostInCommit, p.mostInCommit())]
			t.commit(p, group, b)
			done += float64(len(b.ids))
		}
		if float64(endOf(p.history())) >= nextAudit {
			group.audit()
			nextAudit += auditEvery
		}
		if time.Since(confirmed) >= confirmEvery {
			group.confirm()
			confirmed = time.Now()
		}
	}
}

func (t *trainer) commit(p *part, to *group, b batch) {
	version := to.nextVersion()
	t.ledger.next(p, version, b)
	if t.tamper != nil {
		for i, id := range b.ids {
			t.tamper(id, b.value(i))
		}
	}
	to.commit(version, b)
}
