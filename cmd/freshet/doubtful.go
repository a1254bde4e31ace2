package main

import (
	"fmt"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// doubtfulFlag is the operator's choice for salvaged rows that the origin cannot prove newer than its own.
type doubtfulFlag struct {
	Doubtful string `enum:"ask,keep,merge,rebase,take" default:"ask" help:"Which salvaged rows to publish if the origin has been used since it lost them. 'take' publishes all, 'rebase' all but those that a trainer has written since, 'merge' only those that the origin has not changed, and 'keep' none. 'ask' publishes none of them, and fails."`
	Unproven string `enum:"ask,keep,take" default:"ask" help:"What to do with rows that a merge or a rebase cannot decide: 'keep' the origin's, or 'take' the salvaged ones. 'ask' keeps them, and fails."`
}

func (f doubtfulFlag) choice() freshetv1.RescueRequest_Doubtful {
	switch f.Doubtful {
	case "merge":
		return freshetv1.RescueRequest_DOUBTFUL_MERGE
	case "rebase":
		return freshetv1.RescueRequest_DOUBTFUL_REBASE
	case "take":
		return freshetv1.RescueRequest_DOUBTFUL_TAKE
	}
	return freshetv1.RescueRequest_DOUBTFUL_UNSPECIFIED
}

// demandChoice fails if rows are in doubt and the operator has not chosen. conflicting counts those that
// a merge would leave, and unproven those that the chosen merge or rebase could not decide.
func (f doubtfulFlag) demandChoice(doubtful, conflicting, unproven int) error {
	if unproven > 0 && f.Unproven == "ask" {
		return fmt.Errorf("%d rows were left as the origin has them, because a %s has no proof of which state is right. Since the origin lost them, "+
			"an import, a mirror or a rollback may have found them right as they were, or a trainer may have deleted them and the tombstones are gone. "+
			"The salvage still has them. Run this again with --unproven keep to leave them, which is right after an import, a mirror or a rollback "+
			"that should stand, or with --unproven take to publish them, which may bring deleted rows back", unproven, f.Doubtful)
	}
	if doubtful == 0 || f.Doubtful != "ask" {
		return nil
	}
	return fmt.Errorf("%d rows were left as the origin has them, because it cannot prove that the salvage is newer. It may have changed %d of them itself. "+
		"Run this again with --doubtful take to take them all, which is right if no trainer has run since. If one has, give --doubtful rebase to take all "+
		"but those that it has written since the origin was restored or overridden, which is right if the regions served these rows until then, "+
		"or --doubtful merge to take only those that the origin has not changed. Give --doubtful keep to take none, as after a rollback. "+
		"If another salvage or an export has been imported, first salvage all their folders together", doubtful, conflicting)
}
