package scenarios

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/serving"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// transcript is the output of the command that is running.
type transcript struct {
	lines []string
	// only and quiet are the command's arguments of those names.
	only  string
	quiet bool
	// heading is the time, until a line has been printed under it.
	heading string
	// renewal is the line of a message that is printed only if it changes something.
	renewal string
}

func (t *transcript) printf(format string, args ...any) {
	for _, pending := range []string{t.heading, t.renewal} {
		if pending != "" {
			t.lines = append(t.lines, pending)
		}
	}
	t.heading, t.renewal = "", ""
	t.lines = append(t.lines, fmt.Sprintf(format, args...))
}

func (t *transcript) shows(names ...string) bool {
	return !t.quiet && (t.only == "" || slices.Contains(names, t.only))
}

// announce prints a message that is about to be delivered.
func (t *transcript) announce(from, to *node, message string) {
	if message == "" || !t.shows(from.Name, to.Name) {
		return
	}
	line := fmt.Sprintf("  %s -> %s: %s", from.Name, to.Name, message)
	if strings.HasPrefix(message, renewal) {
		t.renewal = line
	} else {
		t.printf("%s", line)
	}
}

// view is what the transcript follows of a node.
type view struct {
	// state is zero on an origin node.
	state serving.State
	rows  map[uint64]row.Row
	// receiving is the state of each session in which the node receives, by sender.
	receiving map[string]feed.State
}

func (c *cluster) view(n *node) view {
	v := view{rows: map[uint64]row.Row{}, receiving: map[string]feed.State{}}
	for _, id := range c.ids {
		n.copy().Read(items, items.Key(id), func(r row.Row) {
			r.Value = slices.Clone(r.Value)
			v.rows[id] = r
		})
	}
	for _, in := range n.copy().Inbound {
		v.receiving[in.Peer.Remote.Name] = in.Receiver.State()
	}
	if n.serving != nil {
		v.state = n.serving.Copy(partition.BaseModel.Copy(0)).State(c.now)
	}
	return v
}

// observe checks a node, and prints what has changed in it. from names the sender of the message that it has just taken, if any.
func (c *cluster) observe(n *node, from string) {
	before, after := n.seen, c.view(n)
	n.seen = after
	c.checkPromises(n, after)
	indent := "  "
	if from != "" && c.shows(n.Name, from) {
		indent = "    "
	}
	var changed []string
	for _, id := range c.ids {
		was, is := before.rows[id], after.rows[id]
		if !bytes.Equal(was.Value, is.Value) || !is.Deleted() && was.Version != is.Version {
			changed = append(changed, formatRow(id, is))
		}
	}
	if len(changed) > 0 && c.shows(n.Name, from) {
		c.printf("%s%s has %s", indent, n.Name, strings.Join(changed, " "))
	}
	if state, open := after.receiving[from]; open && state != before.receiving[from] && c.shows(n.Name, from) {
		c.printf("%sthe session is %v", indent, state)
	}
	if after.state != before.state && (c.only == "" || c.only == n.Name) {
		c.printf("%s%s: %v => %v", indent, n.Name, before.state, after.state)
	}
	c.renewal = ""
}

func formatRow(id uint64, r row.Row) string {
	if r.Deleted() {
		return fmt.Sprintf("%d=(none)", id)
	}
	return fmt.Sprintf("%d=%s@%d", id, bytes.TrimRight(r.Value, "\x00"), r.Version)
}

// renewal begins the description of a Progress that leaves the frontier where it is.
const renewal = "Progress still"

