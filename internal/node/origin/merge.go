package origin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/leader"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

const (
	mergeEvery = 500 * time.Millisecond
	// mergePause is the rest after a merge that failed.
	mergePause = 10 * time.Second
)

// errUnmerged says that a folder has changes of which the group can never tell whether they are newer than its own.
var errUnmerged = errors.New("the rest has been merged")

// mergeAsides brings back the rows that an override went on without, as an import of their salvage would.
// It removes a folder only once the group has every change in it, or has written the row since.
func (o *origin) mergeAsides(ctx context.Context) {
	retryAt := map[string]time.Duration{}
	for now := range clock.Ticks(ctx, mergeEvery) {
		for _, name := range append(o.asides.list(leftOutPrefix), o.asides.list(guessedPrefix)...) {
			var number int
			_, rest, _ := strings.Cut(name, "-group-")
			_, err := fmt.Sscanf(rest, "%d-", &number)
			if err != nil || number < 0 || number >= o.shape.Groups || now < retryAt[name] || errors.Is(o.asides.failure(name), errUnmerged) {
				continue
			}
			err = o.mergeAside(ctx, name, number)
			if ctx.Err() != nil {
				return
			}
			if err != nil {
				o.log.Warn("rows that were set aside are kept", "folder", name, "reason", err)
				retryAt[name] = clock.Now() + mergePause
			} else {
				o.log.Info("merged the rows that were set aside, and removed their folder", "folder", name)
			}
			o.asides.setFailure(name, err)
		}
	}
}

func (o *origin) mergeAside(ctx context.Context, name string, number int) error {
	folder, err := disk.OS(filepath.Join(o.asides.path, name))
	if err != nil {
		return err
	}
	from, err := ledger.ReadProvenance(folder)
	if err != nil {
		return err
	}
	if from.Guessed() {
		if _, err := o.awaitSeat(ctx, number); err != nil {
			return err
		}
		var covered bool
		o.groups.do(func(node *group.Node, _ time.Duration) { covered = node.Covers(number, from.Orphan) })
		if covered {
			return o.removeAside(folder, name)
		}
	}
	var doubtful uint64
	whole := true
	for p := partition.ID(number); int(p) < o.shape.Partitions; p += partition.ID(o.shape.Groups) {
		left, all, err := o.mergePartition(ctx, folder, from, p)
		if err != nil {
			return fmt.Errorf("partition %d: %w", p, err)
		}
		doubtful, whole = doubtful+left, whole && all
	}
	switch {
	case doubtful > 0:
		return fmt.Errorf("%d rows may be newer there or at the origin, and %w", doubtful, errUnmerged)
	case !whole:
		return fmt.Errorf("it may lack rows or tables that were deleted and that the origin still has, and %w", errUnmerged)
	}
	return o.removeAside(folder, name)
}

func (o *origin) removeAside(folder disk.FS, name string) error {
	lock, err := folder.Lock() // a salvage may be reading it
	if err != nil {
		return err
	}
	defer lock.Close()
	return o.asides.remove(name)
}

// mergePartition returns how many rows were in doubt, and whether all changes could be offered.
func (o *origin) mergePartition(ctx context.Context, folder disk.FS, from ledger.Provenance, p partition.ID) (doubtful uint64, all bool, err error) {
	var rows *rowset.Set
	err = checkpoint.ReadPartition(folder, o.asides.owner, o.cluster.ID(), p, func(r io.Reader) (err error) {
		if rows, err = rowset.Load(r); err == nil {
			_, err = io.Copy(io.Discard, r) // what the regions lacked
		}
		return err
	})
	if rows != nil {
		defer rows.Close()
	}
	if err != nil {
		return 0, false, err
	}
	number := p.Group(o.shape.Groups)
	fork, err := o.awaitFork(ctx, p, rows)
	if err != nil {
		return 0, false, err
	}
	position := rows.History.At(rows.Frontier)
	var terms []*freshetv1.RescueRequest_Term
	for _, term := range position.Since(fork).Terms {
		terms = append(terms, &freshetv1.RescueRequest_Term{Id: term.ID, After: uint64(term.After)})
	}
	all, err = ledger.ChangesAfter(fork, rows, func(b batch.Batch, versions []uint64) error {
		table, err := o.nameOf(b.Table)
		if err != nil {
			doubtful += uint64(b.Len())
			o.log.Warn("rows that were set aside cannot be merged", "error", err)
			return nil
		}
		request := &freshetv1.RescueRequest{
			Table: table, Group: uint32(number), Ids: b.IDs, Values: b.Values, Deletes: b.Deletes, Versions: versions,
			Terms: terms, Highest: uint64(position.Highest), FromLog: true, UnsureFrom: uint64(from.UnsureFrom), Guessed: from.Guessed(),
			Restamped: uint64(position.Restamped),
		}
		batch.SumRescue(request)
		for i, version := range versions {
			rows.CheckLeaving(rows.Table(b.Table), row.Row{Key: b.Table.Key(b.ID(i)), Version: row.Version(version), Value: b.Value(i)})
		}
		if rows.Damaged() {
			return rowset.ErrDamaged
		}
		counts, err := leader.Ask(ctx, o.leaders, number, freshetv1.TableServiceClient.Rescue, request)
		doubtful += counts.GetDoubtful()
		return err
	})
	for _, table := range o.watcher.Current().Tables {
		upTo := rows.Forgotten(table.ID())
		if err != nil || upTo <= fork && !ledger.InheritsDeletesAfter(position, fork) || table.Retired || from.Guessed() {
			continue
		}
		request := &freshetv1.RescueRequest{Table: table.Name, Group: uint32(number), Terms: terms, Highest: uint64(position.Highest)}
		batch.SetForgotten(request, uint32(p), uint64(upTo), doubtful == 0 && (from.UnsureFrom == 0 || upTo < from.UnsureFrom))
		_, err = leader.Ask(ctx, o.leaders, number, freshetv1.TableServiceClient.Rescue, request)
	}
	return doubtful, all, err
}

// awaitFork waits until this node has rejoined a partition's group, and so knows its history.
// Without a seat it cannot, and the leader is offered every row.
func (o *origin) awaitFork(ctx context.Context, p partition.ID, rows *rowset.Set) (row.Version, error) {
	number := p.Group(o.shape.Groups)
	for {
		if seated, err := o.awaitSeat(ctx, number); !seated {
			return 0, err
		}
		if fork, ok := o.ledgers[number].View().Fork(p, rows); ok {
			return fork, nil
		}
		if !clock.Sleep(ctx, mergeEvery) {
			return 0, ctx.Err()
		}
	}
}

// awaitSeat waits until this node has rejoined a group, or has learned that it has no seat there.
func (o *origin) awaitSeat(ctx context.Context, number int) (seated bool, _ error) {
	for {
		if s := o.groups.status()[number]; s.Waiting == "" && (s.Voting || !s.Seated && s.Voters > 0) {
			return s.Voting, nil
		}
		if !clock.Sleep(ctx, mergeEvery) {
			return false, ctx.Err()
		}
	}
}

// nameOf returns the name under which the origin takes a table's rows.
func (o *origin) nameOf(id row.Table) (string, error) {
	for _, table := range o.watcher.Current().Tables {
		if table.ID() == id && !table.Retired {
			return table.Name, nil
		}
	}
	return "", fmt.Errorf("the configuration has no table %v, or has retired it", id)
}
