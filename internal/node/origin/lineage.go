package origin

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
)

// admit keeps out a relay that holds publishes which this origin has lost.
func (o *origin) admit(now time.Duration, s exporter.Subscription) bool {
	return o.ledgers[s.Partition.Group(o.shape.Groups)].Refusals().Admit(now, s)
}

func termEntry() []byte { return ledger.TermEntry(randomTermID()) }

func (o *origin) overrideEntry(group int) []byte {
	return ledger.OverrideEntry(time.Now(), randomTermID(), o.ledgers[group].Refusals().LostEra())
}

// randomTermID is never zero.
func randomTermID() uint64 { return rand.Uint64() | 1 }

// AcceptLoss is part of the MembershipService.
func (o *origin) AcceptLoss(ctx context.Context, request *freshetv1.AcceptLossRequest) (*freshetv1.AcceptLossResponse, error) {
	if err := o.checkOverride(ctx, request.AcceptDataLoss); err != nil {
		return nil, err
	}
	response := &freshetv1.AcceptLossResponse{Outcomes: map[uint32]string{}}
	o.groups.do(func(node *group.Node, now time.Duration) {
		for number := range node.Terms() {
			ahead := o.ledgers[number].Refusals().Ahead(now)
			if len(ahead) > 0 && (len(request.Groups) == 0 || slices.Contains(request.Groups, number)) {
				node.RecordOverride(int(number))
				response.Outcomes[number] = "goes on from its own rows, which replace the newer ones of " + strings.Join(ahead, ", ")
			}
		}
	})
	return response, nil
}

func (o *origin) checkOverride(ctx context.Context, acceptDataLoss bool) error {
	if !acceptDataLoss {
		return invalid(errors.New("accept_data_loss: an override can lose acknowledged rows: set it to go ahead"))
	}
	return o.enrolment.checkUpgraded(ctx)
}
