package traffic

import (
	"context"
	"math/rand/v2"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/lab/tally"
	"github.com/larkfeed/freshet/lab/workload"
)

// Each release, of whichever model, has a Traffic of its own, since the promises hold within a release.

// Release has clients take a workload's tables for those of one release, such as "items@v2" for "items".
type Release string

func (r Release) table(name string) string { return name + "@" + string(r) }

// Client returns one that publishes to the release.
func (r Release) Client(c Client) Client { return releaseClient{r, c} }

// Reader returns one that reads the release.
func (r Release) Reader(reader Reader) Reader { return releaseReader{r, reader} }

// Host returns one that reads the release.
func (r Release) Host(h Host) Host { return releaseHost{r, h} }

type releaseClient struct {
	release Release
	Client
}

func (c releaseClient) PublishWeights(ctx context.Context, b Batch, rounded func(Rounded)) ([]uint64, error) {
	b.Table = c.release.table(b.Table)
	return c.Client.PublishWeights(ctx, b, rounded)
}

type releaseReader struct {
	release Release
	Reader
}

func (r releaseReader) Lookup(ctx context.Context, table string, ids []uint64) ([]Answer, error) {
	return r.Reader.Lookup(ctx, r.release.table(table), ids)
}

type releaseHost struct {
	release Release
	Host
}

func (h releaseHost) Lookup(ctx context.Context, table string, ids []uint64) ([]Answer, error) {
	return h.Host.Lookup(ctx, h.release.table(table), ids)
}

func (h releaseHost) Holds(table string, id uint64) bool {
	return h.Host.Holds(h.release.table(table), id)
}

func (h releaseHost) Scan(ctx context.Context, table string, part client.Part, batch func([]Answer)) error {
	return h.Host.Scan(ctx, h.release.table(table), part, batch)
}

// Imported is the Client of a model whose first load has been imported from a file.
// In place of publishing that load, it reports what the origin has, which is then checked against the true weights.
type Imported struct {
	Client
	Origin Reader
}

// PublishWeights implements Client.
func (c Imported) PublishWeights(ctx context.Context, b Batch, rounded func(Rounded)) ([]uint64, error) {
	if !b.Bulk {
		return c.Client.PublishWeights(ctx, b, rounded)
	}
	ids := make([]uint64, len(b.Changes))
	for i, change := range b.Changes {
		ids[i] = change.ID
	}
	answers, err := c.Origin.Lookup(ctx, b.Table, ids)
	if err != nil {
		return nil, err
	}
	values, versions := make([][]byte, len(ids)), make([]uint64, len(ids))
	for i, answer := range answers {
		values[i], versions[i] = answer.Value, answer.Version
	}
	rounded(Rounded{Values: values})
	return versions, nil
}

// StopTraining returns once the last rows have been published. The readers go on.
func (t *Traffic) StopTraining(ctx context.Context) error {
	t.trainingStopped.Store(true)
	return drain(ctx, t.outboxes...)
}

// Rank plays one request of a ranker, which is several lookups through one reader, and returns how many rows failed.
// The answers are judged as this release's, so a row of any other counts as never published.
func (t *Traffic) Rank(ctx context.Context, region string, reader Reader) (failed int) {
	const requestRows = 2 * workload.LookupRows
	rows := make([]int, requestRows)
	for i := range rows {
		rows[i] = rand.IntN(t.model.Rows())
	}
	for _, some := range t.batches(rows, workload.LookupRows) {
		for _, answer := range t.lookUp(ctx, asker{source: tally.Sample, region: region, reader: reader}, some) {
			if answer.Failed && ctx.Err() == nil {
				failed++
			}
		}
	}
	return failed
}

// Rows returns how many the model has.
func (t *Traffic) Rows() int { return t.model.Rows() }
