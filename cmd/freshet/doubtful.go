package main

import (
	"fmt"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// doubtfulFlag is the operator's choice for salvaged rows that the origin cannot prove newer than its own.
type doubtfulFlag struct {
	Doubtful string `enum:"ask,keep,merge,take" default:"ask" help:"For a salvage, if the origin has been used since it lost those rows: keep the origin's, take the salvaged ones, or merge, which takes only those that the origin has not changed. Ask keeps them, and fails."`
}

func (f doubtfulFlag) choice() freshetv1.RescueRequest_Doubtful {
	switch f.Doubtful {
	case "merge":
		return freshetv1.RescueRequest_DOUBTFUL_MERGE
	case "take":
		return freshetv1.RescueRequest_DOUBTFUL_TAKE
	}
	return freshetv1.RescueRequest_DOUBTFUL_UNSPECIFIED
}

// demandChoice fails if rows are in doubt and the operator has not chosen. conflicting counts those that a merge would leave.
func (f doubtfulFlag) demandChoice(doubtful, conflicting int) error {
	if doubtful == 0 || f.Doubtful != "ask" {
		return nil
	}
	return fmt.Errorf("%d rows were left as the origin has them, because it cannot prove that the salvage is newer. It may have changed %d of them itself. "+
		"Run this again with --doubtful merge to take only the others, which is right if a trainer has run since; "+
		"with --doubtful take to take them all, which is right if none has; or with --doubtful keep to take none, as after a rollback. "+
		"If another salvage or an export has been imported, first salvage all their folders together", doubtful, conflicting)
}
