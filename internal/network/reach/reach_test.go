package reach

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestListsAreReadAsPeopleTypeThem(t *testing.T) {
	var cases []struct {
		Typed, Addresses []string
		Refusal          string
	}
	text, err := os.ReadFile("../../../api/testdata/address_lists.json")
	if err := errors.Join(err, json.Unmarshal(text, &cases)); err != nil {
		t.Fatal(err)
	}
	for _, c := range cases {
		got, err := List(c.Typed...)
		if !slices.Equal(got, c.Addresses) || err != nil && !strings.Contains(err.Error(), c.Refusal) {
			t.Errorf("%q: got %q, %v", c.Typed, got, err)
		}
	}
}

// newBook returns a book whose name server never confirms that a name is gone.
func newBook(lookup func(host string) ([]netip.Addr, error)) *book {
	return &book{lookup: lookup, isGone: func(string) bool { return false }, names: map[string]*name{}}
}

func TestANameThatIsGoneLosesItsAnswers(t *testing.T) {
	old := []netip.Addr{netip.MustParseAddr("10.0.0.1")}
	synctest.Test(t, func(t *testing.T) {
		var failure error
		b := newBook(func(string) ([]netip.Addr, error) { return slices.Clone(old), failure })
		b.isGone = func(string) bool { return true }
		b.recall(Answers{"recalled": old, "both": old})
		for _, host := range []string{"answered", "both"} {
			if _, err := b.resolve(t.Context(), host); err != nil {
				t.Fatal(err)
			}
		}
		failure = errNoSuchHost
		for _, host := range []string{"answered", "recalled", "both"} {
			if addresses, err := b.resolve(t.Context(), host); !isNotFound(err) {
				t.Errorf("%s: got %v, %v", host, addresses, err)
			}
		}
		if kept := b.lastAnswers(); len(kept) > 0 {
			t.Errorf("the next run would recall %v", kept)
		}
	})
}

func TestAFailedLookupLeavesTheLastAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			delay   time.Duration
			ip      string
			failure error
		)
		b := newBook(func(string) ([]netip.Addr, error) {
			time.Sleep(delay)
			if failure != nil {
				return nil, failure
			}
			return []netip.Addr{netip.MustParseAddr(ip)}, nil
		})
		for _, step := range []struct {
			what     string
			delay    time.Duration
			ip       string
			failure  error
			expected string
		}{
			{"a slow first lookup", 5 * time.Second, "10.0.0.1", nil, "no name server has answered for relay"},
			{"its answer, which came meanwhile", 5 * time.Second, "10.0.0.1", nil, "10.0.0.1:1"},
			{"a move that a slow resolver has yet to tell of", 5 * time.Second, "10.0.0.2", nil, "10.0.0.1:1"},
			{"a resolver that times out", 5 * time.Second, "", &net.DNSError{IsTimeout: true}, "10.0.0.2:1"},
			{"a resolver that fails", 0, "", &net.DNSError{IsTemporary: true}, "10.0.0.2:1"},
			{"a move", time.Millisecond, "10.0.0.3", nil, "10.0.0.3:1"},
			{"a zone that fails, after which the bare name is not found", 0, "", errNoSuchHost, "10.0.0.3:1"},
		} {
			delay, ip, failure = step.delay, step.ip, step.failure
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			routes, err := b.routes(ctx, "relay:1")
			cancel()
			if err != nil && !strings.Contains(err.Error(), step.expected) || err == nil && routes[0].Address != step.expected {
				t.Errorf("%s: got %v, %v; want %s", step.what, routes, err, step.expected)
			}
			time.Sleep(time.Minute)
			synctest.Wait()
		}
	})
}

var errNoSuchHost = &net.DNSError{Err: "no such host", IsNotFound: true}

func TestAFailedDialSaysThatItsNameIsGone(t *testing.T) {
	var failure error
	b := newBook(func(string) ([]netip.Addr, error) { return []netip.Addr{netip.MustParseAddr("10.0.0.1")}, failure })
	refuse := func(context.Context, string) (net.Conn, error) { return nil, errors.New("refused") }
	synctest.Test(t, func(t *testing.T) {
		for _, failure = range []error{errNoSuchHost, nil, errNoSuchHost} {
			if _, err := b.dial(t.Context(), "relay:1", refuse); strings.Contains(err.Error(), "no such host") != (failure != nil) {
				t.Errorf("after a lookup that gave %v, the dial gave %v", failure, err)
			}
		}
	})
}

func TestAnEarlierRunsAnswerIsUsedOnlyIfNoNameServerGivesOne(t *testing.T) {
	for _, c := range []struct {
		what        string
		delay, wait time.Duration
		failure     error
		expected    string
	}{
		{"a resolver whose first server is down", 5 * time.Second, 5 * time.Second, nil, "10.0.0.2:1"},
		{"a resolver that fails", 0, 0, errNoSuchHost, "10.0.0.1:1"},
		{"a resolver that hangs", time.Minute, recallAfter, &net.DNSError{IsTimeout: true}, "10.0.0.1:1"},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := newBook(func(string) ([]netip.Addr, error) {
				time.Sleep(c.delay)
				return []netip.Addr{netip.MustParseAddr("10.0.0.2")}, c.failure
			})
			b.recall(Answers{"relay": {netip.MustParseAddr("10.0.0.1")}})
			began := time.Now()
			if routes, err := b.routes(t.Context(), "relay:1"); err != nil || routes[0].Address != c.expected || time.Since(began) != c.wait {
				t.Errorf("%s: got %v, %v after %v", c.what, routes, err, time.Since(began))
			}
			if kept := b.lastAnswers()["relay"]; len(kept) != 1 || kept[0].String()+":1" != c.expected {
				t.Errorf("%s: the next run would recall %v", c.what, kept)
			}
			time.Sleep(c.delay)
		})
	}
}

func TestASilentAddressCostsOneHeadStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBook(func(string) ([]netip.Addr, error) {
			return []netip.Addr{netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.2"), netip.MustParseAddr("10.0.0.3")}, nil
		})
		connect := func(ctx context.Context, address string) (net.Conn, error) {
			switch address {
			case "10.0.0.1:1":
				<-ctx.Done()
				return nil, ctx.Err()
			case "10.0.0.2:1":
				return nil, errors.New("refused")
			}
			conn, _ := net.Pipe()
			return conn, nil
		}
		for _, expected := range []time.Duration{headStart, 0} {
			began := time.Now()
			if _, err := b.dial(t.Context(), "relay:1", connect); err != nil || time.Since(began) != expected {
				t.Errorf("the dial took %v, not %v: %v", time.Since(began), expected, err)
			}
		}
	})
}
