package origin

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"
	"unicode"

	"golang.org/x/sync/singleflight"
	"google.golang.org/protobuf/types/known/durationpb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/node/status"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/pacing"
)

const (
	// While loads ask, the regions are looked at every observeRegionsEvery. A look that is older than observationExpires is not used.
	observeRegionsEvery = 500 * time.Millisecond
	observationExpires  = 3 * time.Second
	maxLoadName         = 128
)

// bulkService paces loads while this node leads group 0. No publish waits for it: a load asks first, and then publishes as usual.
type bulkService struct {
	freshetv1.UnimplementedBulkServiceServer
	origin       *origin
	monitor      *status.Origin
	observations singleflight.Group

	mu sync.Mutex
	// pacer is that of a term in which this node has led group 0.
	pacer *pacing.Pacer
	term  uint64
	// observedAt is when the pacer was last told of the regions.
	observedAt      time.Duration
	regionsHaveRows bool
}

// Reserve is part of the BulkService.
func (b *bulkService) Reserve(ctx context.Context, request *freshetv1.ReserveRequest) (*freshetv1.ReserveResponse, error) {
	wanted, err := pacingRequest(request)
	if err != nil {
		return nil, invalid(err)
	}
	if !b.followTerm() {
		return nil, asStatus(group.ErrNotLeader)
	}
	known := b.origin.replica.Catalog()
	if name := catalog.ReleaseOf(request.Table); known.HasReleases() && !known.IsLive(name) {
		wanted.Standby, wanted.Share = true, known.Releases[name].Share
	} else if request.Training {
		return &freshetv1.ReserveResponse{Rows: request.Rows, Live: true}, nil
	}
	if request.Finished {
		b.finish(request.Load)
		return &freshetv1.ReserveResponse{}, nil
	}
	return b.grant(ctx, wanted)
}

// reserveForRollback is Reserve for the rows that a rollback restores. They are urgent only if rankers read the release.
func (b *bulkService) reserveForRollback(ctx context.Context, release string, wanted pacing.Request) (*freshetv1.ReserveResponse, error) {
	if !b.followTerm() {
		return nil, asStatus(group.ErrNotLeader)
	}
	wanted.Urgent = b.origin.replica.Catalog().IsLive(release)
	return b.grant(ctx, wanted)
}

func (b *bulkService) finish(load uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.pacer != nil {
		b.pacer.Finish(load)
	}
}

func (b *bulkService) grant(ctx context.Context, wanted pacing.Request) (*freshetv1.ReserveResponse, error) {
	if err := b.refresh(ctx); err != nil {
		return nil, asStatus(err)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.pacer.Knows(wanted.Load) && !b.regionsHaveRows {
		tables, _ := b.origin.replica.TablesHeld()
		wanted.ClusterEmpty = len(tables) == 0
	}
	rows, pacedBy := b.pacer.Reserve(clock.Now(), wanted)
	response := &freshetv1.ReserveResponse{Rows: uint32(rows), PacedBy: pacedBy, Live: !wanted.Standby}
	if rows < wanted.Rows {
		response.RetryAfter = durationpb.New(b.pacer.RetryAfter())
	}
	return response, nil
}

func pacingRequest(request *freshetv1.ReserveRequest) (pacing.Request, error) {
	wanted := pacing.Request{Load: request.Load, Name: request.Name, Rows: int(request.Rows), RowBytes: int(request.RowBytes), Progress: -1}
	if len(request.Name) > maxLoadName {
		return wanted, errors.New("name: give at most 128 bytes")
	}
	wanted.Name = strings.Join(strings.FieldsFunc(request.Name, unicode.IsControl), " ") // it goes to operators' terminals
	if request.Progress != nil {
		wanted.Progress = request.GetProgress()
		if inRange := wanted.Progress >= 0 && wanted.Progress <= 1; !inRange {
			return wanted, errors.New("progress: give a number from 0 to 1, or none")
		}
	}
	return wanted, nil
}

// followTerm reports whether this node leads group 0. In a new term it starts afresh, since another leader may have made grants meanwhile.
func (b *bulkService) followTerm() (leads bool) {
	term, leads := (*b.origin.terms.Load())[0]
	b.mu.Lock()
	defer b.mu.Unlock()
	if leads && term > b.term {
		b.term, b.pacer = term, pacing.New()
		b.observedAt = clock.Now() - observationExpires
	}
	return leads
}

// refresh has the regions looked at if that is due. It waits only if the last look is too old to use,
// since an origin node that is down holds each look up for seconds.
func (b *bulkService) refresh(ctx context.Context) error {
	b.mu.Lock()
	age := clock.Now() - b.observedAt
	b.mu.Unlock()
	if age < observeRegionsEvery {
		return nil
	}
	observed := b.observations.DoChan("", b.observe)
	if age < observationExpires {
		return nil
	}
	select {
	case <-observed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (b *bulkService) observe() (any, error) {
	regions, hasRows, room := b.monitor.ForPacing(context.Background())
	limits := b.origin.watcher.Current().Staleness
	b.mu.Lock()
	defer b.mu.Unlock()
	b.pacer.Observe(limits.Target, limits.Bound, regions)
	b.pacer.ObserveMemory(room.Site, float64(room.Bytes))
	b.observedAt, b.regionsHaveRows = clock.Now(), hasRows
	return nil, nil
}

// report describes the loads that this node paces.
func (b *bulkService) report() (loads []*freshetv1.LoadStatus) {
	if !b.followTerm() {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, load := range b.pacer.Loads(clock.Now()) {
		described := &freshetv1.LoadStatus{Name: load.Name, Rows: uint64(load.Rows), PacedBy: load.PacedBy, First: load.First}
		if load.Progress >= 0 {
			described.Progress = &load.Progress
		}
		if remaining, known := load.Remaining(); known {
			described.Remaining = durationpb.New(remaining)
		}
		loads = append(loads, described)
	}
	return loads
}
