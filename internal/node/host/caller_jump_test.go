package host

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/feeding/freeze"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// The lookup after one that was held up looks like such a jump. Here the host is cut off, and partition 0 is 6 s staler than the rest.
func TestAJumpOfTheCallersClockCostsOnlyThePartitionsNearTheBound(t *testing.T) {
	t.Parallel()
	r := newRegion(t)
	r.publish(items, model(100, 1))
	options := r.hostOptions(whole)
	host, _ := r.startHost(options)
	r.await(r.holds(host, "items", model(100, 1)))
	var all, fresher []uint64
	for id := range uint64(100) {
		all = append(all, id)
		if partition.Of(items.Key(id), partitions) != 0 {
			fresher = append(fresher, id)
		}
	}
	connection, err := grpc.NewClient(options.Listen, grpc.WithTransportCredentials(insecure.NewCredentials()))
	r.check(err)
	defer connection.Close()
	lookUp := func(ids []uint64, jump time.Duration) error {
		request := &freshetv1.LookupRequest{Table: "items", Ids: ids, CallerTimeUs: time.Now().Add(jump).UnixMicro()}
		_, err := freshetv1.NewLookupServiceClient(connection).Lookup(t.Context(), request)
		return err
	}
	age := func(unmarked [partitions]bool, by time.Duration) {
		r.mu.Lock()
		r.unmarked = unmarked
		r.mu.Unlock()
		time.Sleep(by)
	}
	age([partitions]bool{0: true}, 6*time.Second)
	age([partitions]bool{true, true, true, true}, freeze.ProofTimeout)

	jump := 14 * time.Minute
	var asked time.Time
	for err == nil && jump < 15*time.Minute {
		jump += time.Second / 4
		asked = time.Now()
		err = lookUp(all, jump)
	}
	if took := time.Since(asked); took >= freeze.ProofTimeout {
		t.Errorf("the host waited %v for a mark, though it is cut off", took)
	}
	details := status.Convert(err).Details()
	if len(details) != 1 || !slices.Equal(details[0].(*freshetv1.NotReady).ReadyPartitions, []uint32{1, 2, 3}) {
		t.Errorf("a jump of %v gave %v, with %v", jump, err, details)
	}
	r.check(lookUp(fresher, jump))
}

// New marks come, but partition 0 rests on an old one. That is what a host sees when it was frozen for an hour with the origin and its relays.
func TestNoNewMarkVouchesForAProofFromBeforeACallersClockJumped(t *testing.T) {
	t.Parallel()
	r := newRegion(t)
	r.publish(items, model(100, 1))
	options := r.hostOptions(whole)
	host, _ := r.startHost(options)
	r.await(r.holds(host, "items", model(100, 1)))
	var behind, level []uint64
	for id := range uint64(100) {
		if partition.Of(items.Key(id), partitions) == 0 {
			behind = append(behind, id)
		} else {
			level = append(level, id)
		}
	}
	connect := func() func(ids []uint64, ahead time.Duration) error {
		connection, err := grpc.NewClient(options.Listen, grpc.WithTransportCredentials(insecure.NewCredentials()))
		r.check(err)
		t.Cleanup(func() { connection.Close() })
		return func(ids []uint64, ahead time.Duration) error {
			request := &freshetv1.LookupRequest{Table: "items", Ids: ids, CallerTimeUs: time.Now().Add(ahead).UnixMicro()}
			_, err := freshetv1.NewLookupServiceClient(connection).Lookup(t.Context(), request)
			return err
		}
	}
	holdBack := func(unmarked [partitions]bool) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.unmarked = unmarked
	}
	ranOn, isNew, other := connect(), connect(), connect()
	r.check(ranOn(behind, 0))
	holdBack([partitions]bool{0: true})

	for name, lookUp := range map[string]func([]uint64, time.Duration) error{"a caller that ran on": ranOn, "a new one": isNew} {
		r.await(func() error { return lookUp(level, time.Hour) })
		if err := lookUp(behind, time.Hour); !strings.Contains(status.Convert(err).Message(), "may have been frozen") {
			t.Errorf("%s got %v for rows that are an hour old by its clock", name, err)
		}
	}
	r.check(other(behind, 0))
	r.check(other(behind, time.Minute))

	holdBack([partitions]bool{})
	r.await(func() error { return ranOn(behind, time.Hour) })
}

// Each lookup has a new connection, as after a freeze. Partition 0 rests on an old mark whenever it is held back.
func TestAHostRemembersACallersClocksAcrossConnections(t *testing.T) {
	t.Parallel()
	r := newRegion(t)
	r.publish(items, model(100, 1))
	options := r.hostOptions(whole)
	host, _ := r.startHost(options)
	r.await(r.holds(host, "items", model(100, 1)))
	var all []uint64
	for id := range uint64(100) {
		all = append(all, id)
	}
	began := time.Now()
	lookUp := func(caller uint64, wallAhead, uptimeAhead time.Duration) error {
		connection, err := grpc.NewClient(options.Listen, grpc.WithTransportCredentials(insecure.NewCredentials()))
		r.check(err)
		defer connection.Close()
		_, err = freshetv1.NewLookupServiceClient(connection).Lookup(t.Context(), &freshetv1.LookupRequest{
			Table: "items", Ids: all, CallerTimeUs: time.Now().Add(wallAhead).UnixMicro(),
			CallerId: caller, CallerUptimeUs: (time.Since(began) + uptimeAhead).Microseconds(),
		})
		return err
	}
	holdBack := func(unmarked [partitions]bool) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.unmarked = unmarked
	}
	// A host passes over first readings for a second after it was held up, so each try has a new caller.
	caller := uint64(0)
	r.await(func() error {
		caller++
		holdBack([partitions]bool{})
		r.await(func() error { return lookUp(caller, 0, 0) })
		holdBack([partitions]bool{0: true})
		if err := lookUp(caller, 0, time.Hour); !strings.Contains(status.Convert(err).Message(), "may have been frozen") {
			return fmt.Errorf("a caller got %v for rows that are an hour old by its uptime", err)
		}
		return nil
	})
	r.check(lookUp(caller+1, 0, time.Hour))
	holdBack([partitions]bool{})
	r.await(func() error { return lookUp(caller, 0, time.Hour) })
}
