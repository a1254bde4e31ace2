// Package idcheck holds a node's cluster id, and checks its connections against it.
// Package clusterid has the rules.
package idcheck

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/clusterid"
)

const (
	// rememberRefused is longer than a node rests between two tries to connect.
	rememberRefused = 10 * time.Second
	// maxPeers bounds what is remembered of peers, which choose their own names.
	maxPeers = 256
)

// ErrNewID says that a connection gave this node its id, and should be made again under that.
var ErrNewID = errors.New("this node has just learned the cluster's id")

// Checker is one node's cluster id and standing. It is safe for concurrent use.
type Checker struct {
	role replica.Role
	save func(clusterid.ID) error
	log  *slog.Logger
	// affiliation is written under mu, and read by every lookup without it.
	affiliation atomic.Pointer[clusterid.Affiliation]

	mu       sync.Mutex
	upstream clusterid.Upstream
	// wasReady says that a relay has been fed since it started.
	wasReady bool
	refused  map[string]Refusal // by name
	// Each of these ends, and is replaced, when the affiliation changes: the
	// first on any change, the second only to or from Foreign.
	unchanged, unmoved signal
}

type signal struct {
	ctx context.Context
	end context.CancelFunc
}

func (s *signal) renew() {
	if s.end != nil {
		s.end()
	}
	s.ctx, s.end = context.WithCancel(context.Background())
}

// Refusal is a peer that was turned away, because it has no id or another.
type Refusal struct {
	Name string
	Role replica.Role
	ID   clusterid.ID
	at   time.Duration
}

// New returns the checker of a node whose folder has the given id. A new id is passed to save before it is used.
func New(role replica.Role, id clusterid.ID, save func(clusterid.ID) error, log *slog.Logger) *Checker {
	c := &Checker{
		role: role, save: save, log: log, refused: map[string]Refusal{},
		upstream: clusterid.Upstream{Origins: map[string]clusterid.Affiliation{}, Relays: map[string]clusterid.Affiliation{}},
	}
	c.affiliation.Store(&clusterid.Affiliation{ID: id})
	c.unchanged.renew()
	c.unmoved.renew()
	return c
}

// Affiliation returns what the node says of itself.
func (c *Checker) Affiliation() clusterid.Affiliation { return *c.affiliation.Load() }

// ID returns the node's cluster id.
func (c *Checker) ID() clusterid.ID { return c.Affiliation().ID }

// Adopt saves an id and makes it the node's own, if the one that it has allows that.
func (c *Checker) Adopt(id clusterid.ID) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.adopt(id)
}

func (c *Checker) adopt(id clusterid.ID) error {
	if !c.ID().MayBecome(id) {
		return nil
	}
	if err := c.save(id); err != nil {
		return fmt.Errorf("saving the cluster's id: %w", err)
	}
	c.log.Info("took the cluster's id", "id", id)
	c.setAffiliation(clusterid.Affiliation{ID: id})
	return nil
}

// SetStanding is for an origin node, which judges its id by asking the others.
func (c *Checker) SetStanding(standing clusterid.Standing) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.setAffiliation(clusterid.Affiliation{ID: c.ID(), Standing: standing})
}

// NoteReady says that a relay or host is fresh, which only a running origin with its id can bring about.
func (c *Checker) NoteReady() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.wasReady = true
	c.judge()
}

func (c *Checker) setAffiliation(next clusterid.Affiliation) {
	last := c.Affiliation()
	if next == last {
		return
	}
	c.affiliation.Store(&next)
	c.unchanged.renew()
	if next.Standing == clusterid.Foreign {
		c.log.Error("this node is not part of the running cluster", "reason", c.Trouble())
	}
	if next.Standing == clusterid.Foreign || last.Standing == clusterid.Foreign {
		c.unmoved.renew()
	}
}

// Trouble returns why the node can play no part, or nil.
func (c *Checker) Trouble() error {
	switch affiliation := c.Affiliation(); {
	case affiliation.ID == clusterid.None && c.role == replica.Origin:
		return errors.New("its data folder is empty, and no other origin node has a cluster for it to join: " +
			"mount the volume with its data and restart it, or run `freshet init` if the cluster is new")
	case affiliation.ID == clusterid.None:
		return errors.New("its data folder is empty, and it has yet to learn the cluster's id from upstream: see `freshet status`")
	case affiliation.Standing == clusterid.Foreign:
		return fmt.Errorf("its data folder belongs to %s, which is not the one that is running under this name: %s", affiliation.ID.Describe(), Remedy)
	}
	return nil
}

// Remedy is what to do about a node of another cluster.
const Remedy = "restart it on the right folder, or on an empty one if those rows may go"

// Greeting is a node's side of one exchange of affiliations. Both ends judge
// the affiliations as they were sent, so that they reach the same decision.
type Greeting struct {
	Affiliation        clusterid.Affiliation
	checker            *Checker
	unchanged, unmoved context.Context
}

// Greet begins an exchange of affiliations.
func (c *Checker) Greet() Greeting {
	c.mu.Lock()
	defer c.mu.Unlock()
	return Greeting{Affiliation: c.Affiliation(), checker: c, unchanged: c.unchanged.ctx, unmoved: c.unmoved.ctx}
}

