package ledger

import (
	"bytes"
	"encoding/binary"
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/larkfeed/freshet/knownbug"
)

// hidden follows fields that may be unexported, through pointers and the first element of any slice.
func hidden(root any, fields ...string) reflect.Value {
	v := reflect.ValueOf(root)
	for {
		switch {
		case v.Kind() == reflect.Pointer:
			v = v.Elem()
		case v.Kind() == reflect.Slice:
			v = v.Index(0)
		case len(fields) == 0:
			return v
		default:
			v, fields = v.FieldByName(fields[0]), fields[1:]
		}
	}
}

// wordsOf lists the 64-bit numbers in a value.
func wordsOf(v reflect.Value) (words []*uint64) {
	switch v.Kind() {
	case reflect.Uint64:
		return []*uint64{(*uint64)(v.Addr().UnsafePointer())}
	case reflect.Struct:
		for i := range v.NumField() {
			words = append(words, wordsOf(v.Field(i))...)
		}
	case reflect.Array, reflect.Slice:
		for i := range v.Len() {
			words = append(words, wordsOf(v.Index(i))...)
		}
	}
	return words
}

func (s *sealedRegion) expectNoWitness() {
	s.t.Helper()
	if refusals := s.ledger.Refusals(); refusals.Contradicted() || len(refusals.Ahead(s.now)) > 0 {
		s.t.Fatalf("nothing was lost, but the leader takes %v to be ahead", refusals.Ahead(s.now))
	}
}

func TestABitThatFlipsInAKeptClaimMakesNoWitness(t *testing.T) {
	for name, place := range map[string]func(*sealedRegion) reflect.Value{
		"a relay's highest mark": func(s *sealedRegion) reflect.Value { return hidden(s.relays[0].Copy(0), "doubting", "known") },
		"a relay's seals":        func(s *sealedRegion) reflect.Value { return hidden(s.relays[0].Node.Node, "sealing", "kept") },
		"a relay's terms": func(s *sealedRegion) reflect.Value {
			return reflect.ValueOf(s.relays[0].Copy(0).Partition.Rows.History.Terms)
		},
		"a relay's spare terms": func(s *sealedRegion) reflect.Value { return hidden(s.relays[0].Copy(0), "spareTerms", "first") },
		"the leader's seal":     func(s *sealedRegion) reflect.Value { return hidden(s.ledger.Refusals(), "newest") },
		"what the leader has heard": func(s *sealedRegion) reflect.Value {
			relay := hidden(s.origin, "testimonies", "byPeer").MapIndex(reflect.ValueOf(s.links[1][0]))
			return relay.Elem().FieldByName("byGroup").Index(0).Index(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for word, words := 0, 1; word < words; word++ {
				s := newSealedRegion(t, math.Inf(1))
				s.pass(2 * time.Second)
				s.lead(s.log, true) // so that the leader has heard of seals
				all := wordsOf(place(s))
				words = len(all)
				*all[word] ^= 1 << 62
				s.pass(3 * time.Second)
				s.expectNoWitness()
				s.lead(s.log, true) // each new connection begins with the relay's claims
				s.expectNoWitness()
				s.publishAndFeed(2)
			}
		})
	}
}

func TestAClaimThatFlipsOnItsWayEndsTheConnection(t *testing.T) {
	s := newSealedRegion(t, math.Inf(1))
	s.pass(2 * time.Second)
	relay := s.relays[0].Node.Node
	s.join(s.origin.Node, relay)
	ends := s.links[len(s.links)-1]
	frame := ends[1].Next(s.now, nil, math.Inf(1))
	at := bytes.Index(frame, binary.LittleEndian.AppendUint64(nil, relay.Known()[0].Term))
	if at < 0 {
		t.Fatal("the relay's first frame has no claim")
	}
	frame[at] ^= 1
	if err := ends[0].Receive(s.now, frame); err == nil {
		t.Error("the leader took a damaged claim")
	}
}

func TestABitThatFlipsInALeadersTermsMakesNoWitness(t *testing.T) {
	if knownbug.StillFails(t, "nothing was lost, but the leader takes") {
		return
	}
	for word, words := 0, 1; word < words; word++ {
		s := newSealedRegion(t, math.Inf(1))
		s.pass(2 * time.Second)
		all := wordsOf(hidden(s.ledger.Refusals(), "past", "position", "History").FieldByName("Terms"))
		words = len(all)
		*all[word] ^= 1 << 63
		s.join(s.origin.Node, s.relays[0].Node.Node) // as after a cut
		s.pass(3 * time.Second)
		s.expectNoWitness()
	}
}
