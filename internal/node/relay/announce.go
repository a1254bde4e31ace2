package relay

import (
	"context"
	"encoding/json"
	"io"
	"maps"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/network/link"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/node/status/report"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// Hosts call relays, and hear of new ones from those that they know. If all of those move at once, only a relay can bridge the gap.
// So it keeps its hosts' addresses in its folder, and after a move announces itself to each until that one connects.

const (
	// callersFile keeps a relay's callers.
	callersFile = "host-addresses"
	// announceEvery is the rest between two rounds, and announceTimeout how long one host may take.
	announceEvery   = time.Second
	announceTimeout = time.Second
	announceAtOnce  = 64
	// rememberCaller is how long a relay runs without hearing from a host before it takes that one for retired.
	rememberCaller = 10 * time.Minute
)

// callers has, by the address of a host, the address at which that host last reached this relay.
type callers map[string]string

// followHosts keeps the relay's callers in its folder, and announces the relay to those that knew it elsewhere, until ctx ends.
// No promise rests on the file, so one that cannot be read or written is done without.
//
// An adopted folder may be a copy, whose hosts still belong to the original. They would take this relay's rows
// as soon as their own relays were down, since it has their cluster's id. So they are forgotten.
func (r *relay) followHosts(ctx context.Context, folder disk.FS, adopted bool) {
	saved, known := callers{}, callers{}
	if checkpoint.Read(folder, callersFile, r.region, func(file io.Reader) error { return json.NewDecoder(file).Decode(&saved) }) == nil && !adopted {
		maps.Copy(known, saved)
	}
	heard := map[string]time.Duration{}
	for running := true; running; running = clock.Sleep(ctx, announceEvery) {
		now := clock.Now()
		for _, peer := range r.node.Replica.Peers() {
			if host := peer.Remote; host.Role == replica.Host && (known[host.Address] != "" || len(known) < 2*link.MaxHosts) {
				known[host.Address], heard[host.Address] = r.self.Address, now
			}
		}
		// Until the origin has the relay at this address, and has fed it, it is of no use to a host.
		if r.misplaced() == nil && r.node.Ready() == nil {
			known.forgetSilent(heard, now)
			r.announce(ctx, known)
		}
		if !maps.Equal(known, saved) && checkpoint.Write(folder, callersFile, r.region, func(file io.Writer) error { return json.NewEncoder(file).Encode(known) }) == nil {
			saved = maps.Clone(known)
		}
	}
}

// forgetSilent forgets the hosts that are taken for retired. The silence of one that heard lacks begins now.
func (c callers) forgetSilent(heard map[string]time.Duration, now time.Duration) {
	for host := range c {
		if at, counted := heard[host]; !counted {
			heard[host] = now
		} else if now-at > rememberCaller {
			delete(c, host)
			delete(heard, host)
		}
	}
}

// announce calls each host that knows the relay only at another address.
func (r *relay) announce(ctx context.Context, known callers) {
	var calls errgroup.Group
	calls.SetLimit(announceAtOnce)
	for host, reachedAt := range known {
		if reachedAt != r.self.Address && ctx.Err() == nil {
			calls.Go(func() error { return r.announceTo(ctx, host) })
		}
	}
	_ = calls.Wait() // the next round tries again
}

func (r *relay) announceTo(ctx context.Context, host string) error {
	connection, err := trust.Dial(trust.Host, host, announceTimeout, r.others.credentials.DialOption())
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, announceTimeout)
	defer cancel()
	_, err = report.NewAnnouncementServiceClient(connection).Announce(ctx, &report.AnnounceRequest{Address: r.self.Address})
	return err
}
