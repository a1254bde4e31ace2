package ledger

// A guess must not have a change that was beaten, or a rescue could publish a killed trainer's row over its successor's.
// An orphan does not show the versions that its claims took, so each ticket is guessed too, by the place of its claim.

import (
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/overtaking"
)

// guessedTickets has the guessed version of each publish's last claim, and the publish that each guessed version belongs to.
type guessedTickets struct {
	claims  map[guessedPublish]row.Version
	holders map[row.Version]overtaking.Holder
}

func newGuessedTickets() guessedTickets {
	return guessedTickets{map[guessedPublish]row.Version{}, map[row.Version]overtaking.Holder{}}
}

func (g *guesser) takeClaim(data []byte) {
	if p, err := entry.ParseClaim(data); err == nil {
		g.setVersion(g.nextVersion(p.Second))
		g.claims[nameOf(p)] = g.version
	}
}

// leaveOutBeaten takes the beaten changes out of writes.
func (g *guesser) leaveOutBeaten(p publish, version row.Version) {
	if p.Ticket != 0 {
		// If the orphan lacks the claim, the ticket's own time is no later than its guess would have been.
		ticket, found := g.claims[nameOf(p.Publish)]
		if !found {
			ticket = p.Ticket.InEra(version.Era())
		}
		p.Ticket = ticket
		for at, held := range g.copies {
			g.withCopy(at, func() {
				for _, write := range g.writes[at] {
					g.ranks.Claim(write.Table, write.Key, ticket, g.holders[storedRow(held.Partition.Rows, write.Table, write.Key).Version])
				}
			})
		}
	}
	g.holders[version] = overtaking.HolderOf(p.Publish, version)
	lost := g.contest(p, version)
	for at := range g.writes {
		g.writes[at] = slices.DeleteFunc(g.writes[at], func(write exporter.Write) bool { return lost.beaten.has(write.Position) })
	}
}
