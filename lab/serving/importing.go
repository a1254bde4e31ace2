package serving

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/prometheus/procfs"

	"github.com/larkfeed/freshet/lab/cluster"
	"github.com/larkfeed/freshet/lab/network"
	"github.com/larkfeed/freshet/lab/process"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/traffic"
)

const (
	// codedRowBytes is about what a changed row of the model takes on a link.
	codedRowBytes = 115
	// A link with the first budget carries next to nothing, and the second binds nothing. Both are in bits a second.
	closedLink, openLink = 2e6, 100e9
)

// importing is a whole shard, in which a relay and a plain host take turns on the same cores.
type importing struct {
	*bench
	relay, otherRelay *cluster.Node
	relayClient       traffic.FreshetHost
	// crowd is the cores of all other nodes.
	crowd process.Cores
}

// measureImporting sets the latency and memory of a relay that serves against those of a plain host, with all the shard's hosts up.
func (b *bench) measureImporting(ctx context.Context) (err error) {
	var relays []*cluster.Node
	for _, node := range b.cluster.Nodes {
		if node.Role == scenario.Relay && node.Serves() {
			relays = append(relays, node)
		}
	}
	if len(relays) < 2 {
		return errors.New("the part `importing` needs relays that serve: leave out --dedicated-relays, and use a program that has them")
	}
	m := &importing{bench: b, relay: relays[0], otherRelay: relays[1]}
	m.relayClient, err = traffic.DialHost(ctx, m.relay.Machine.Address, b.cluster.As.Reader)
	if err != nil {
		return err
	}
	defer m.relayClient.Close()

	// So many hosts need more cores than the others have, and this client needs fewer.
	clientCores := min(2, len(b.cores.client))
	m.crowd = append(append(process.Cores{}, b.cores.client[clientCores:]...), b.cores.others...)
	defer func() { err = errors.Join(err, m.confineAll(b.cores.client, b.cores.server, b.cores.others)) }()
	if err := m.confineAll(b.cores.client[:clientCores], m.crowd, m.crowd); err != nil {
		return err
	}
	for _, node := range b.spares() {
		defer node.Kill()
		spare, err := b.startSpare(ctx, node, m.crowd)
		if err != nil {
			return err
		}
		if err := spare.host.Close(); err != nil {
			return err
		}
	}
	return m.compareAll(ctx)
}

// confineAll moves this process, the host under test and all other nodes.
func (m *importing) confineAll(client, host, others process.Cores) error {
	err := client.ConfineSelf()
	for _, node := range m.cluster.Nodes {
		err = errors.Join(err, others.Confine(node.ID()))
	}
	return errors.Join(err, host.Confine(m.node.ID()))
}

func (m *importing) compareAll(ctx context.Context) error {
	if err := m.compare(ctx, "quiet", m.awaitLevel, m.quiet); err != nil {
		return err
	}
	if err := m.compare(ctx, "a link with room", m.awaitLevel, m.applying); err != nil {
		return err
	}
	if err := m.compare(ctx, "a full link", m.buildBacklog, m.quiet); err != nil {
		return err
	}
	m.otherRelay.Kill()
	err := m.compare(ctx, "a full link, one relay down", m.buildBacklog, m.quiet)
	return errors.Join(err, m.setBudget(openLink), m.cores.others.Run(m.otherRelay.Start))
}

