package main

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/idcheck"
	"github.com/larkfeed/freshet/internal/network/link"
	"github.com/larkfeed/freshet/internal/network/port"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/lab/cluster"
)

const (
	// term is the one term of every group.
	term = 7
	// feedMemory is so much that no backlog is ever shed.
	feedMemory = 2 << 30
)

// origin stands in for all origin nodes. It is their real exporter, coder, budget and link, with no Raft, disk or intake.
// It wires those together as package node/origin does.
type origin struct {
	table  row.Table
	groups []*group
}

// A group is one partition, and its leader's copy. Only seal may be called beside its other methods.
type group struct {
	table   row.Table
	copy    *exporter.Copy
	version atomic.Uint64
	writes  []exporter.Write
}

func startOrigin(ctx context.Context, configPath string, certs cluster.Certs, logs string, background *sync.WaitGroup) (*origin, error) {
	file, err := config.Load(configPath)
	if err != nil {
		return nil, err
	}
	logFile, err := os.Create(filepath.Join(logs, "origin.log"))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { logFile.Close() })
	o := &origin{table: file.Tables[0].ID()}
	for range file.Shape().Groups {
		o.groups = append(o.groups, &group{table: o.table})
	}
	for i, self := range file.Origin.Nodes {
		credentials, err := trust.Load(filepath.Join(string(certs), "origin", self.Name))
		if err != nil {
			return nil, err
		}
		log := slog.New(slog.NewTextHandler(logFile, nil)).With("node", self.Name)
		if err := o.startNode(ctx, file, i, credentials, log, background); err != nil {
			return nil, err
		}
	}
	return o, nil
}

// startNode starts the node that leads the group of the same index, if there is one.
func (o *origin) startNode(ctx context.Context, file *config.Config, index int, credentials *trust.Credentials, log *slog.Logger, background *sync.WaitGroup) error {
	self, nodes, id := file.Origin.Nodes[index], len(file.Origin.Nodes), clusterid.New([16]byte{1})
	recorded := (*catalog.Catalog)(nil).Amend(catalog.Poll{Nodes: 1, Files: []*catalog.Catalog{file.Catalog()}, LeastRevision: 1})
	options := file.Replica(replica.Origin, file.Origin.Site, self)
	options.Log, options.FeedMemory = log, feedMemory
	node := exporter.New(exporter.Options{
		Options: options, Regions: file.RegionNames(), Lenders: file.Lenders(),
		Seal: func(group int, _ replica.Identity, _ time.Duration) history.Seal {
			if group != index {
				return history.Seal{}
			}
			return o.groups[group].seal()
		},
	})
	node.SetNotary(trust.Notary{Credentials: credentials, Cluster: func() clusterid.ID { return id }})
	node.Learn(recorded)
	node.Senders.Set(file.Senders(recorded))
	if index < len(o.groups) {
		o.groups[index].lead(node.Hold(clock.Now(), partition.BaseModel.Copy(partition.ID(index))))
	}

	exchange := link.NewExchange(node.Node, options.Self, file.Shape(), log)
	exchange.Credentials = credentials
	exchange.Cluster = idcheck.New(replica.Origin, id, func(clusterid.ID) error { return nil }, log)
	exchange.Cluster.SetStanding(clusterid.Confirmed)
	exchange.SetBudgets(file.Budgets(file.Origin.Site), 0)
	exchange.SetReverseBudgets(file.BudgetsTo(file.Origin.Site))
	exchange.SetCallers(map[string]int{region: 2})
	exchange.SetShare(link.Share{Senders: nodes, Kept: 1 / float64(nodes)})
	listener, err := port.Listen(self.Address, port.Security{Credentials: credentials})
	if err != nil {
		return err
	}
	background.Go(func() { listener.Serve(ctx) })
	background.Go(func() { exchange.Run(ctx, listener.Feeds) })
	if index == 0 { // the leader of group 0 witnesses the relays' loans
		background.Go(func() {
			for now := range clock.Ticks(ctx, 100*time.Millisecond) {
				node.Witness.VoteUntil(now, now+time.Second)
			}
		})
	}
	return nil
}

func (o *origin) partitionOf(id uint64) int { return int(partition.Of(o.table.Key(id), len(o.groups))) }

func (g *group) lead(c *exporter.Copy) {
	g.copy = c
	c.SetHistory(history.History{}.Begin(history.Term{ID: term}), false)
	c.SetLeading(true)
	g.commit(g.nextVersion(), batch{})
}

// seal has a MAC that only a real group would refuse. Relays save it as they would a true one.
func (g *group) seal() history.Seal {
	version := g.version.Load()
	return history.Seal{Claim: history.Claim{Term: term, Version: row.Version(version)}, MAC: version | 1}
}

func (g *group) nextVersion() uint64 { return uint64(row.Version(g.version.Load()).Next(time.Now())) }

func (g *group) commit(version uint64, b batch) {
	g.writes = g.writes[:0]
	for i, id := range b.ids {
		g.writes = append(g.writes, exporter.Write{Table: g.table, Key: g.table.Key(id), Value: b.value(i)})
	}
	g.version.Store(version)
	g.copy.Commit(clock.Now(), row.Version(version), g.writes)
}

// confirm makes a mark, and drops the note that a leader would log for its followers.
func (g *group) confirm() {
	g.copy.Confirm(row.Version(g.version.Load()), clock.Now())
	g.copy.TakeNote()
}

func (g *group) audit() { g.copy.Audit() }
