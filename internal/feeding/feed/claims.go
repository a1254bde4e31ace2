package feed

import (
	"encoding/binary"
	"errors"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// Some messages carry no rows, but make a receiver ignore or delete rows, or believe itself fresh. They wait
// in buffers at both ends, where TLS does not cover them. So they have a checksum, as a block of rows has.

var errDamagedMessage = errors.New("a message fails its checksum: check the memory of both machines")

// passesChecksum reports false if a message is of such a kind, and fails its checksum.
func passesChecksum(message *wire.Message) bool {
	switch body := message.Body.(type) {
	case *wire.Message_Start:
		return body.Start.Checksum == sumOfStart(body.Start)
	case *wire.Message_Gone:
		return body.Gone.Checksum == sumOfGone(body.Gone)
	case *wire.Message_Progress:
		return body.Progress.Checksum == sumOfProgress(body.Progress)
	}
	return true
}

// SumOfClaims returns the checksum of a frame's claims and seals.
func SumOfClaims(claims *wire.Claims) uint32 {
	var sum wordSum
	for _, list := range [][]*wire.Claim{claims.Claims, claims.Seals} {
		sum = sum.add(uint64(len(list)))
		for _, c := range list {
			sum = sum.add(c.Term, c.Version, uint64(c.Group), uint64(c.Kind), c.Mac, c.Tag)
		}
	}
	if claims.KeepsSeals {
		sum = sum.add(1)
	}
	return sum.finish()
}

// CheckClaims returns an error if a frame has claims, and they fail their checksum.
func CheckClaims(claims *wire.Claims) error {
	if claims != nil && claims.Checksum != SumOfClaims(claims) {
		return errDamagedMessage
	}
	return nil
}

// SumOfPosition returns the checksum of all by which a message says how far its copy has got. A subscription's hints are left out: they only order rows.
func SumOfPosition(message *wire.Message) uint32 {
	var sum wordSum
	if p := message.Position; p != nil {
		sum = sum.add(uint64(len(p.Ids))).add(p.Ids...).add(p.Afters...).add(p.Highest, p.Restamped).add(p.Resumes...)
		if p.Current {
			sum = sum.add(1)
		}
	}
	if request := message.GetSubscribe(); request != nil {
		sum = sum.add(request.Frontier, request.Marked, request.Known.GetTerm(), request.Known.GetVersion())
		if request.Fill.GetTakesImages() {
			sum = sum.add(1).add(request.Tables...)
			for _, parts := range request.Fill.HeldParts {
				sum = sum.add(uint64(parts))
			}
		}
	}
	return sum.finish()
}

// PositionIntact reports false if a message fails that checksum. One that says nothing of its copy's position needs none.
func PositionIntact(message *wire.Message) bool {
	if !hasPosition(message) {
		return message.PositionChecksum == 0
	}
	return message.PositionChecksum == SumOfPosition(message)
}

func hasPosition(message *wire.Message) bool {
	return message.Position != nil || message.GetSubscribe() != nil
}

// Summed gives a message every checksum that its receiver demands, and returns it. It is for one
// that was edited or built by hand. A session sums each part as it is made, since a bit may flip while the message waits.
func Summed(message *wire.Message) *wire.Message {
	switch body := message.Body.(type) {
	case *wire.Message_Start:
		body.Start.Checksum = sumOfStart(body.Start)
	case *wire.Message_Gone:
		body.Gone.Checksum = sumOfGone(body.Gone)
	case *wire.Message_Progress:
		body.Progress.Checksum = sumOfProgress(body.Progress)
	}
	if hasPosition(message) {
		message.PositionChecksum = SumOfPosition(message)
	}
	return message
}

// SumFrame is [Summed] for a whole frame, with its claims.
func SumFrame(frame *wire.Frame) *wire.Frame {
	for _, message := range frame.Messages {
		Summed(message)
	}
	if frame.Claims != nil {
		frame.Claims.Checksum = SumOfClaims(frame.Claims)
	}
	return frame
}

func sumOfStart(start *wire.Start) uint32 {
	sum := wordSum(0).add(start.Frontier, start.Horizon, start.Restamped)
	if start.Unverified {
		sum = sum.add(1)
	}
	for _, drop := range start.Drops {
		sum = sum.add(drop.Table, drop.Version)
	}
	return sum.finish()
}

func sumOfGone(gone *wire.Gone) uint32 {
	return wordSum(0).add(gone.Table, gone.SenderFrontier).add(gone.Keys...).add(gone.Versions...).finish()
}

func sumOfProgress(progress *wire.Progress) uint32 {
	sum := wordSum(0).add(progress.From, progress.Advance, progress.Covers).add(progress.MarkAgesMs...)
	for _, version := range progress.MarkVersions {
		sum = sum.add(uint64(version))
	}
	if progress.Drained {
		sum = sum.add(1)
	}
	if progress.Restored {
		sum = sum.add(2)
	}
	if progress.Unverified {
		sum = sum.add(3)
	}
	return sum.finish()
}

// wordSum is a running hash of numbers.
type wordSum uint64

func (s wordSum) add(words ...uint64) wordSum {
	var record [16]byte
	for _, word := range words {
		binary.LittleEndian.PutUint64(record[0:], uint64(s))
		binary.LittleEndian.PutUint64(record[8:], word)
		s = wordSum(xxh3.Hash(record[:]))
	}
	return s
}

// finish never returns zero, so a message whose checksum is missing fails.
func (s wordSum) finish() uint32 { return max(uint32(s), 1) }
