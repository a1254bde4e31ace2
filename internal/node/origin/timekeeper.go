package origin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status/report"
	"github.com/larkfeed/freshet/internal/publishing/agreedtime"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

const (
	compareClocksEvery = 500 * time.Millisecond
	// firstComparisons is how often a node that has just started tries to get the time, before it takes part in Raft without.
	firstComparisons = 3
	// clockStepsFile has a savedTime.
	clockStepsFile = "clock-steps"
)

// savedTime is what outlives a restart, as JSON.
type savedTime struct {
	agreedtime.Steps
	// Offset is that of the agreed time from the boot clock that Boot names, if any. It shows a step that came while the node was down.
	Boot   string
	Offset time.Duration
}

// timekeeper runs the node's agreedtime.Clock. Every entry that takes a version is dated by it.
type timekeeper struct {
	report.UnimplementedTimeServiceServer
	origin *origin
	folder disk.FS
	first  sync.Once
	boot   string
	// loaded is what the folder had at the start.
	loaded savedTime
	// isNew says that the folder was then of no cluster.
	isNew bool

	// changing is held to replace the clock.
	changing sync.Mutex
	clock    atomic.Pointer[agreedtime.Clock]
}

func openTimekeeper(o *origin, folder disk.FS) (*timekeeper, error) {
	var saved savedTime
	err := checkpoint.Read(folder, clockStepsFile, clockStepsFile, func(r io.Reader) error { return json.NewDecoder(r).Decode(&saved) })
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, disk.ErrDamaged) { // the other nodes have them too
		return nil, fmt.Errorf("data folder %s: %w", folder, err)
	}
	k := &timekeeper{origin: o, folder: folder, boot: clock.BootID(), loaded: saved, isNew: o.cluster.ID() == clusterid.None}
	k.clock.Store(&agreedtime.Clock{Steps: saved.Steps})
	return k, nil
}

// now returns the agreed time, or the wall clock's while there is none.
func (k *timekeeper) now() time.Time {
	if agreed := k.clock.Load(); agreed.Set {
		return time.Unix(0, int64(agreed.At(clock.Now())))
	}
	return time.Now()
}

func (k *timekeeper) sinceEpoch() time.Duration { return time.Duration(k.now().UnixNano()) }

// latest returns the highest time that a version may rightly have.
func (k *timekeeper) latest() time.Time {
	return time.Unix(0, int64(k.clock.Load().Steps.Latest(k.sinceEpoch())))
}

// earliest returns the time by which a history of some length is trimmed. Until there is an agreed time, nothing is too old.
func (k *timekeeper) earliest(length time.Duration) time.Time {
	if !k.clock.Load().Set {
		return time.Time{}
	}
	return time.Unix(0, int64(k.clock.Load().Steps.Earliest(k.sinceEpoch(), length)))
}

// checkRestorePoint refuses a time that a step of the clocks has made ambiguous.
func (k *timekeeper) checkRestorePoint(at time.Time) error {
	if until := k.clock.Load().Steps.UnfitUntil(time.Duration(at.UnixNano())); until != 0 {
		return refusal("most origin nodes' clocks were wrong at %s, or are now: set them right, and choose a time from before the error or after %s, or import an export",
			formatTime(at), formatTime(time.Unix(0, int64(until))))
	}
	return nil
}

// checkClocksVouchFor refuses a time from before the origin lost track of its clocks. Only an operator can know whether they were right.
func (k *timekeeper) checkClocksVouchFor(at time.Time) error {
	k.noteVersionsAhead()
	switch agreed := k.clock.Load(); {
	case !agreed.Set:
		return status.Error(codes.Unavailable, "the origin nodes have yet to agree on the time")
	case !agreed.Steps.IsChecked(time.Duration(at.UnixNano())):
		return refusal("no origin node kept the time through a restart, as after a reboot of all their machines, so a wrong clock before %s would go unnoticed: "+
			"choose a later time, or add --trust-clocks if the origin's clocks were right at %s",
			formatTime(time.Unix(0, int64(agreed.Steps.UncheckedUntil))), formatTime(at))
	}
	return nil
}

// noteVersionsAhead extends the unchecked times over versions that are dated in the future by no known step.
// Clocks that were ahead before the restart gave those, and versions never fall.
func (k *timekeeper) noteVersionsAhead() {
	k.changing.Lock()
	defer k.changing.Unlock()
	agreed := *k.clock.Load()
	if !agreed.Set || agreed.Steps.UncheckedUntil == 0 {
		return
	}
	for _, l := range k.origin.ledgers {
		if dated := l.LatestDate(); dated.After(k.latest().Add(mostClockSkew)) {
			agreed.Steps = agreed.Steps.Unchecked(time.Duration(dated.UnixNano()))
		}
	}
	k.clock.Store(&agreed)
}

