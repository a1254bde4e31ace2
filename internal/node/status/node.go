package status

import (
	"context"
	"errors"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/network/link"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

const (
	observeEvery = 500 * time.Millisecond
	// staleReport is the age at which a report no longer shows that its node is up.
	staleReport = 5 * time.Second
	// maxText bounds each piece of prose in a report.
	maxText = 240
)

// Node is where a monitor learns about its own node.
type Node struct {
	Self     replica.Identity
	Replica  *replica.Node
	Exchange *link.Exchange
	// Trouble returns what an operator should put right, or nil.
	Trouble func() error
	// Sicknesses, unless nil, lists the nodes that this one knows to be sick.
	Sicknesses func() []*report.Sickness
	// SpareBytes, if set, takes the place of headroom.SpareBytes.
	SpareBytes func() (bytes float64, known bool)
}

func (n Node) trouble() string {
	return textOf(errors.Join(n.Replica.Incidents(clock.Now()), n.Trouble(), n.Exchange.Credentials.Trouble(), n.Exchange.Trouble(clock.Now())))
}

// linkedSites lists the sites to which the node has a budget in force.
func (n Node) linkedSites() (sites []string) {
	for _, usage := range n.Exchange.Usage() {
		sites = append(sites, usage.Site)
	}
	return sites
}

// watch shows the node's state to observe, again and again until ctx ends.
func (n Node) watch(ctx context.Context, observe func(now time.Duration, state replica.Status)) {
	nextForgetting := clock.Now() + forgetTablesEvery
	for now := range clock.Ticks(ctx, observeEvery) {
		if now >= nextForgetting {
			n.forgetDroppedTables()
			nextForgetting = now + forgetTablesEvery
		}
		observe(now, n.Replica.Status(now))
	}
}

// send has a report sent upstream.
func (n Node) send(message proto.Message) {
	// Only a name that is not UTF-8 can fail here, and its node then shows as silent.
	if encoded, err := proto.Marshal(message); err == nil {
		n.Replica.SetReport(encoded)
	}
}

// receive decodes the report of a peer of the given role, if it has a recent one.
func receive(peer replica.PeerStatus, role replica.Role, into proto.Message) bool {
	return peer.Role == role && peer.Report != nil && peer.ReportAge <= staleReport && proto.Unmarshal(peer.Report, into) == nil
}

func textOf(err error) string {
	if err == nil {
		return ""
	}
	return abridge(strings.ReplaceAll(err.Error(), "\n", "; "))
}

func abridge(text string) string {
	if len(text) > maxText {
		text = text[:maxText] + "..."
	}
	return strings.ToValidUTF8(text, "")
}

// inAgeUnits rounds up, so that nothing looks fresher than it is.
func inAgeUnits(age time.Duration) int32 {
	if age < 0 {
		return unknownAge
	}
	return int32(min((age+ageUnit-1)/ageUnit, 1<<30))
}
