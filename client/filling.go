package client

import (
	"context"
	"fmt"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// Filling is a trainer's first publish of its model. Until it has finished, its release is neither completed nor promoted,
// no rollback goes back into it unasked, and hosts refuse those of its tables that were empty.
type Filling struct {
	origin *Origin
	record *freshetv1.RecordLoadRequest
}

// FillingOptions say what a trainer is about to publish.
type FillingOptions struct {
	// Writer is the name of its Publisher.
	Writer string
	// Tables has their full names.
	Tables []string
	// Parts trainers together have all of each table, and this is number Part of them, from 0. Zero parts stand for one.
	Part, Parts int
	// Plan is a hash of which rows each part has. Give it if a restart may divide them otherwise among as many parts.
	Plan uint64
}

// BeginFilling opens a trainer's tables. Call it before publishing their first rows, and again after each restart.
func (o *Origin) BeginFilling(ctx context.Context, options FillingOptions) (*Filling, error) {
	record := &freshetv1.RecordLoadRequest{Trainer: true, Writer: options.Writer, Tables: options.Tables, Details: map[string]*freshetv1.LoadedTable{}}
	for _, table := range options.Tables {
		record.Details[table] = &freshetv1.LoadedTable{Part: uint32(options.Part), Parts: uint32(max(options.Parts, 1)), Plan: options.Plan}
	}
	if err := o.RecordLoad(ctx, record); err != nil {
		return nil, fmt.Errorf("open the tables: %w", err)
	}
	return &Filling{origin: o, record: record}, nil
}

// Finish says that all the rows have been acknowledged. The tables get their receipt once every part has said so. It may be repeated.
func (f *Filling) Finish(ctx context.Context) error {
	f.record.Finished = true
	if err := f.origin.RecordLoad(ctx, f.record); err != nil {
		return fmt.Errorf("record that the tables are whole: %w", err)
	}
	return nil
}

// RecordLoad says that a load begins, or has finished. At its beginning it sets request.Began, so the same request with Finished ends it.
func (o *Origin) RecordLoad(ctx context.Context, request *freshetv1.RecordLoadRequest) error {
	recorded, err := callReleases(ctx, o, freshetv1.ReleaseServiceClient.RecordLoad, request)
	if stopped := asRolledBack(err); stopped != nil {
		return stopped
	}
	if err == nil && !request.Finished {
		request.Began = recorded.Revision
	}
	return err
}

// Receipts says whether some tables, or all, were whole at a time within the history. The zero time is the present.
func (o *Origin) Receipts(ctx context.Context, at time.Time, tables ...string) (map[string]*freshetv1.Receipt, error) {
	receipts, err := o.leaders.ListReceipts(ctx, o.shape.Groups, tables, at)
	if err != nil {
		return nil, fmt.Errorf("list the tables' receipts: %w", err)
	}
	return receipts, nil
}
