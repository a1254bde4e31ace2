package lookup

import (
	"context"
	"io"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/machine/background"
	"github.com/larkfeed/freshet/internal/network/admission"
	"github.com/larkfeed/freshet/internal/network/answer"
	"github.com/larkfeed/freshet/internal/network/direct"
	"github.com/larkfeed/freshet/internal/network/port"
)

// longLookupRows take about a millisecond, for which other lookups should not wait. For fewer, waking a thread costs more than it saves.
const longLookupRows = 2048

// answerDirectly is a port.DirectHandler. The answer's buffer counts against its client until it has been written.
func (s *Service) answerDirectly(ctx context.Context, request *freshetv1.LookupManyRequest, to io.Writer) error {
	call := admission.From(s.controller.Enter(ctx))
	call.GoneAt = port.CallerGoneAt(ctx, request.TimeoutUs)
	if len(request.Ids) >= longLookupRows*answer.WordBytes {
		background.WatchNetwork()
	}
	frame, err := s.frameFor(call, request)
	if err == nil {
		_, err = to.Write(frame)
	}
	if call.Buffer != nil {
		call.Buffer.Put(nil)
	}
	return err
}

func (s *Service) frameFor(call *admission.Call, request *freshetv1.LookupManyRequest) ([]byte, error) {
	response, err := s.LookupMany(call, request)
	if err != nil {
		return direct.Refusal(err)
	}
	frame := *call.Buffer.Get(direct.HeaderBytes + len(response.Values))  // answerBuffer has put the values there
	frame = frame[: len(frame) : direct.HeaderBytes+cap(response.Values)] // and the other columns beyond
	response.Values = nil
	return direct.Finish(frame, response)
}