// Meet takes the affiliation of a peer whose certificate and role have been checked.
// Unless it returns an error the two may exchange rows, until valid ends.
// They must then greet each other again, for there is news.
func (g Greeting) Meet(peer replica.Identity, theirs clusterid.Affiliation) (valid context.Context, err error) {
	c, own := g.checker, g.Affiliation.ID
	c.mu.Lock()
	defer c.mu.Unlock()
	if theirs.ID != clusterid.None && !theirs.ID.Valid() {
		return nil, fmt.Errorf("%q has a malformed cluster id", peer.Name)
	}
	if err := c.hear(peer, theirs); err != nil {
		return nil, err
	}
	if c.ID() != own {
		return nil, ErrNewID
	}
	if !own.Matches(theirs.ID) {
		c.refuse(Refusal{Name: peer.Name, Role: peer.Role, ID: theirs.ID, at: clock.Now()})
		return nil, mismatch(peer.Name, own, theirs.ID)
	}
	delete(c.refused, peer.Name)
	if g.Affiliation.Standing == clusterid.Foreign || theirs.Standing == clusterid.Foreign {
		return nil, fmt.Errorf("%q and this node are both left from a cluster that is no longer the one running; see `freshet status`", peer.Name)
	}
	if own == clusterid.Legacy || theirs.ID == clusterid.Legacy {
		// A Legacy node learns an upgraded cluster's id only from a greeting, so any change calls for another.
		return g.unchanged, nil
	}
	return g.unmoved, nil
}

// hear lets a relay or host learn from upstream. Nothing is learned from a host, or by an origin node.
func (c *Checker) hear(peer replica.Identity, theirs clusterid.Affiliation) error {
	if c.role == replica.Origin || peer.Role == replica.Host {
		return nil
	}
	affiliations := c.upstream.Relays
	if peer.Role == replica.Origin {
		affiliations = c.upstream.Origins
	}
	if _, known := affiliations[peer.Name]; known || len(affiliations) < maxPeers {
		affiliations[peer.Name] = theirs
	}
	// A relay that knows an origin node of another cluster does not take a sibling's word against it.
	if theirs.Standing == clusterid.Confirmed && c.standingOf(theirs.ID) == clusterid.Confirmed {
		if err := c.adopt(theirs.ID); err != nil {
			return err
		}
	}
	c.judge()
	return nil
}

func (c *Checker) standingOf(id clusterid.ID) clusterid.Standing {
	if c.role == replica.Host {
		return c.upstream.HostStanding(id)
	}
	return c.upstream.RelayStanding(id)
}

func (c *Checker) judge() {
	standing := c.standingOf(c.ID())
	if standing == clusterid.Unconfirmed && c.wasReady {
		standing = clusterid.Confirmed
	}
	c.setAffiliation(clusterid.Affiliation{ID: c.ID(), Standing: standing})
}

func mismatch(peer string, own, theirs clusterid.ID) error {
	switch {
	case theirs == clusterid.None:
		return fmt.Errorf("%q is on an empty folder, and has no cluster id yet; if that lasts, see `freshet status`", peer)
	case own == clusterid.None:
		return fmt.Errorf("this node has no cluster id yet, and %q cannot vouch for its own; if that lasts, see `freshet status`", peer)
	}
	return fmt.Errorf("%q belongs to %s, and this node to %s of the same name; see `freshet status`", peer, theirs.Describe(), own.Describe())
}

func (c *Checker) refuse(refusal Refusal) {
	c.forgetRefused()
	if _, known := c.refused[refusal.Name]; known || len(c.refused) < maxPeers {
		c.refused[refusal.Name] = refusal
	}
}

func (c *Checker) forgetRefused() {
	now := clock.Now()
	maps.DeleteFunc(c.refused, func(_ string, r Refusal) bool { return now-r.at > rememberRefused })
}

// Refused lists the peers that were turned away in the last few seconds, in order of name.
func (c *Checker) Refused() (refused []Refusal) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forgetRefused()
	for _, name := range slices.Sorted(maps.Keys(c.refused)) {
		refused = append(refused, c.refused[name])
	}
	return refused
}

// Foreign is those of Refused that are known to be of another cluster. A node
// without an id turns every peer away, and cannot tell which of them are.
func (c *Checker) Foreign() []Refusal {
	own := c.ID()
	if own == clusterid.None {
		return nil
	}
	return slices.DeleteFunc(c.Refused(), func(r Refusal) bool { return r.ID == clusterid.None || own.Matches(r.ID) })
}

// CheckCaller returns why a client that was dealing with the given cluster must not be served here, or nil.
func (c *Checker) CheckCaller(theirs clusterid.ID) error {
	own := c.ID()
	if own == clusterid.None {
		return fmt.Errorf("this node is not ready: %w", c.Trouble())
	}
	if !own.Matches(theirs) {
		return fmt.Errorf("this node belongs to %s, and the caller began with %s of the same name: "+
			"see `freshet status`, and restart the caller if the cluster was made anew", own.Describe(), theirs.Describe())
	}
	return nil
}

// Describe adds the node's id to its description of the cluster.
func (c *Checker) Describe(description *freshetv1.DescribeResponse) {
	affiliation := c.Affiliation()
	description.ClusterId, description.ClusterIdDoubt = string(affiliation.ID), ""
	if err := c.Trouble(); err != nil {
		description.ClusterIdDoubt = err.Error()
	} else if affiliation.Standing == clusterid.Unconfirmed {
		description.ClusterIdDoubt = "since it started it has reached no other node that vouches for its cluster id: see `freshet status`"
	}
}
