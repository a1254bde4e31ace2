package origin

// This file tells the origin nodes of each other's ttls and training. sweep.go acts on that.

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status/report"
	"github.com/larkfeed/freshet/internal/publishing/expiry"
)

const (
	// slowestTrainingPoll is also how soon a change of a ttl is noticed.
	slowestTrainingPoll = time.Second
	trainingPollTimeout = time.Second
	// fullFor is how long the origin counts as full after it has refused a trainer's new ids.
	fullFor = time.Minute
)

// expirer deletes the rows that have outlived their table's ttl, in the groups that this node leads.
type expirer struct {
	report.UnimplementedTrainingServiceServer
	origin *origin

	// trainedAt has, by the name of each table that has had a ttl, an *atomic.Int64: when
	// this node last acknowledged a trainer's rows of it, on clock.Now, or zero.
	trainedAt sync.Map
	// fullUntil is on clock.Now.
	fullUntil atomic.Int64
	// missing has each table's missing mirrors, as of this node's last roll call.
	missing atomic.Pointer[map[row.Table][]string]
	// agreed is the outcome of the last poll.
	agreed atomic.Pointer[[]expiringTable]
	// heard has each origin node's last answer, by its name.
	heard atomic.Pointer[map[string]*report.TrainingResponse]

	mu sync.Mutex
	// progress has each table's standing in each group that this node leads.
	progress map[row.Table]map[int]sweepProgress
	// expired counts the rows that this node has had its groups delete.
	expired map[row.Table]uint64
}

// expiringTable is a table to which this node's file gives the same policy as most do. That may be to expire nothing.
type expiringTable struct {
	name   string
	id     row.Table
	policy expiry.Policy
	// trainedAt is when any origin node last acknowledged a trainer's rows, on clock.Now, if wasTrained.
	trainedAt  time.Duration
	wasTrained bool
	// awaitsMirror stops its clock. A full origin awaits none, since only expiry makes room in it.
	awaitsMirror bool
}

func newExpirer(o *origin) *expirer {
	e := &expirer{origin: o, progress: map[row.Table]map[int]sweepProgress{}, expired: map[row.Table]uint64{}}
	e.agreed.Store(new([]expiringTable))
	e.missing.Store(new(map[row.Table][]string))
	e.heard.Store(new(map[string]*report.TrainingResponse))
	return e
}

// mayExpire reports whether any origin node's file gives a table a ttl. Other groups go by most files, whatever this node's says.
func (e *expirer) mayExpire(table config.Table) bool {
	for _, answer := range *e.heard.Load() {
		if answer.GetTables()[table.Name] != nil {
			return true
		}
	}
	return table.ExpiryPolicy().TTL > 0
}

// noteTrained takes the name of a table whose training has been acknowledged.
func (e *expirer) noteTrained(table string) {
	if at, hasTTL := e.trainedAt.Load(table); hasTTL {
		at.(*atomic.Int64).Store(int64(clock.Now()))
	}
}

// Training is the TrainingService.
func (e *expirer) Training(context.Context, *report.TrainingRequest) (*report.TrainingResponse, error) {
	response := &report.TrainingResponse{Tables: map[string]*report.TableTraining{}, IsFull: int64(clock.Now()) < e.fullUntil.Load()}
	for table := range *e.missing.Load() {
		if len(e.missingMirrors(table)) > 0 {
			response.LackAMirror = append(response.LackAMirror, uint64(table))
		}
	}
	for _, table := range e.origin.watcher.Current().Tables {
		policy := table.ExpiryPolicy()
		if policy.TTL == 0 {
			continue
		}
		training := &report.TableTraining{TtlNanoseconds: int64(policy.TTL), MaxShare: policy.MaxShare}
		stored, _ := e.trainedAt.LoadOrStore(table.Name, new(atomic.Int64))
		if at := stored.(*atomic.Int64).Load(); at != 0 {
			training.IdleNanoseconds = new(int64(clock.Now()) - at)
		}
		response.Tables[table.Name] = training
	}
	return response, nil
}

