package overtaking

// The Ranks let their older half lapse when they are full. If an overloaded leader went on claiming, tickets would lapse before
// their copies came, and the members would spend their time on claims. So the rows of unspent tickets stay within the newer half.
// A request that finds no room is refused without a claim. It then overtakes nobody, so some writer always gets through.

import (
	"slices"
	"time"
)

// claimRoom counts the rows of the tickets that may be unspent. The zero value has none.
type claimRoom struct {
	claims []claim
	rows   int
}

type claim struct {
	*ticket
	rows int
}

func (c *claimRoom) has(now time.Duration, rows int) bool {
	fits := func() bool { return c.rows+rows <= mostClaimedRows/2 }
	if !fits() {
		c.forget(now)
	}
	return fits()
}

func (c *claimRoom) take(t *ticket, rows int) {
	c.claims, c.rows = append(c.claims, claim{t, rows}), c.rows+rows
}

// forget also passes over old tickets, since their trainers may be dead.
func (c *claimRoom) forget(now time.Duration) {
	c.claims = slices.DeleteFunc(c.claims, func(each claim) bool {
		state := each.current()
		isOver := state == spent || state == void || now > each.at+keepNamesFor
		if isOver {
			c.rows -= each.rows
		}
		return isOver
	})
}
