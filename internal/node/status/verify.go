package status

import (
	"context"
	"slices"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

const (
	// reportLag is how long news may take from a host to the origin. An audit
	// that ended before Verify began must not pass for Verify's own.
	reportLag = 4 * time.Second
	// An audit dies with its session, so one that has gone quiet is begun again.
	auditTries = 3
)

// Audit starts an audit of the partitions that this node leads. It spreads down the feeds by itself.
func (o *Origin) Audit(context.Context, *report.AuditRequest) (*report.AuditResponse, error) {
	o.options.Audit()
	return &report.AuditResponse{}, nil
}

// Verify is part of the OperatorService.
func (o *Origin) Verify(ctx context.Context, _ *freshetv1.VerifyRequest) (*freshetv1.VerifyResponse, error) {
	ticker := time.NewTicker(observeEvery)
	defer ticker.Stop()
	before := o.gather(ctx)
	var began time.Duration
	for tries, busy := 0, clock.Now(); ; {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-ticker.C:
		}
		reports, now := o.gather(ctx), clock.Now()
		response, done := auditOutcome(o.options.Config(), newestRelays(before), newestRelays(reports), now-began)
		response.Divergences = divergences(before, reports)
		switch {
		case tries > 0 && comparing(reports):
			busy = now
		case tries > 0 && done:
			return response, nil
		case tries > 0 && auditing(reports):
			busy = now
		case now-busy < reportLag:
		case tries == auditTries:
			return response, nil
		default:
			if tries == 0 {
				began = now - reportLag/2 // reports round ages up
			}
			askAll(ctx, o.options, report.ReportServiceClient.Audit, &report.AuditRequest{})
			tries, busy = tries+1, now
		}
	}
}

// newestRelays picks, by name, the report of each relay that was heard last.
func newestRelays(reports []*report.ReportResponse) map[string]*report.Relay {
	return newestOf(reports, (*report.ReportResponse).GetRelays)
}

func newestOf(reports []*report.ReportResponse, relays func(*report.ReportResponse) []*report.Relay) map[string]*report.Relay {
	newest := map[string]*report.Relay{}
	for _, origin := range reports {
		for _, relay := range relays(origin) {
			if name := relay.Sender.GetName(); newest[name] == nil || relay.HeardAgo < newest[name].HeardAgo {
				newest[name] = relay
			}
		}
	}
	return newest
}

func auditing(reports []*report.ReportResponse) (found bool) {
	for _, origin := range reports {
		found = found || origin.Sender.GetAuditing()
		for _, relay := range origin.Relays {
			found = found || relay.Sender.GetAuditing()
		}
	}
	return found
}

func comparing(reports []*report.ReportResponse) bool {
	return slices.ContainsFunc(reports, func(origin *report.ReportResponse) bool {
		return slices.ContainsFunc(origin.Groups, (*report.Group).GetComparing)
	})
}

// divergences lists the members that were outvoted between two sets of reports, or are in dispute.
func divergences(before, after []*report.ReportResponse) (found []*freshetv1.Divergence) {
	type member struct {
		node  string
		group uint32
	}
	earlier := map[member]uint64{}
	for _, origin := range before {
		for _, g := range origin.Groups {
			earlier[member{origin.Sender.GetName(), g.Group}] = g.Outvoted
		}
	}
	for _, origin := range after {
		for _, g := range origin.Groups {
			if node := origin.Sender.GetName(); g.Disputed || g.Outvoted > earlier[member{node, g.Group}] {
				found = append(found, &freshetv1.Divergence{Node: node, Group: g.Group, Outvoted: !g.Disputed})
			}
		}
	}
	return found
}

// auditOutcome compares reports from before an audit with the present ones.
// It is done when every relay that is reporting, and its hosts, have been audited within the span.
func auditOutcome(cluster *config.Config, before, after map[string]*report.Relay, span time.Duration) (_ *freshetv1.VerifyResponse, done bool) {
	repaired := func(before, after *report.Audits) uint64 {
		return after.GetRowsRepaired() - min(before.GetRowsRepaired(), after.GetRowsRepaired())
	}
	response, done := &freshetv1.VerifyResponse{}, true
	for _, region := range cluster.Regions {
		for _, node := range region.Relays {
			old, relay := before[node.Name], after[node.Name]
			hosts, span := relay.GetHosts(), span-time.Duration(relay.GetHeardAgo())*ageUnit
			audit := &freshetv1.Audit{
				Relay:           node.Name,
				Hosts:           hosts.GetReady() + notReady(hosts).Count,
				Complete:        auditedWithin(relay.GetAudits(), span) && auditedWithin(hosts.GetAudits(), span),
				RelayRowsMended: repaired(old.GetAudits(), relay.GetAudits()),
				HostRowsMended:  repaired(old.GetHosts().GetAudits(), hosts.GetAudits()),
			}
			response.Audits = append(response.Audits, audit)
			done = done && (audit.Complete || relay == nil)
		}
	}
	return response, done
}
