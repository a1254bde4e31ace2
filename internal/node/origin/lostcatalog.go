package origin

import (
	"context"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

// After a restore or an override, the regions hand back any catalog that the origin has lost (feeding/replica/signed.go).
// This file signs the catalog, so that they can, and takes what they hand back to the leader of group 0.

// reshapeAfter gives the relays that returned a lost catalog the time to subscribe, and so to show whether they hold lost rows too.
const reshapeAfter = 3 * time.Second

// voidAfter does the same for a lost completion. It is longer, since a release that is made void too soon fails its lookups.
const voidAfter = 30 * time.Second

func (o *origin) notary() trust.Notary {
	return trust.Notary{Credentials: o.credentials, Cluster: func() clusterid.ID { return o.cluster.ID() }}
}

// keepCatalogSigned signs the catalog again whenever the node's certificate or cluster id changes, until ctx ends.
func (o *origin) keepCatalogSigned(ctx context.Context) {
	if o.credentials == nil {
		return
	}
	var signer string
	for range clock.Ticks(ctx, pollSoon) {
		if next := o.notary().Signer(); next != signer {
			signer = next
			o.replica.SignAgain()
		}
	}
}

func (o *origin) describeLost(response *report.CatalogResponse) {
	room := catalog.MaxBytes // for at least one, beside the recorded catalog. The others follow once that has been absorbed.
	for _, lost := range o.replica.LostCatalogs() {
		if encoded := lost.Encode(); len(encoded) <= room {
			response.Lost, room = append(response.Lost, encoded), room-len(encoded)
		}
	}
	for _, l := range o.ledgers {
		response.Behind = response.Behind || len(l.Refusals().Ahead(clock.Now())) > 0
	}
}

func addLost(poll *catalog.Poll, answer *report.CatalogResponse) {
	poll.MayReshape = poll.MayReshape && !answer.Behind
	for _, encoded := range answer.Lost {
		if lost, err := catalog.Decode(encoded); err == nil && lost != nil {
			poll.Lost = append(poll.Lost, lost)
		}
	}
}

// lossTimer measures for how long the origin has known of a lost catalog.
type lossTimer struct {
	running bool
	since   time.Duration
}

// lasted reports whether that is reshapeAfter or longer.
func (t *lossTimer) lasted(now time.Duration, known *catalog.Catalog, lost []*catalog.Catalog) bool {
	if !t.running {
		t.since = now
	}
	t.running = slices.ContainsFunc(lost, func(c *catalog.Catalog) bool { return !known.Includes(c) })
	return now-t.since >= reshapeAfter
}

// mayBeginRescue reports whether a lost completion, if any, has been followed by no override. The relay that has
// returned it is then about to show that it is ahead, and `freshet reopen` will hold the record against the rows.
func (t *lossTimer) mayBeginRescue(now time.Duration, completion, override row.Version) bool {
	return completion != 0 && completion.Era() >= override.Era() && now-t.since < voidAfter
}
