package origin

import (
	"sync"

	"github.com/larkfeed/freshet/internal/feeding/freeze"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/row"
)

// authorship is the id under which the process records catalogs, and the circumstances in which that was drawn.
type authorship struct {
	mu         sync.Mutex
	id         catalog.Author
	override   row.Version
	generation freeze.Generation
}

// catalogAuthor draws a new id whenever the node's log of group 0 may have gone back: at its start,
// after an override, and once it has found that it was frozen, as a machine is that is restored with its memory.
func (o *origin) catalogAuthor() catalog.Author {
	override, freezes := o.ledgers[0].Refusals().History().Restamped, o.replica.Freezes()
	a := &o.releases.authorship
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.id == 0 || a.override != override || freezes.Ended(a.generation) {
		a.id, a.override, a.generation = catalog.Author(drawTermID()|1), override, freezes.Generation(clock.Now())
	}
	return a.id
}