// compare times lookups on the plain host and on the relay in turn, each beside the same work.
func (m *importing) compare(ctx context.Context, name string, prepare func(context.Context) error, work chore) error {
	var plain, relay latencies
	m.say("%s:", name)
	busyBefore, stolenBefore := machineTime()
	for range m.Rounds {
		seen, err := m.takeTurn(ctx, m.node, m.host, prepare, work)
		if err != nil {
			return err
		}
		plain = append(plain, seen...)
		seen, err = m.takeTurn(ctx, m.relay, m.relayClient, prepare, work)
		if err != nil {
			return err
		}
		relay = append(relay, seen...)
	}
	m.say("all rounds, %s: p99 is %v on the plain host and %v on the relay, which is %.2f times", name,
		plain.quantile(0.99).Round(time.Microsecond), relay.quantile(0.99).Round(time.Microsecond), float64(relay.quantile(0.99))/float64(plain.quantile(0.99)))
	busy, stolen := machineTime()
	if share := (stolen - stolenBefore) / (busy - busyBefore); share > 0.01 {
		m.say("note: this virtual machine waited for a real core %.0f%% as long as it ran, which inflates every p99", 100*share)
	}
	return nil
}

// machineTime returns the seconds that all cores have worked, and those that a hypervisor has kept from them. Without /proc both are zero.
func machineTime() (busy, stolen float64) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, _ := files.Stat()
	total := stat.CPUTotal
	return total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ, total.Steal
}

// takeTurn gives a node the cores under test, and times its lookups.
func (m *importing) takeTurn(ctx context.Context, node *cluster.Node, reader traffic.Reader, prepare func(context.Context) error, work chore) (latencies, error) {
	if err := prepare(ctx); err != nil {
		return nil, err
	}
	if err := m.cores.server.Confine(node.ID()); err != nil {
		return nil, err
	}
	if _, err := m.timeLookups(ctx, reader, func() error { time.Sleep(m.settling()); return nil }); err != nil {
		return nil, fmt.Errorf("%s: %w", node.Name, err)
	}
	meanwhile, err := work(ctx)
	if err != nil {
		return nil, err
	}
	lackedBefore, err := m.rowsLacked(ctx, reader)
	if err != nil {
		return nil, err
	}
	began, written, cpu := time.Now(), m.cursor, node.Usage().CPU
	seen, err := m.timeLookups(ctx, reader, meanwhile)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", node.Name, err)
	}
	took, usage := time.Since(began), node.Usage()
	lackedAfter, err := m.rowsLacked(ctx, reader)
	entered := m.cursor - written + lackedBefore - lackedAfter
	m.say("  %-17s %v, %6.0f rows a second, %.2f cores, memory %.3f", node.Name, seen,
		float64(entered)/took.Seconds(), float64(usage.CPU-cpu)/float64(took), m.memory(usage.Resident))
	return seen, errors.Join(err, m.crowd.Confine(node.ID()))
}

// rowsLacked estimates from a sample how many rows a host does not yet have the last value of.
func (m *importing) rowsLacked(ctx context.Context, reader traffic.Reader) (int, error) {
	random := rand.New(rand.NewPCG(2, 2))
	ids := make([]uint64, 20_000)
	for i := range ids {
		ids[i] = random.Uint64N(uint64(m.model.rows()))
	}
	answers, err := reader.Lookup(ctx, table, ids)
	if err != nil {
		return 0, err
	}
	behind, err := m.model.check(ids, answers)
	return behind * m.model.rows() / len(ids), err
}

// buildBacklog changes more rows than a turn can carry while the link is closed, and then lets --writes
// rows a second through. Blocks are then as large as in production, where the link is always full.
func (m *importing) buildBacklog(ctx context.Context) error {
	if err := m.setBudget(closedLink); err != nil {
		return err
	}
	time.Sleep(m.settling())
	rows := 1.5 * float64(m.Writes) * (m.settling() + m.Length).Seconds()
	if err := m.write(ctx, min(int(rows), m.model.rows())); err != nil {
		return err
	}
	return m.setBudget(max(closedLink, float64(8*codedRowBytes*m.Writes)))
}

// settling is how long a node gets to notice new cores, and the cluster a new budget.
func (m *importing) settling() time.Duration { return min(2*time.Second, m.Length) }

func (m *importing) setBudget(bitsPerSecond float64) error {
	return m.cluster.SetBudgets(scenario.Budgets{network.Link{From: scenario.TrainingSite, To: m.node.Site}: bitsPerSecond})
}
