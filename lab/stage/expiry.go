package stage

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/lab/cluster"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/tally"
)

// Chaos trains one small table with a ttl beside the workload's. Every publish has the same bytes.
// The first keptRows ids are published in every round, and each later id only once.
const (
	// expiringTTL is in real time, like the faults.
	expiringTTL   = 5 * time.Second
	expiringRound = 200 * time.Millisecond
	keptRows      = 4
	// expiredWithin is how long after the run the regions may take to lose the last expired row.
	expiredWithin = 2 * time.Minute
)

var expiringTable = cluster.Table{Name: "expiring", Format: "fp32", Dimension: 1, TTL: expiringTTL, MaxExpiryShare: 1}

// expiry is broken by a row that expires too soon, or never.
const expiry tally.Promise = "expiry"

func (s *stage) drawsExpiry() bool { return s.Chaos.Length > 0 && s.System == scenario.Freshet }

// expiringTrainer remembers when it began each row's last publish that was acknowledged.
type expiringTrainer struct {
	*stage
	publisher   *client.Publisher
	origin      *client.Origin
	ids         []uint64
	publishedAt []time.Time
}

// playExpiry adds rows while faults are drawn. It then trains the kept rows until every region serves only those.
func (s *stage) playExpiry(ctx context.Context) error {
	if !s.drawsExpiry() {
		return nil
	}
	end := s.start.Add(s.Real(s.Length()))
	limited, cancel := context.WithDeadline(ctx, end.Add(expiredWithin))
	defer cancel()
	origins, from := s.cluster.Addresses(scenario.Origin, scenario.TrainingSite), cluster.From(s.clients[scenario.TrainingSite])
	origin, err := client.DialOrigin(limited, origins, from, s.cluster.As.Trainer)
	if err != nil {
		return err
	}
	defer origin.Close()

	t := &expiringTrainer{stage: s, origin: origin}
	t.publisher, err = t.open(limited)
	if err != nil {
		return err
	}
	defer func() { t.publisher.Close() }()
	lastNewRow := end.Add(-s.Measure.Real(s.Setting) / 5)
	for time.Now().Before(lastNewRow) && sleep(limited, expiringRound) {
		t.train(limited, true)
	}
	for _, region := range s.RegionNames() {
		if err := t.awaitOnlyKeptRows(limited, region); err != nil {
			return err
		}
		if limited.Err() != nil && ctx.Err() == nil {
			s.violate(expiry, "%s did not come to serve just the rows of %s that are still trained", region, expiringTable.Name)
			return nil
		}
	}
	s.say("%d rows expired in every region", max(len(t.ids)-keptRows, 0))
	return nil
}

func (t *expiringTrainer) open(ctx context.Context) (*client.Publisher, error) {
	origins, from := t.cluster.Addresses(scenario.Origin, scenario.TrainingSite), cluster.From(t.clients[scenario.TrainingSite])
	return client.NewPublisher(ctx, origins, "lab-expiry", from, t.cluster.As.Trainer)
}

// restartIfStopped is what a supervisor does, again and again, to a trainer that a rollback has stopped.
func (t *expiringTrainer) restartIfStopped(ctx context.Context, failure error) {
	if !errors.Is(failure, client.ErrRolledBack) {
		return
	}
	if restarted, err := t.open(ctx); err == nil {
		t.publisher.Close()
		t.publisher = restarted
	}
}

// train publishes the kept rows, and perhaps a new one. It then checks that the origin lacks no row that is younger than the ttl.
func (t *expiringTrainer) train(ctx context.Context, addRow bool) {
	var ids []uint64
	for id := range uint64(keptRows) {
		ids = append(ids, id)
	}
	if addRow {
		ids = append(ids, uint64(max(len(t.ids), keptRows)))
	}
	began := time.Now()
	if _, err := t.publisher.Publish(ctx, client.Batch{Table: expiringTable.Name, IDs: ids, Values: make([]byte, 4*len(ids))}); err != nil {
		t.restartIfStopped(ctx, err)
		return
	}
	for _, id := range ids {
		if int(id) == len(t.ids) {
			t.ids, t.publishedAt = append(t.ids, id), append(t.publishedAt, began)
		}
		t.publishedAt[id] = began
	}
	rows, _ := t.origin.Read(ctx, expiringTable.Name, t.ids)
	for id, published := range rows {
		if t.rollbacks.mayHaveUndone(t.publishedAt[id]) {
			continue
		}
		if age := time.Since(t.publishedAt[id]); published.Value == nil && age < expiringTTL {
			t.violate(expiry, "row %d of %s was gone %v after a publish", id, expiringTable.Name, age)
		}
	}
}

// awaitOnlyKeptRows also returns nil when ctx ends.
func (t *expiringTrainer) awaitOnlyKeptRows(ctx context.Context, region string) error {
	reader, err := client.NewReader(ctx, t.cluster.Addresses(scenario.Relay, region), cluster.From(t.clients[region]), t.cluster.As.Reader)
	if err != nil {
		return err
	}
	defer reader.Close()
	for sleep(ctx, expiringRound) {
		t.train(ctx, false)
		rows, err := reader.InRelease(baseRelease).Lookup(ctx, expiringTable.Name, t.ids) // another may be live for a while
		isWrong := func(id uint64) bool { return (rows.Value(int(id)) != nil) != (id < keptRows) }
		if err == nil && !slices.ContainsFunc(t.ids, isWrong) {
			break
		}
	}
	return nil
}
