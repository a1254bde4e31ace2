package origin

// A table's receipt names its training run, and group 0 keeps the proofs of that run's checkpoints. journal/proof-of-descent.md has the reasons.

import (
	"context"
	"fmt"
	"maps"
	"slices"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
)

// mostProofsOfATable bounds one request.
const mostProofsOfATable = 1024

// RecordProofs is part of the ReleaseService.
func (s *releaseService) RecordProofs(ctx context.Context, request *freshetv1.RecordProofsRequest) (*freshetv1.RecordProofsResponse, error) {
	l, err := s.origin.confirmedLedger(ctx, 0)
	if err == nil {
		err = s.origin.checkNotBehind(0)
	}
	if err != nil {
		return nil, err
	}
	known := l.Catalog()
	if known == nil {
		return nil, errNoCatalog
	}
	var steps []ledger.TrainerStep
	for _, name := range slices.Sorted(maps.Keys(request.Tables)) {
		given, table := request.Tables[name], known.Tables[catalog.Recorded(name)]
		if len(given.GetProofs()) > mostProofsOfATable {
			return nil, invalid(fmt.Errorf("tables: table %s has %d proofs: give at most %d at a time", name, len(given.Proofs), mostProofsOfATable))
		}
		run := known.ReceiptOf(table).Run()
		isCurrent := given.GetRun() == 0 || given.Run == run
		if run != 0 && isCurrent && len(given.GetProofs()) > 0 {
			steps = append(steps, ledger.ProofsStep(table, run, given.Proofs))
		}
	}
	if len(steps) > 0 {
		_, err = s.origin.proposeAndWait(ctx, 0, ledger.TrainersEntry(steps))
	}
	return &freshetv1.RecordProofsResponse{}, asStatus(err)
}

// nameRuns follows the opening of a step's tables. An import may bring any weights, so it ends their runs.
func (step *loadStep) nameRuns(edit catalog.Edit, from catalog.Point) {
	for _, name := range step.tables {
		switch given := step.details[name]; {
		case step.load.Kind == catalog.Import && (step.load.Replaces || !step.withoutRows[name]):
			edit.SetRun(name, 0, from)
		case step.load.Kind == catalog.Trainer && given.GetReplacesRun():
			edit.SetRun(name, given.Run, from)
		case step.load.Kind == catalog.Trainer:
			edit.OfferRun(name, given.GetRun(), from)
		}
	}
}
