package e2e

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// feedFalseMarks answers each subscription with a mark that is some versions ahead of the subscriber's, until the node hangs up.
func (i impostor) feedFalseMarks(ahead, incarnation uint64) {
	var mu sync.Mutex
	var pings uint64
	send := func(frame *wire.Frame) error {
		mu.Lock()
		defer mu.Unlock()
		pings++
		frame.Ping = pings
		_, err := protodelim.MarshalTo(i.connection, feed.SumFrame(frame))
		return err
	}
	go func() {
		for send(&wire.Frame{Offer: &wire.Offer{Feeds: []byte{0b111111}}}) == nil {
			time.Sleep(200 * time.Millisecond)
		}
	}()
	go func() {
		var ping uint64
		for {
			var frame wire.Frame
			if protodelim.UnmarshalFrom(i.frames, &frame) != nil {
				return
			}
			ping = max(ping, frame.Ping)
			answer := &wire.Frame{Echo: ping, Incarnation: incarnation}
			for _, m := range frame.Messages {
				if s := m.GetSubscribe(); s != nil {
					answer.Messages = append(answer.Messages,
						&wire.Message{Partition: m.Partition, Session: m.Session, Position: m.Position, Body: &wire.Message_Start{Start: &wire.Start{Frontier: s.Frontier}}},
						&wire.Message{Partition: m.Partition, Session: m.Session, Body: &wire.Message_Progress{Progress: &wire.Progress{
							From: s.Frontier, MarkVersions: []int64{int64(ahead)}, MarkAgesMs: []uint64{0},
						}}})
				}
			}
			if frame.Ping != 0 || answer.Messages != nil {
				_ = send(answer)
			}
		}
	}()
}

// The thief gives its honest sibling a mark that the origin never made, and then claims to be ahead itself.
func TestOneStolenRelayCannotMakeItsSiblingAWitness(t *testing.T) {
	c, trainer := startToBeRobbed(t, "europe", "asia")
	stolen, sibling := c.Relays["asia"][0], c.Relays["asia"][1]
	stolen.Kill()
	as := func(to *local.Process) (impostor, uint64) {
		identity := replica.Identity{Role: replica.Relay, Site: stolen.Region, Name: stolen.Name, Address: stolen.Address}
		return c.impersonateAndLearnIncarnation(identity, c.Credentials(trust.Relay, stolen.Name), to)
	}
	claims := &wire.Claims{}
	for group := range uint32(3) {
		claims.Claims = append(claims.Claims, &wire.Claim{Group: group, Kind: wire.Claim_KIND_KNOWN, Term: 99, Version: 1 << 30})
	}
	for range 6 {
		time.Sleep(5 * time.Second)
		thief, incarnation := as(sibling)
		thief.feedFalseMarks(1<<30, incarnation)
		thieves := []impostor{thief}
		for _, origin := range c.Origins {
			thief, _ := as(origin)
			_, _ = protodelim.MarshalTo(thief.connection, feed.SumFrame(&wire.Frame{Ping: 1, Claims: claims}))
			thieves = append(thieves, thief)
		}
		time.Sleep(4 * time.Second)
		for _, thief := range thieves {
			thief.connection.Close()
		}
		ctx, cancel := context.WithTimeout(c.ctx, 15*time.Second)
		_, err := trainer.publisher.Publish(ctx, client.Batch{Table: "users", IDs: hundredUsers(1000), Values: make([]byte, 100*16)})
		cancel()
		if err != nil {
			t.Fatalf("one stolen relay has stopped publishes: %.400v", err)
		}
	}
}

func (c cluster) impersonateAndLearnIncarnation(claim replica.Identity, credentials string, to *local.Process) (impostor, uint64) {
	i := impostor{cluster: c, connection: c.secure(to, credentials, c.hello(claim, true))}
	i.frames = bufio.NewReader(i.connection)
	_, err := i.connection.Write(c.hello(claim, false))
	c.must(err)
	var head [3]byte
	_, err = io.ReadFull(i.frames, head[:])
	c.must(err)
	body := make([]byte, int(head[1])<<8+int(head[2]))
	_, err = io.ReadFull(i.frames, body)
	c.must(err)
	var hello struct{ Node replica.Identity }
	c.must(json.Unmarshal(body, &hello))
	return i, hello.Node.Incarnation
}
