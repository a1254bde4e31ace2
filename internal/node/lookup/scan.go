package lookup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/admission"
	"github.com/larkfeed/freshet/internal/network/answer"
)

const (
	// pageBytes is the size of a page if the caller leaves it to the host.
	// A page is read under one lock, which delays the partition's feeds.
	pageBytes = 1 << 20
	// tokenBytes is the size of a page token: a partition, a key in it, and the shard's first and last partitions.
	tokenBytes = 4 + 8 + 2 + 2
)

// cursor is where a scan goes on.
type cursor struct {
	partition partition.ID
	key       row.Key
}

// token names the shard too. A host that has restarted with another would otherwise end the scan early, with no error.
func (c cursor) token(holds []partition.ID) []byte {
	token := binary.BigEndian.AppendUint32(nil, uint32(c.partition))
	token = binary.BigEndian.AppendUint64(token, uint64(c.key))
	token = binary.BigEndian.AppendUint16(token, uint16(holds[0]))
	return binary.BigEndian.AppendUint16(token, uint16(holds[len(holds)-1]))
}

func parseCursor(token []byte, holds []partition.ID) (cursor, error) {
	if len(token) == 0 {
		return cursor{partition: holds[0]}, nil
	}
	if len(token) == tokenBytes {
		at := cursor{partition.ID(binary.BigEndian.Uint32(token)), row.Key(binary.BigEndian.Uint64(token[4:]))}
		if slices.Contains(holds, at.partition) && bytes.Equal(token, at.token(holds)) {
			return at, nil
		}
	}
	return cursor{}, status.Error(codes.InvalidArgument,
		"page_token: not one of this shard's: pass the last next_page_token, or begin again if the host's shard has changed")
}

// Scan answers with one page of one partition.
func (s *Service) Scan(ctx context.Context, request *freshetv1.ScanRequest) (*freshetv1.ScanResponse, error) {
	callClock, err := s.clockFor(ctx, clock.Now(), clocksOf(request), request.Table, (*shardRows).Partitions)
	if err != nil {
		return nil, err
	}
	call := admission.From(ctx)
	if err := call.TakeTurn(); err != nil {
		return nil, err
	}
	defer call.EndTurn()
	held, table, err := s.find(callClock, request.Table, request.ReleasesRevision)
	if err != nil {
		return nil, err
	}
	at, err := parseCursor(request.PageToken, held.Partitions())
	if err != nil {
		return nil, err
	}
	part := row.Part{Index: request.Part, Count: request.Parts}
	if !part.Valid() {
		return nil, status.Error(codes.InvalidArgument, "part: there is no such part: count them from 0 to parts - 1")
	}
	first, last := part.Keys()
	page := &freshetv1.ScanResponse{Region: held.Region()}
	var layers [][]byte
	var sum answer.Sum
	limit := 1 // a single layer can fill an answer
	if !table.Dense() {
		limit = min(cmp.Or(int(request.PageSize), pageBytes/table.Width()), mostRows(table))
		page.Values, err = answerBuffer(ctx, limit, limit*table.Width())
		if err != nil {
			return nil, err
		}
		page.Values = page.Values[:0]
	}
	source, err := held.Copy(held.ModelOf(request.Table), at.partition)
	if err != nil {
		return nil, s.Refuse(err)
	}
	next, more, validUntil, err := source.Scan(callClock.now, table, max(at.key, first), last, limit, func(r row.Row) {
		if r.Deleted() {
			return
		}
		sum.Add(table, r)
		page.Ids, page.Versions = append(page.Ids, table.ID(r.Key)), append(page.Versions, uint64(r.Version))
		if table.Dense() {
			layers, page.Lengths = append(layers, r.Value), append(page.Lengths, uint32(len(r.Value)))
		} else {
			page.Values = append(page.Values, r.Value...)
		}
	})
	if err == nil {
		err = held.CheckStillServed(clock.Now(), false, request.Table)
	}
	if err == nil && layers != nil {
		page.Values, err = joinLayers(ctx, layers)
	}
	switch {
	case err != nil:
		return nil, s.Refuse(err)
	case more:
		page.NextPageToken = cursor{at.partition, next}.token(held.Partitions())
	case slices.Contains(held.Partitions(), at.partition+1):
		page.NextPageToken = cursor{partition: at.partition + 1}.token(held.Partitions())
	}
	page.GoodFor = callClock.goodFor(clock.Now(), validUntil)
	page.Checksum = sum.OfScan(request, page)
	return page, nil
}