// run polls the origin nodes, and keeps a groupSweep going in each group that this node leads, until ctx ends.
func (e *expirer) run(ctx context.Context, others *siblings) {
	var sweeps sync.WaitGroup
	defer sweeps.Wait()
	sweptInTerm := map[uint32]uint64{}
	for pause := time.Duration(0); clock.Sleep(ctx, pause); {
		tables := e.tablesConcerned()
		e.agreed.Store(new(e.poll(ctx, others, tables)))
		pause = slowestTrainingPoll
		for _, table := range tables {
			pause = min(pause, expiry.TickEvery(table.ExpiryPolicy().TTL))
		}
		for number, term := range *e.origin.terms.Load() {
			if len(tables) > 0 && sweptInTerm[number] != term {
				sweptInTerm[number] = term
				sweeps.Go(func() { newGroupSweep(e, int(number), term).run(ctx) })
				if number == 0 {
					sweeps.Go(func() { e.callRolls(ctx, term) })
				}
			}
		}
	}
}

// tablesConcerned returns those that have a ttl in this node's file, or in the log of a group that it leads.
func (e *expirer) tablesConcerned() (tables []config.Table) {
	logged := map[row.Table]bool{}
	for number := range *e.origin.terms.Load() {
		for table := range e.origin.ledgers[number].ExpiryClocks() {
			logged[table] = true
		}
	}
	for _, table := range e.origin.watcher.Current().Tables {
		if table.ExpiryPolicy().TTL > 0 || len(logged) > 0 && logged[table.ID()] {
			tables = append(tables, table)
		}
	}
	return tables
}

// poll returns those of the tables on whose policy more than half of the origin nodes agree with this one. So one wrong file deletes nothing.
// It also learns of the training in other nodes' groups, without which a group that holds only forgotten rows would keep them for ever.
func (e *expirer) poll(ctx context.Context, others *siblings, tables []config.Table) (agreed []expiringTable) {
	asked := clock.Now()
	answers := e.askAll(ctx, others)
	isFull := slices.ContainsFunc(answers, (*report.TrainingResponse).GetIsFull)
	for _, table := range tables {
		found := expiringTable{name: table.Name, id: table.ID(), policy: table.ExpiryPolicy()}
		votes := 0
		for _, answer := range answers {
			if !isFull && slices.Contains(answer.GetLackAMirror(), uint64(found.id)) {
				found.awaitsMirror = true
			}
			theirs := answer.GetTables()[table.Name]
			policy := expiry.Policy{TTL: time.Duration(theirs.GetTtlNanoseconds()), MaxShare: theirs.GetMaxShare()}
			if answer != nil && policy == found.policy {
				votes++
			}
			if theirs == nil || theirs.IdleNanoseconds == nil {
				continue
			}
			if at := asked - time.Duration(*theirs.IdleNanoseconds); !found.wasTrained || at > found.trainedAt {
				found.trainedAt, found.wasTrained = at, true
			}
		}
		if votes > len(answers)/2 {
			agreed = append(agreed, found)
		}
	}
	return agreed
}

// askAll returns an answer for each origin node, which is nil if it gave none.
func (e *expirer) askAll(ctx context.Context, others *siblings) []*report.TrainingResponse {
	ctx, cancel := context.WithTimeout(ctx, trainingPollTimeout)
	defer cancel()
	nodes := e.origin.watcher.Current().Origin.Nodes
	answers := make([]*report.TrainingResponse, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() {
			if connection, err := others.connect(node); err == nil {
				answers[i], _ = report.NewTrainingServiceClient(connection).Training(ctx, &report.TrainingRequest{})
			}
		})
	}
	asking.Wait()
	heard := map[string]*report.TrainingResponse{}
	for i, node := range nodes {
		heard[node.Name] = cmp.Or(answers[i], (*e.heard.Load())[node.Name])
	}
	e.heard.Store(&heard)
	return answers
}
