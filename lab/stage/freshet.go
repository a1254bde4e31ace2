package stage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/larkfeed/freshet/lab/binary"
	"github.com/larkfeed/freshet/lab/cluster"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/traffic"
)

// startTimeout is the real time that the system gets for what should take a moment.
const startTimeout = 2 * time.Minute

func (s *stage) startFreshet(ctx context.Context, options traffic.Options) error {
	program, err := s.program(ctx)
	if err != nil {
		return err
	}
	models, err := s.models()
	if err != nil {
		return err
	}
	s.cluster, err = cluster.Start(cluster.Options{
		Setting: s.Setting, Tables: s.tables(), Models: models, Network: s.network, Program: program, Scratch: s.scratch, Logs: s.logs(),
		Joining: scenario.Joining(s.timeline), NewFolder: s.newFolder, Cores: s.coresOf, Died: s.nodeDied, NoTLS: s.options.NoTLS,
	})
	if err != nil {
		return err
	}
	s.cleanups = append(s.cleanups, s.cluster.Close)
	for _, node := range s.cluster.Members() {
		s.servers[node.Role] = append(s.servers[node.Role], node.Process)
	}
	if s.options.NoTLS {
		s.note("TLS was switched off")
	}
	if s.NoBound {
		s.note("the staleness bound was switched off: hosts answered however stale they were")
	}
	origins, from := s.cluster.Addresses(scenario.Origin, scenario.TrainingSite), cluster.From(s.clients[scenario.TrainingSite])
	options.Connect = func(ctx context.Context, writer string) (traffic.Client, error) {
		publisher, err := dial(ctx, s, func(ctx context.Context) (traffic.FreshetPublisher, error) {
			return traffic.DialPublisher(ctx, origins, writer, from, s.cluster.As.Trainer)
		})
		return s.calls.Watch(publisher), err
	}
	s.traffic, err = traffic.New(options)
	if err != nil {
		return err
	}
	s.freshetOrigin, err = dial(ctx, s, func(ctx context.Context) (traffic.FreshetOrigin, error) {
		return traffic.DialOrigin(ctx, origins, from, s.cluster.As.Trainer)
	})
	if err != nil {
		return err
	}
	s.origin = s.freshetOrigin
	if err := s.newSecondTraffic(options); err != nil {
		return err
	}
	return s.connectReaders(ctx)
}

// saveDisks stops and starts the plain hosts whose files a fault will damage, or bring back later.
// A plain host saves its rows only when it is stopped, so the fault would otherwise find none.
func (s *stage) saveDisks(ctx context.Context) error {
	if s.cluster == nil {
		return nil
	}
	needsRows := func(node *cluster.Node) bool {
		return node.Role == scenario.Host && slices.ContainsFunc(s.timeline, func(f scenario.Fault) bool {
			return f.Do.Destroys() && f.Do != scenario.EmptyDisk && f.MayStrike(node.Node)
		})
	}
	if !slices.ContainsFunc(s.cluster.Members(), needsRows) {
		return nil
	}
	for _, node := range s.cluster.Members() {
		if needsRows(node) {
			if err := errors.Join(node.Stop(), node.Start()); err != nil {
				return err
			}
		}
	}
	return s.traffic.AwaitHosts(ctx)
}

// program returns the freshet binary.
func (s *stage) program(ctx context.Context) (string, error) {
	jumps := func(f scenario.Fault) bool { return f.Do == scenario.Clock }
	if s.options.Freshet == "" {
		s.say("building freshet")
		return binary.Build(ctx, binary.Freshet, s.scratch, slices.ContainsFunc(s.timeline, jumps))
	}
	movable, err := binary.HasMovableClock(s.options.Freshet)
	if err == nil && !movable {
		err = s.leaveOut("the program's clock cannot be moved: make one with 'freshet-lab build'", jumps)
	}
	return s.options.Freshet, err
}

func (s *stage) connectReaders(ctx context.Context) error {
	for _, node := range s.cluster.Members() {
		if !node.Serves() {
			continue
		}
		if err := s.connectHost(ctx, node); err != nil {
			return err
		}
	}
	for _, region := range s.RegionNames() {
		relays, from := s.cluster.Addresses(scenario.Relay, region), cluster.From(s.clients[region])
		var readers []traffic.Reader
		for range s.Readers {
			reader, err := dial(ctx, s, func(ctx context.Context) (traffic.FreshetReader, error) {
				return traffic.DialReader(ctx, relays, from, s.cluster.As.Reader)
			})
			if err != nil {
				return err
			}
			readers = append(readers, reader)
		}
		s.traffic.AddRegion(region, readers...)
		s.second.addRegion(region, readers[0])
	}
	return nil
}

// connectHost has a node probed and scanned from now on.
func (s *stage) connectHost(ctx context.Context, node *cluster.Node) error {
	from := cluster.From(s.clients[node.Site])
	host, err := dial(ctx, s, func(ctx context.Context) (traffic.FreshetHost, error) {
		return traffic.DialHost(ctx, node.Machine.Address, from, s.cluster.As.Reader)
	})
	if err == nil {
		s.traffic.AddHost(node.Site, node.Name, traffic.Release(baseRelease).Host(host))
		s.second.addHost(node.Site, node.Name, host)
	}
	return err
}

// dial gives a client some time to connect, and has it closed at the end.
func dial[Client io.Closer](ctx context.Context, s *stage, connect func(context.Context) (Client, error)) (Client, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	client, err := connect(ctx)
	if err != nil {
		return client, fmt.Errorf("the system did not start (see %s): %w", s.logs(), err)
	}
	s.mutex.Lock() // a crowd's trainers connect side by side
	defer s.mutex.Unlock()
	s.cleanups = append(s.cleanups, client.Close)
	return client, nil
}
