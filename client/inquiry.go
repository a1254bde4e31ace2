package client

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// A part that fails for want of an answer may have landed, and an earlier load must know whether it has; see order.go.
// It cannot simply go again, since its caller has been told of the failure, and it could land over a later publish.
// So an inquiry takes over its sequence and its place in the window, which keeps the origin from forgetting that sequence.
//
//  1. The inquiry goes with no rows. If the origin takes it, or finds it late, the part has not landed and never will.
//  2. If the origin says that the sequence was used for other rows, the part has landed. The inquiry goes again with
//     the part's rows. That is a repeat, which changes nothing, and is answered with their versions.

// inquiryAfter returns the inquiry that must take the place of a part which is about to fail, or nil. The lock is held.
func (l *lane) inquiryAfter(p *part) *part {
	if !p.isWatched || p.inDoubtUntil == 0 || l.closed || l.fenced {
		return nil
	}
	ctx := context.Background()
	p.inquiry = &part{
		ctx: ctx, batch: newSubmission(ctx, 1, nil), lane: l, sequence: p.sequence, isProbe: true,
		rows: &freshetv1.Rows{Table: p.rows.Table}, withheld: proto.CloneOf(p.rows),
	}
	return p.inquiry
}

// hasFoundRows reports whether the oldest part is an inquiry whose first step has ended with this refusal. If so, it takes the second.
// The lock is held, and the stream is about to end.
func (l *lane) hasFoundRows(refusal error) bool {
	p := l.parts[0]
	if p.withheld == nil || status.Code(refusal) != codes.AlreadyExists {
		return false
	}
	p.rows, p.withheld = p.withheld, nil
	l.bytes += len(p.rows.Values)
	l.sentBytes += len(p.rows.Values)
	return true
}

// landing says what became of a watched part's rows, once that is settled. With an answer they have landed,
// with an error the origin would not say, and with neither they never will land. The lane's lock is held.
func (p *part) landing() (answer *freshetv1.PublishToGroupResponse, isSettled bool, err error) {
	asked := p.inquiry
	switch {
	case asked == nil:
		return p.answer, p.answer != nil || p.err != nil, nil
	case asked.withheld != nil && (asked.answer != nil || status.Code(asked.err) == codes.OutOfRange):
		return nil, true, nil
	}
	return asked.answer, asked.answer != nil || asked.err != nil, asked.err
}
