package answer

import (
	"errors"
	"io"
	"slices"

	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// historyPartBytes keeps what waits to be sent far below the limit at which a port closes the caller's connection.
const historyPartBytes = 1 << 20

// SendHistory sends a page of any size in parts, as fast as the caller takes them.
func SendHistory(stream grpc.ServerStreamingServer[freshetv1.ReadHistoryResponse], page *freshetv1.ReadHistoryResponse) error {
	runs := page.Runs
	for ; len(runs) > historyPartBytes; runs = runs[historyPartBytes:] {
		if err := stream.Send(&freshetv1.ReadHistoryResponse{Runs: runs[:historyPartBytes]}); err != nil {
			return err
		}
	}
	return stream.Send(&freshetv1.ReadHistoryResponse{Runs: runs, Through: page.Through, Point: page.Point, Part: page.Part})
}

// ReceiveHistory puts together the page that SendHistory has sent. It takes the results of a call of ReadHistory.
func ReceiveHistory(stream grpc.ServerStreamingClient[freshetv1.ReadHistoryResponse], err error) (*freshetv1.ReadHistoryResponse, error) {
	if err != nil {
		return nil, err
	}
	var parts [][]byte
	var last *freshetv1.ReadHistoryResponse
	for {
		part, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return &freshetv1.ReadHistoryResponse{Runs: slices.Concat(parts...), Through: last.GetThrough(), Point: last.GetPoint(), Part: last.GetPart()}, nil
		}
		if err != nil {
			return nil, err
		}
		parts, last = append(parts, part.Runs), part
	}
}
