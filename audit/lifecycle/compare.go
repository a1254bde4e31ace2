package lifecycle

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/larkfeed/freshet/client"
)

// The ways in which a host's answer can be wrong. Only the first is excused while a change is on its way to the host.
var (
	errWrongRows = errors.New("wrong at a host")
	errBackward  = errors.New("backward")
	errNotWhole  = errors.New("served though not complete")
)

// callTimeout is for a call that is tried again.
const callTimeout = 5 * time.Second

type servedRow struct {
	host, table string
	id          uint64
}

func (o *operator) compareAll() {
	o.compareOrigin()
	o.awaitHosts()
	o.await(o.compareLive)
}

// compareOrigin reads every row once. The origin has no time to catch up: a step that has returned has published all of its rows.
func (o *operator) compareOrigin() {
	ctx, cancel := context.WithTimeout(o.ctx, patience)
	defer cancel()
	origin := o.dialOrigin(ctx)
	defer origin.Close()
	for _, r := range o.releases {
		if !exists(r) {
			continue
		}
		for _, table := range tableNames {
			if err := o.read(ctx, origin, r, table).compare(r.tables[table]); err != nil {
				o.Fatalf("wrong at the origin: %s: %v", r.fullName(table), err)
			}
			o.compared += len(idsOf(table))
		}
	}
}

func (o *operator) dialOrigin(ctx context.Context) *client.Origin {
	origin, err := client.DialOrigin(ctx, o.Origins(), o.As("operator"))
	o.must(err)
	return origin
}

func (o *operator) read(ctx context.Context, origin *client.Origin, r *release, table string) rows {
	ids := idsOf(table)
	published, err := origin.Read(ctx, r.fullName(table), ids)
	o.must(err)
	got := rows{}
	for i, row := range published {
		if row.Value != nil {
			got[ids[i]] = string(row.Value)
		}
	}
	return got
}

// awaitHosts waits until every host serves just the right rows of each complete release, and no other release.
func (o *operator) awaitHosts() {
	for _, address := range o.Hosts() {
		o.await(func() error {
			err := o.compareHost(address)
			if errors.Is(err, errBackward) || errors.Is(err, errNotWhole) {
				o.Fatalf("%v", err)
			}
			return err
		})
	}
}

// watchHosts asks the hosts for every row again and again during some work. They may refuse, but each answer must be right.
// The work must leave o.releases alone, and compare no rows.
func (o *operator) watchHosts(work func()) {
	ctx, stop := context.WithCancel(o.ctx)
	defer stop()
	hosts, verdict := o.Hosts(), make(chan error, 1)
	go func() { verdict <- o.firstWrongAnswer(ctx, hosts) }()
	work()
	stop()
	if err := <-verdict; err != nil {
		o.Fatalf("meanwhile: %v", err)
	}
}

func (o *operator) firstWrongAnswer(ctx context.Context, hosts []string) error {
	for turn := 0; ctx.Err() == nil; turn++ {
		err := o.compareHost(hosts[turn%len(hosts)])
		if errors.Is(err, errWrongRows) || errors.Is(err, errBackward) || errors.Is(err, errNotWhole) {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
	return nil
}

func (o *operator) compareHost(address string) error {
	ctx, cancel := context.WithTimeout(o.ctx, callTimeout)
	defer cancel()
	host, err := client.DialHost(ctx, address, o.asReader)
	if err != nil {
		return fmt.Errorf("not served: %s: %w", address, err)
	}
	defer host.Close()
	var lookups sync.WaitGroup
	verdicts := make([]error, len(o.releases)*len(tableNames))
	for i := range verdicts {
		r, table := o.releases[i/len(tableNames)], tableNames[i%len(tableNames)]
		lookups.Go(func() { verdicts[i] = o.compareServed(ctx, host, r, table) })
	}
	lookups.Wait()
	return errors.Join(verdicts...)
}

func (o *operator) compareServed(ctx context.Context, host *client.Host, r *release, table string) error {
	subject := r.fullName(table) + " at " + host.Name()
	answer, err := host.Lookup(ctx, r.servedName(table), idsOf(table))
	switch {
	case err != nil && isServed(r):
		return fmt.Errorf("not served: %s: %w", subject, err)
	case err != nil:
		return nil
	case r.stage == loading:
		return fmt.Errorf("%w: %s", errNotWhole, subject)
	case r.stage == gone:
		return fmt.Errorf("%w: %s is served, though it is %s", errWrongRows, subject, gone)
	}
	o.answers.Lock()
	defer o.answers.Unlock()
	got := rows{}
	for i, id := range answer.IDs {
		row := servedRow{host.Name(), r.fullName(table), id}
		if answer.Versions[i] < o.versions[row] {
			return fmt.Errorf("%w: %s: row %d went from version %d to %d", errBackward, subject, id, o.versions[row], answer.Versions[i])
		}
		o.versions[row] = answer.Versions[i]
		if answer.Found[i] {
			got[id] = string(answer.Value(i))
		}
	}
	o.compared += len(answer.IDs)
	if err := got.compare(r.tables[table]); err != nil {
		return fmt.Errorf("%w: %s: %w", errWrongRows, subject, err)
	}
	return nil
}

// compareLive asks a new Reader in each region which releases are live.
func (o *operator) compareLive() error {
	ctx, cancel := context.WithTimeout(o.ctx, callTimeout)
	defer cancel()
	for region, relays := range o.Relays() {
		reader, err := client.NewReader(ctx, relays, o.asReader)
		if err != nil {
			return fmt.Errorf("not served: %s: %w", region, err)
		}
		defer reader.Close()
		for _, r := range o.releases {
			view, err := reader.InModel(r.model)
			if err != nil {
				return fmt.Errorf("not served: %s in %s: %w", r.model, region, err)
			}
			if r.stage == live && view.Release() != r.name {
				return fmt.Errorf("wrong release: %s is live in %s, and %s should be", view.Release(), region, r.name)
			}
		}
	}
	return nil
}
