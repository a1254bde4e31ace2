package intake

import (
	"context"
	"errors"
	"fmt"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
)

// View is the node's settings at one moment. It never changes, and reading it takes no lock and no search.
type View interface {
	// Table returns nil for a table that is not recorded.
	Table(name string) *Table
}

// Table is what a View has of one table.
type Table struct {
	Config config.Table
	ID     row.Table
	// Flags go into the entry of each publish, and BulkFlags also into that of a bulk one.
	Flags, BulkFlags entry.Flags
	// TakesAnyRows says that Node.CheckRelease would pass whatever it is given.
	TakesAnyRows bool
	// GroupCapacity returns the bytes of a group's rows at which the table takes no new ids there from a writer. It is nil for no limit.
	GroupCapacity func(now time.Duration, group int, writer string) int64
	// IsShortOfMemory reports whether the table takes no new ids from a writer in a group, for the sake of a member's memory. It is nil if it always does.
	IsShortOfMemory func(now time.Duration, group int, writer string) bool
	// Admit, unless nil, fails if a write must wait for memory. The write adds at most so many bytes, and growth finds out how many.
	Admit func(now time.Duration, group int, most int64, growth func() int64) error
}

func (t *Table) flagsOf(request *freshetv1.PublishToGroupRequest) entry.Flags {
	flags := t.Flags
	if request.Rows.Bulk {
		flags |= t.BulkFlags
	}
	if request.After != 0 {
		flags |= entry.ExactAfter
	}
	return flags
}

// errMustWait ends a pass that may not wait. The request has had no effect, and needs a pass that may.
var errMustWait = errors.New("the request cannot be checked without waiting")

// pass is one way of some requests through the checks.
type pass struct {
	*Service
	// ctx ends when the caller has gone.
	ctx   context.Context
	view  View
	began time.Duration
	// mayWait is false in a turn. Whoever has such a pass must begin a round after it.
	mayWait bool
	// isAlone has takeRequest return only once the request has joined the log, so that a stream can stop at its first refusal.
	isAlone bool
	// agreedTime is zero until wall has read it.
	agreedTime time.Time
}

// wall reads the agreed time once for all the requests of a pass.
func (p *pass) wall() time.Time {
	if p.agreedTime.IsZero() {
		p.agreedTime = p.node.Now()
	}
	return p.agreedTime
}

func (s *Service) waitingPass(ctx context.Context, began time.Duration) *pass {
	return &pass{Service: s, ctx: ctx, view: s.node.View(), began: began, mayWait: true}
}

// table moves on to a newer view if that has the table.
func (p *pass) table(name string) (*Table, error) {
	for {
		if table := p.view.Table(name); table != nil {
			return table, nil
		}
		if !p.mayWait {
			return nil, errMustWait
		}
		if err := p.node.AwaitTable(p.ctx, name); err != nil {
			return nil, err
		}
		p.view = p.node.View()
	}
}

// modelOf returns the model in whose line a request waits.
func (s *Service) modelOf(request *freshetv1.PublishToGroupRequest) partition.Model {
	if table := s.node.View().Table(request.Rows.GetTable()); table != nil {
		return table.Config.Model
	}
	return noModel
}

// Batch finds the table of some rows.
func (s *Service) Batch(ctx context.Context, rows *freshetv1.Rows) (batch.Batch, error) {
	table, err := s.waitingPass(ctx, 0).table(rows.GetTable())
	if err != nil {
		return batch.Batch{}, err
	}
	return batch.FromRows(table.ID, rows), nil
}

// CheckWritable fails if the rows' table or release takes no such rows now.
func (s *Service) CheckWritable(ctx context.Context, rows *freshetv1.Rows) error {
	table, err := s.waitingPass(ctx, 0).table(rows.GetTable())
	if err != nil {
		return err
	}
	return s.checkWritable(table, rows)
}

func (s *Service) checkWritable(table *Table, rows *freshetv1.Rows) error {
	if !table.TakesAnyRows {
		if err := s.node.CheckRelease(rows); err != nil {
			return err
		}
	}
	if table.Config.Retired {
		return fmt.Errorf("table: %q is retired: stop publishing to it, or remove `retired` from the configuration", table.Config.Name)
	}
	return nil
}
