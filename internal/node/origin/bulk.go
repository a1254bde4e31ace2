package origin

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"golang.org/x/sync/singleflight"
	"google.golang.org/protobuf/types/known/durationpb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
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
	origin  *origin
	monitor *status.Origin

	mu sync.Mutex
	// pacers are those of a term in which this node has led group 0.
	pacers map[partition.Model]*modelPacer
	term   uint64
}

// modelPacer paces one model's loads, within that model's bound and share of the links. The service's lock guards it.
type modelPacer struct {
	*pacing.Pacer
	model        partition.Model
	observations singleflight.Group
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
	return b.grant(ctx, known.ModelOfTable(request.Table), wanted)
}

// reserveForRollback is Reserve for the rows that a rollback restores. They are urgent only if rankers read the release.
func (b *bulkService) reserveForRollback(ctx context.Context, release string, wanted pacing.Request) (*freshetv1.ReserveResponse, error) {
	if !b.followTerm() {
		return nil, asStatus(group.ErrNotLeader)
	}
	known := b.origin.replica.Catalog()
	model := known.ModelOfRelease(release)
	wanted.Urgent = known.IsLive(release)
	wanted.BesideTraining = slices.ContainsFunc(known.ReleaseNames(), func(other string) bool {
		return other != release && known.IsLive(other) && known.ModelOfRelease(other) == model
	})
	return b.grant(ctx, model, wanted)
}

func (b *bulkService) grant(ctx context.Context, model partition.Model, wanted pacing.Request) (*freshetv1.ReserveResponse, error) {
	pacer := b.pacerOf(model)
	if err := b.refresh(ctx, pacer); err != nil {
		return nil, asStatus(err)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	// A load's first request names no table, and so goes to the base model's pacer. An import may also go from model to model.
	for _, other := range b.pacers {
		if other != pacer {
			other.HandOver(wanted.Load, pacer.Pacer)
		}
	}
	if !pacer.Knows(wanted.Load) && !pacer.regionsHaveRows {
		tables, _ := b.origin.replica.TablesHeld()
		wanted.ClusterEmpty = len(tables) == 0
	}
	rows, pacedBy := pacer.Reserve(clock.Now(), wanted)
	response := &freshetv1.ReserveResponse{Rows: uint32(rows), PacedBy: pacedBy, Live: !wanted.Standby, Stalled: pacer.Stalled(wanted.Load)}
	response.Bytes = uint64(rows) * uint64(wanted.LinkBytesPerRow())
	if rows < wanted.Rows {
		response.RetryAfter = durationpb.New(pacer.RetryAfter())
	}
	return response, nil
}

func (b *bulkService) pacerOf(model partition.Model) *modelPacer {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.pacers[model] == nil {
		b.pacers[model] = &modelPacer{Pacer: pacing.New(), model: model, observedAt: clock.Now() - observationExpires}
	}
	return b.pacers[model]
}

func (b *bulkService) finish(load uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, pacer := range b.pacers {
		pacer.Finish(load)
	}
}

func pacingRequest(request *freshetv1.ReserveRequest) (pacing.Request, error) {
	wanted := pacing.Request{Load: request.Load, Name: request.Name, Rows: int(request.Rows), RowBytes: int(request.RowBytes), Progress: -1}
	if len(request.Name) > maxLoadName {
		return wanted, errors.New("name: give at most 128 bytes")
	}
	wanted.Name = strings.Join(strings.FieldsFunc(request.Name, unicode.IsControl), " ") // it goes to operators' terminals
	if granted := cmp.Or(request.BytesGranted, request.BytesGrantedWhileHeld); granted != nil {
		wanted.BytesPublished, wanted.WasHeld = new(int(min(*granted, math.MaxInt))), request.BytesGranted == nil
	}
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
		b.term, b.pacers = term, map[partition.Model]*modelPacer{}
	}
	return leads
}

// refresh has the regions looked at if that is due. It waits only if the last look is too old to use,
// since an origin node that is down holds each look up for seconds.
func (b *bulkService) refresh(ctx context.Context, pacer *modelPacer) error {
	b.mu.Lock()
	age := clock.Now() - pacer.observedAt
	b.mu.Unlock()
	if age < observeRegionsEvery {
		return nil
	}
	observed := pacer.observations.DoChan("", func() (any, error) { return b.observe(pacer) })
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

func (b *bulkService) observe(pacer *modelPacer) (any, error) {
	model := b.origin.watcher.Current().RecordedModel(b.origin.replica.Catalog(), pacer.model)
	regions, hasRows, room := b.monitor.ForPacing(context.Background(), model)
	limits := model.Staleness
	b.mu.Lock()
	defer b.mu.Unlock()
	pacer.Observe(limits.Target, limits.Bound, regions)
	pacer.ObserveMemory(room.Site, float64(room.Bytes))
	pacer.observedAt, pacer.regionsHaveRows = clock.Now(), hasRows
	return nil, nil
}

// report describes the loads that this node paces.
func (b *bulkService) report() (loads []*freshetv1.LoadStatus) {
	if !b.followTerm() {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	var running []pacing.Load
	for _, model := range slices.Sorted(maps.Keys(b.pacers)) {
		running = append(running, b.pacers[model].Loads(clock.Now())...)
	}
	for _, load := range running {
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
