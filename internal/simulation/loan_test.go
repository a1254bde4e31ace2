package simulation

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/budget"
	"github.com/larkfeed/freshet/internal/feeding/loan"
	"github.com/larkfeed/freshet/internal/feeding/replica"
)

// witness is the lease of group 0, as package group keeps it: never two holders at once.
type witness struct {
	holder *node
	until  time.Duration
}

func (w *world) lenders() map[string]string {
	lenders := map[string]string{}
	for _, region := range w.regions {
		lenders[region+"-relay-0"], lenders[region+"-relay-1"] = region+"-relay-1", region+"-relay-0"
	}
	return lenders
}

// stepLoans fails if a region's relays, paused ones included, may spend more than its budget.
func (w *world) stepLoans() {
	const lease = 600 * time.Millisecond
	if n := w.leader; n != nil && (n == w.witness.holder || w.now > w.witness.until) {
		w.witness = witness{n, w.now + lease + step}
		n.exporter.Witness.VoteUntil(w.clock(n), w.clock(n)+lease)
	}
	for _, n := range w.nodes {
		if n.Role == replica.Relay && n.running() {
			n.holding = n.importer.Loans.Share(w.clock(n), max(n.importer.Senders.Count(), 2))
		}
		if w.unawareOfFreeze(n) {
			n.holding = budget.Share{} // outside the fault model: it cannot know yet that its lease has lapsed
		}
	}
	if w.membership != nil {
		w.checkLoans()
		return
	}
	for _, region := range w.regions {
		if spent := w.spendable(region+"-relay-0") + w.spendable(region+"-relay-1"); spent > 1.001 {
			w.fatalf("the relays of %s may spend %.2f of its budget", region, spent)
		}
	}
}

// spendable returns the part of its region's budget that a relay may spend now.
func (w *world) spendable(relay string) float64 {
	n := w.named(relay)
	if n.replica == nil || w.clock(n) >= n.holding.Until {
		return loan.Kept / 2
	}
	return loan.Kept/2 + n.holding.Fraction
}

func TestARelayThatCannotSendLendsItsShareAndGetsItBack(t *testing.T) {
	const owner, borrower, outage = "east-relay-0", "east-relay-1", 5 * loan.Term
	cutFrom := func(w *world, roles ...replica.Role) {
		for _, other := range w.withRole(roles...) {
			w.cutFor([2]string{owner, other.Name}, outage)
			w.cutFor([2]string{other.Name, owner}, outage)
		}
	}
	faults := []struct {
		name string
		do   func(w *world)
	}{
		{"dead", func(w *world) { w.stop(w.named(owner)); w.after(outage, func() { w.start(w.named(owner)) }) }},
		{"isolated", func(w *world) { cutFrom(w, replica.Origin, replica.Relay) }},
		{"cut from the origin", func(w *world) { cutFrom(w, replica.Origin) }},
	}
	eachLoaded(t, func(w *world) {
		expect := func(when string, least, most float64) {
			if got, all := w.spendable(borrower), w.spendable(owner)+w.spendable(borrower); w.mesh && (got < least || got > most || all < 0.99) {
				w.fatalf("%s, the borrower may spend %.2f of the budget, and both %.2f", when, got, all)
			}
		}
		for _, fault := range faults {
			fault.do(w)
			w.run(outage-step, w.train)
			expect("with the owner "+fault.name, 0.9, 1)
			w.run(outage, w.train)
			expect("after the owner was "+fault.name, 0.49, 0.51)
		}

		// An owner that is cut only from its sibling never lends. Once one of the two has been found sick, the shares follow the jobs.
		w.cutFor([2]string{owner, borrower}, outage)
		w.run(outage-step, w.train, func() {
			if len(w.foundSick()) == 0 {
				expect("with the owner cut from its sibling", 0.49, 0.51)
			}
		})
		expect("with the owner cut from its sibling, which is found sick", 0.04, 0.06)
		w.run(18*time.Second, w.train) // it is first put on trial
		expect("after the owner was cut from its sibling", 0.49, 0.51)
	})
}
