package lineage

import (
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// LacksAny reports whether the log lacks anything that is claimed, whoever claims it. Like Unsafe, it needs no leader.
func (l *Refusals) LacksAny(claimed []exporter.Testimony) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(claimed, l.lacks)
}

// Overridden is Unsafe for after the override: it returns the claims of rows that the last one has lost, and that their relays have not quarantined.
func (l *Refusals) Overridden(claimed []exporter.Testimony) []exporter.Testimony {
	l.mu.Lock()
	defer l.mu.Unlock()
	own := l.past.position
	return slices.DeleteFunc(claimed, func(t exporter.Testimony) bool {
		return t.Kind != wire.Claim_KIND_HELD || t.Version >= own.Restamped || own.TermOf(t.Version).ID == t.Term
	})
}
