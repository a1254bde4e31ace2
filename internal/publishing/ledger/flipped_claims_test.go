package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/lineage"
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
		"a relay's highest mark": func(s *sealedRegion) reflect.Value {
			return hidden(s.relays[0].Copy(partition.BaseModel.Copy(0)), "doubting", "known")
		},
		"a relay's seals": func(s *sealedRegion) reflect.Value { return hidden(s.relays[0].Node.Node, "sealing", "kept") },
		"a relay's terms": func(s *sealedRegion) reflect.Value {
			return reflect.ValueOf(s.relays[0].Copy(partition.BaseModel.Copy(0)).Partition.Rows.History.Terms)
		},
		"a relay's spare terms": func(s *sealedRegion) reflect.Value {
			return hidden(s.relays[0].Copy(partition.BaseModel.Copy(0)), "spareTerms", "first")
		},
		"the leader's seal": func(s *sealedRegion) reflect.Value { return hidden(s.ledger.Refusals(), "newest") },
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
	at := bytes.Index(frame, binary.LittleEndian.AppendUint64(nil, relay.Known()[partition.BaseModel.Copy(0)].Term))
	if at < 0 {
		t.Fatal("the relay's first frame has no claim")
	}
	frame[at] ^= 1
	if err := ends[0].Receive(s.now, frame); err == nil {
		t.Error("the leader took a damaged claim")
	}
}

func TestABitThatFlipsInALeadersTermsMakesNoWitness(t *testing.T) {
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

// newRegionWithTwoTerms has a run of versions in each.
func newRegionWithTwoTerms(t *testing.T) *sealedRegion {
	s := newSealedRegion(t, math.Inf(1))
	s.pass(2 * time.Second)
	s.elect()
	s.publishAndFeed(2)
	s.pass(2 * time.Second)
	return s
}

func TestALeaderWhosePastHasFlippedRecordsNothingAndReloads(t *testing.T) {
	past := func(s *sealedRegion) reflect.Value { return hidden(s.ledger.Refusals(), "past") }
	for name, place := range map[string]func(*sealedRegion) []*uint64{
		"position": func(s *sealedRegion) []*uint64 { return wordsOf(past(s).FieldByName("position")) },
		"runs":     func(s *sealedRegion) []*uint64 { return wordsOf(past(s).FieldByName("runs")) },
		"key": func(s *sealedRegion) []*uint64 {
			return []*uint64{(*uint64)(hidden(s.ledger.Refusals(), "keys").Addr().UnsafePointer())}
		},
		"override and next term": func(s *sealedRegion) []*uint64 {
			return []*uint64{(*uint64)(&s.ledger.history.Restamped), &s.ledger.nextTerm}
		},
	} {
		for word := range len(place(newRegionWithTwoTerms(t))) {
			t.Run(fmt.Sprint(name, " ", word), func(t *testing.T) {
				s := newRegionWithTwoTerms(t)
				*place(s)[word] ^= 1 << 50
				s.join(s.origin.Node, s.relays[0].Node.Node)
				s.pass(3 * time.Second)
				s.expectNoWitness()
				if err := s.ledger.Freeze().Save(io.Discard); !errors.Is(err, group.ErrMemory) {
					t.Errorf("saving it gives %v", err)
				}
				if !s.ledger.Poll(s.now).Damaged {
					t.Error("it does not ask to be reloaded")
				}
				marked := s.ledger.copies[0].AsOf()
				if s.step(); s.ledger.copies[0].AsOf() != marked {
					t.Error("it has made a mark")
				}
				if _, err := s.ledger.Apply(s.now, TermEntry(99)); !errors.Is(err, group.ErrNotLeader) {
					t.Errorf("an entry gives %v", err)
				}

				log := s.log
				s.ledger.Reset(s.now)
				for _, entry := range log {
					s.commit(entry)
				}
				s.ledger.SetLeading(true)
				s.publishAndFeed(3)
				s.pass(3 * time.Second)
				s.expectNoWitness()
			})
		}
	}
}

func TestAnImageWhosePastFlipsWhileItWaitsIsNotSaved(t *testing.T) {
	for name, flip := range map[string]func(*summary){
		"term":    func(s *summary) { s.History.Terms[0].ID ^= 1 },
		"run":     func(s *summary) { s.Lineage.Runs[0] ^= 1 },
		"key":     func(s *summary) { s.Lineage.Keys[0][len(lineage.Key{})-1] ^= 1 },
		"version": func(s *summary) { s.Version ^= 1 },
	} {
		f := newSealingLeader(t)
		frozen := f.Freeze().(*image)
		flip(&frozen.summary)
		if err := frozen.Save(io.Discard); !errors.Is(err, group.ErrMemory) || !f.Poll(0).Damaged {
			t.Errorf("with a flipped %s, saving gives %v", name, err)
		}
	}
}

// A relay keeps the terms that it is told of, and would pass a false one off as the origin's.
func TestATermThatFlipsBetweenTwoTicksReachesNoOtherCopy(t *testing.T) {
	exchange := func(s *sealedRegion) {
		for range 10 {
			for _, ends := range s.links {
				if err := errors.Join(ends[1].Receive(s.now, ends[0].Next(s.now, nil, math.Inf(1))), ends[0].Receive(s.now, ends[1].Next(s.now, nil, math.Inf(1)))); err != nil {
					s.t.Fatal(err)
				}
			}
		}
	}
	for name, flipped := range map[string]func(*sealedRegion) []history.Term{
		"in the leader": func(s *sealedRegion) []history.Term { return s.ledger.history.Terms },
		"in a relay": func(s *sealedRegion) []history.Term {
			exchange(s)
			return s.relays[0].Copy(partition.BaseModel.Copy(0)).Partition.Rows.History.Terms
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSealedRegion(t, math.Inf(1))
			s.pass(2 * time.Second)
			s.elect()
			s.publish(1, 2)
			want := slices.Clone(s.ledger.history.Terms)
			terms := flipped(s)
			if len(terms) != len(want) {
				t.Fatalf("the new term has not arrived: %v", terms)
			}
			terms[len(terms)-1].ID ^= 1 << 50
			exchange(s)
			s.pass(3 * time.Second)
			for _, relay := range s.relays {
				if got := relay.Copy(partition.BaseModel.Copy(0)).Position().Terms; !slices.Equal(got, want) {
					t.Errorf("%s has the terms %v, not %v", relay.Options().Self.Name, got, want)
				}
			}
			s.expectNoWitness()
		})
	}
}

func TestARepairedTermIsNotDamagedAgainByTheSessionThatBroughtIt(t *testing.T) {
	s := newSealedRegion(t, math.Inf(1))
	s.pass(2 * time.Second)
	relay := s.relays[0].Copy(partition.BaseModel.Copy(0))
	want := slices.Clone(relay.Position().Terms)
	relay.Partition.Rows.History.Terms[0].After ^= 1 << 62 // the session that brought the term shares its memory
	s.pass(time.Second)
	s.publishAndFeed(2)
	s.pass(3 * time.Second)
	if got := relay.Position().Terms; !slices.Equal(got, want) {
		t.Errorf("the relay has the terms %v, not %v", got, want)
	}
}