// describe returns a message's kind, and those of its fields that a scenario can turn on.
func describe(message *wire.Message) string {
	fields := message.ProtoReflect()
	words := []string{string(fields.WhichOneof(fields.Descriptor().Oneofs().ByName("body")).Message().Name())}
	add := func(condition bool, format string, args ...any) {
		if condition {
			words = append(words, fmt.Sprintf(format, args...))
		}
	}
	switch body := message.Body.(type) {
	case *wire.Message_Subscribe:
		add(true, "frontier=%d", body.Subscribe.Frontier)
		add(body.Subscribe.Preferred, "preferred")
		add(len(body.Subscribe.CheckSecret) > 0, "with-secret")
	case *wire.Message_Start:
		add(true, "frontier=%d", body.Start.Frontier)
		add(body.Start.Horizon > 0, "horizon=%d", body.Start.Horizon)
		add(body.Start.AwaitsChecks, "awaits-checks")
		for _, drop := range body.Start.Drops {
			add(true, "dropped-at=%d", drop.Version)
		}
	case *wire.Message_Check:
		add(body.Check.Last, "last")
	case *wire.Message_Digests:
		scope := body.Digests.Scope
		add(!scope.GetAll(), "of the rows above version %d", scope.GetAbove())
		add(scope.GetAll(), "of all rows")
		add(scope.GetValues(), "and their values")
	case *wire.Message_Differences:
		differs := len(body.Differences.Listed)+len(body.Differences.Split) > 0
		add(!differs, "none")
		add(differs, "listed-rows=%d", len(body.Differences.Keys))
	case *wire.Message_Rows:
		add(body.Rows.UpperSum != 0, "against bases")
		add(body.Rows.Repair != nil, "that were wrong or missing")
	case *wire.Message_Receipt:
		add(body.Receipt.Failed, "failed")
	case *wire.Message_Progress:
		progress := body.Progress
		add(progress.Advance == 0, "still at %d", progress.From)
		add(progress.Advance > 0, "from %d to %d", progress.From, progress.From+progress.Advance)
		add(progress.Drained, "drained")
		add(progress.Restored, "restored")
	}
	return strings.Join(words, " ")
}

func (c *cluster) printStatus(n *node) {
	status, held := n.copy().Status(c.now), c.view(n)
	role := held.state.String()
	switch {
	case status.Leading:
		role = "leader"
	case n.exporter != nil:
		role = "follower"
	case status.ImportsFrom != "":
		role += ", imports"
	}
	age := "of unknown age"
	if status.Age != replica.UnknownAge {
		age = fmt.Sprintf("at most %v old", status.Age.Truncate(time.Second)+time.Second)
	}
	c.printf("%s: %s, frontier %d %s", n.Name, role, status.Frontier, age)
	for _, verdict := range n.copy().Node.SickRelays() {
		c.printf("  finds %s %v: %v", verdict.Relay, verdict.State, verdict.Evidence)
	}
	var rows []string
	for _, id := range c.ids {
		if r := held.rows[id]; !r.Deleted() {
			rows = append(rows, formatRow(id, r))
		}
	}
	if status.Tombstones > 0 {
		rows = append(rows, fmt.Sprintf("tombstones=%d", status.Tombstones))
	}
	if len(rows) > 0 {
		c.printf("  has %s", strings.Join(rows, " "))
	}
	for _, sender := range slices.Sorted(maps.Keys(held.receiving)) {
		c.printf("  from %s: %v", sender, held.receiving[sender])
	}
	for _, out := range n.copy().Outbound {
		c.printf("  to %s: %v", out.Peer.Remote.Name, out.Sender.State())
	}
	for _, each := range status.Feeds {
		if each.BacklogRows > 0 {
			c.printf("  %s lacks %d of its rows", cmp.Or(each.Receiver, each.Site), each.BacklogRows)
		}
	}
}

// warnings is a log handler that puts a node's warnings and errors in the transcript.
type warnings struct {
	transcript *transcript
	node       string
}

func (w warnings) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelWarn }
func (w warnings) WithAttrs([]slog.Attr) slog.Handler               { return w }
func (w warnings) WithGroup(string) slog.Handler                    { return w }

func (w warnings) Handle(_ context.Context, record slog.Record) error {
	w.transcript.printf("    %s warns: %s", w.node, record.Message)
	return nil
}
