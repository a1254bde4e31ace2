//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/binary"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/zeebo/xxh3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// checkAnswers does for the audit's own calls what lookup.proto asks of any client: it takes no answer
// that fails its checksum. Such an answer is itself a breach, unless a bit has been flipped in the node.
func (r *run) checkAnswers(n *node) grpc.UnaryClientInterceptor {
	return func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		asked := n.process.Load()
		if err := invoke(ctx, method, request, reply, conn, options...); err != nil || isIntact(request, reply) {
			return err
		}
		r.logf("%s's answer to %s failed its checksum", n, method)
		mismatch := Mismatch{Node: n.name, Got: r.now(), Flipped: asked.flipped.Load() || n.process.Load().flipped.Load()}
		r.update(func(record *Record) { record.Mismatches = append(record.Mismatches, mismatch) })
		return status.Error(codes.DataLoss, "the answer failed its checksum")
	}
}

// isIntact follows the comments on the checksums in lookup.proto and publish.proto.
func isIntact(request, reply any) bool {
	switch answer := reply.(type) {
	case *freshetv1.LookupResponse:
		asked := request.(*freshetv1.LookupRequest)
		if len(answer.Versions) != len(asked.Ids) || len(answer.Found) != len(asked.Ids) {
			return false
		}
		rows := split(answer.Values, answer.Lengths, len(asked.Ids))
		for i, found := range answer.Found {
			if !found {
				rows[i] = nil
			}
		}
		return answer.Checksum == hashWords(xxh3.HashString(asked.Table), hashHeads(asked.Ids, answer.Versions, rows),
			xxh3.Hash(answer.Values), uint64(answer.GoodFor.AsDuration()))
	case *freshetv1.ScanResponse:
		asked := request.(*freshetv1.ScanRequest)
		if len(answer.Versions) != len(answer.Ids) {
			return false
		}
		rows := split(answer.Values, answer.Lengths, len(answer.Ids))
		return answer.Checksum == hashWords(xxh3.HashString(asked.Table), hashHeads(answer.Ids, answer.Versions, rows),
			xxh3.Hash(answer.Values), uint64(answer.GoodFor.AsDuration()),
			uint64(asked.Part), uint64(asked.Parts), xxh3.Hash(asked.PageToken), xxh3.Hash(answer.NextPageToken))
	case *freshetv1.ReadResponse:
		asked := request.(*freshetv1.ReadRequest)
		if len(answer.Versions) != len(asked.Ids) || len(answer.Values) != len(asked.Ids) {
			return false
		}
		return answer.Checksum == hashWords(xxh3.HashString(asked.Table), hashHeads(asked.Ids, answer.Versions, answer.Values),
			xxh3.Hash(bytes.Join(answer.Values, nil)))
	}
	return true
}

// hashHeads covers each row's id, version and length. A row that was not found is empty.
func hashHeads(ids, versions []uint64, rows [][]byte) uint64 {
	words := make([]uint64, 0, 3*len(ids))
	for i, id := range ids {
		length := uint64(len(rows[i]))
		if length > 0 {
			length++
		}
		words = append(words, id, versions[i], length)
	}
	return hashWords(words...)
}

func hashWords(words ...uint64) uint64 {
	return xxh3.Hash(get(binary.Append(nil, binary.LittleEndian, words)))
}