// ReadTime is part of the TimeService.
func (k *timekeeper) ReadTime(context.Context, *report.ReadTimeRequest) (*report.ReadTimeResponse, error) {
	agreed := k.clock.Load()
	response := &report.ReadTimeResponse{Wall: int64(clock.Wall()), GuessedAt: int64(agreed.GuessedAt), New: k.isNew}
	response.StepCount, response.UncheckedUntil = agreed.Steps.Count, int64(agreed.Steps.UncheckedUntil)
	if agreed.Set {
		response.Agreed = int64(agreed.At(clock.Now()))
	} else {
		response.Remembered = int64(k.remembered())
	}
	for _, step := range agreed.Steps.Recent {
		response.RecentSteps = append(response.RecentSteps, &report.ReadTimeResponse_Step{From: int64(step.From), To: int64(step.To)})
	}
	return response, nil
}

// remembered returns the time by the offset from before the start, or zero if that was of another boot clock.
func (k *timekeeper) remembered() time.Duration {
	if k.boot == "" || k.loaded.Boot != k.boot {
		return 0
	}
	return clock.Now() + k.loaded.Offset
}

// run compares the clocks and saves their steps, until ctx ends.
func (k *timekeeper) run(ctx context.Context, others *siblings) {
	saved, warned := k.loaded, false
	for range clock.Ticks(ctx, compareClocksEvery) {
		k.compare(ctx, others)
		k.noteVersionsAhead()
		agreed := k.clock.Load()
		present := savedTime{Steps: agreed.Steps}
		// A guess is not worth remembering, and a folder that may be another cluster's is left as it is.
		isSure := agreed.Set && agreed.GuessedAt == 0 && k.origin.cluster.Affiliation().Standing == clusterid.Confirmed
		if isSure {
			present.Boot, present.Offset = k.boot, agreed.At(0)
		}
		hasMoved := isSure && (present.Boot != saved.Boot || present.UncheckedUntil != saved.UncheckedUntil || (present.Offset-saved.Offset).Abs() > agreedtime.Tolerance/4)
		if present.Count == saved.Count && !hasMoved {
			continue
		}
		if err := checkpoint.Write(k.folder, clockStepsFile, clockStepsFile, func(w io.Writer) error { return json.NewEncoder(w).Encode(present) }); err != nil {
			if !warned {
				k.origin.log.Warn("cannot save the agreed time", "error", err)
			}
			warned = true
			continue
		}
		saved, warned = present, false
	}
}

// beforeRaft comes before each Raft message. The first shows that another node is up, and
// this one should have its time before it can be elected: one version from a clock that is ahead raises all later ones.
func (k *timekeeper) beforeRaft() {
	k.first.Do(func() {
		others := &siblings{dial: k.origin.dial, connections: map[string]*grpc.ClientConn{}} // the usual connections may be backing off
		defer others.close()
		for try := 0; try < firstComparisons && !k.clock.Load().Set; try++ {
			k.compare(context.Background(), others)
		}
	})
}

// goOnAlone starts from the wall clock unless there is an agreed time, since after an override a node may lead with no other.
func (k *timekeeper) goOnAlone() {
	k.changing.Lock()
	defer k.changing.Unlock()
	if !k.clock.Load().Set {
		k.followLocked(nil, 1)
	}
}

func (k *timekeeper) compare(ctx context.Context, others *siblings) {
	ctx, cancel := context.WithTimeout(ctx, agreedtime.LongestRoundTrip)
	defer cancel()
	nodes := k.origin.watcher.Current().Origin.Nodes
	var mu sync.Mutex
	var readings []agreedtime.Reading
	var calls sync.WaitGroup
	for _, node := range nodes {
		if node.Name == k.origin.self.Name {
			continue
		}
		calls.Go(func() {
			if reading, err := readTime(ctx, others, node); err == nil { // status reports a node that is down
				mu.Lock()
				defer mu.Unlock()
				readings = append(readings, reading)
			}
		})
	}
	calls.Wait()
	k.changing.Lock()
	defer k.changing.Unlock()
	k.followLocked(readings, len(nodes))
}

func (k *timekeeper) followLocked(others []agreedtime.Reading, nodes int) {
	own := agreedtime.Reading{Asked: clock.Now(), Wall: clock.Wall(), Remembered: k.remembered(), Answered: clock.Now(), Steps: k.loaded.Steps, New: k.isNew}
	k.clock.Store(new(k.clock.Load().Following(append([]agreedtime.Reading{own}, others...), nodes)))
}

func readTime(ctx context.Context, others *siblings, node config.Node) (agreedtime.Reading, error) {
	connection, err := others.connect(node)
	if err != nil {
		return agreedtime.Reading{}, err
	}
	asked := clock.Now()
	answer, err := report.NewTimeServiceClient(connection).ReadTime(ctx, &report.ReadTimeRequest{})
	reading := agreedtime.Reading{
		Asked: asked, Answered: clock.Now(), Wall: time.Duration(answer.GetWall()), Agreed: time.Duration(answer.GetAgreed()),
		Steps:     agreedtime.Steps{Count: answer.GetStepCount(), UncheckedUntil: time.Duration(answer.GetUncheckedUntil())},
		GuessedAt: time.Duration(answer.GetGuessedAt()), Remembered: time.Duration(answer.GetRemembered()), New: answer.GetNew(),
	}
	for _, step := range answer.GetRecentSteps() {
		reading.Steps.Recent = append(reading.Steps.Recent, agreedtime.Step{From: time.Duration(step.From), To: time.Duration(step.To)})
	}
	return reading, err
}
