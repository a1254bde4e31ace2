package status

import (
	"math"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

// A budget is in force once every sender has confirmed it. Silence confirms nothing: a relay that
// is cut off from the origin misses its new file, and goes on feeding its neighbours under the old one.

func (m *merger) addLink(configured config.Link) {
	link := &freshetv1.LinkStatus{From: configured.From, To: configured.To}
	for _, part := range m.parts(link.From, link.To) {
		link.UsedBitsPerSecond += float64(part.UsedBitsPerSecond)
	}
	m.confirmBudget(link, configured.Budget, link.From+" -> "+link.To, func(sender *report.Sender) float64 {
		for _, part := range sender.GetLinks() {
			if part.To == link.To {
				return part.BudgetBitsPerSecond
			}
		}
		return 0
	})
	m.status.Links = append(m.status.Links, link)
}

// addEgress comes after the links have been added.
func (m *merger) addEgress() {
	origin := m.cluster.Origin
	if origin.Egress == 0 {
		return
	}
	egress := &freshetv1.LinkStatus{From: origin.Site}
	for _, link := range m.status.Links {
		if link.From == origin.Site {
			egress.UsedBitsPerSecond += link.UsedBitsPerSecond
		}
	}
	m.confirmBudget(egress, origin.Egress, "origin.egress", (*report.Sender).GetEgressBitsPerSecond)
	m.status.Egress = egress
}

// confirmBudget fills in a link's budget, and who has yet to confirm it. obeyed returns zero for a sender that names none.
func (m *merger) confirmBudget(link *freshetv1.LinkStatus, configured config.Rate, subject string, obeyed func(*report.Sender) float64) {
	differs := false
	for _, name := range m.cluster.Senders(nil)[link.From] {
		budget := obeyed(m.currentReport(name))
		if budget == 0 {
			link.UnconfirmedBy = append(link.UnconfirmedBy, name)
			budget = max(obeyed(m.silent[name].GetSender()), float64(configured))
		}
		link.BudgetBitsPerSecond = max(link.BudgetBitsPerSecond, budget)
		differs = differs || math.Abs(budget-float64(configured)) > 1
	}
	if differs {
		m.warn(budgetsDiffer, subject,
			"not all of its senders are known to have a budget of %s: give every origin node and relay the same configuration", configured)
	}
}

// currentReport returns what an origin node or a relay says now, or nil if it is not reporting.
func (m *merger) currentReport(name string) *report.Sender {
	if origin := m.origins[name]; origin != nil {
		return origin.Sender
	}
	return m.relays[name].GetSender()
}
