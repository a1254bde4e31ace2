package scenarios

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		c := &cluster{t: t, disks: map[string][]byte{}, served: map[string]map[uint64]row.Version{}, stalled: map[[2]string]bool{}}
		defer func() {
			for _, n := range c.nodes {
				n.replica.Close()
			}
		}()
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			do, known := commands[d.Cmd]
			if !known {
				d.Fatalf(t, "there is no command %q: doc.go lists them", d.Cmd)
			}
			given := parse(d)
			c.t = t
			c.transcript = transcript{only: given.options["only"], quiet: d.HasArg("quiet")}
			do(c, given)
			return cmp.Or(strings.Join(c.lines, "\n"), "ok")
		})
	})
}

// command is a command's arguments.
type command struct {
	// words are those without a value, and options those with one.
	words   []string
	options map[string]string
	input   string
}

func parse(d *datadriven.TestData) command {
	parsed := command{options: map[string]string{}, input: d.Input}
	for _, arg := range d.CmdArgs {
		if len(arg.Vals) > 0 {
			parsed.options[arg.Key] = arg.Vals[0]
		} else if arg.Key != "quiet" {
			parsed.words = append(parsed.words, arg.Key)
		}
	}
	return parsed
}

// commands are described in doc.go.
var commands = map[string]func(*cluster, command){
	"start": start, "stop": stop, "restart": restart, "save": save, "lead": lead,
	"publish": publish, "plant": plant, "flip": flip,
	"tick": tick, "deliver": deliver, "run": run, "status": status, "lookup": lookup,

	"connect": func(c *cluster, given command) { c.connect(given.words) },
	"cut":     func(c *cluster, given command) { c.cut(given.words) },
	"isolate": func(c *cluster, given command) { c.node(given.words[0]).isolated = true },
	"stall":   func(c *cluster, given command) { c.stalled[[2]string(given.words)] = true },
	"resume":  func(c *cluster, given command) { delete(c.stalled, [2]string(given.words)) },
	"drop":    func(c *cluster, _ command) { c.append(entry{drop: true}) },
	"audit":   func(c *cluster, _ command) { c.node(c.leader).exporter.Copy(partition.BaseModel.Copy(0)).Audit() },
}

func start(c *cluster, given command) {
	label := given.options["disk"]
	if label != "" && c.disks[label] == nil {
		c.t.Fatalf("nothing was saved as %s", label)
	}
	for _, name := range given.words {
		c.start(name, c.disks[label])
	}
}

func stop(c *cluster, given command) {
	for _, name := range given.words {
		c.stop(c.node(name))
	}
}

func restart(c *cluster, given command) {
	stop(c, given)
	start(c, given)
	c.connect(given.words)
}

func save(c *cluster, given command) {
	held := c.node(given.words[0]).imager()
	var image bytes.Buffer
	frontier, err := held.Save(&image)
	c.check(err)
	held.Saved(frontier)
	c.disks[given.options["as"]] = image.Bytes()
	c.printf("saved at frontier %d", frontier)
}

func lead(c *cluster, given command) {
	c.leader = given.words[0]
	for _, n := range c.nodes {
		if n.exporter != nil && !n.isolated {
			n.exporter.Copy(partition.BaseModel.Copy(0)).SetLeading(n.Name == c.leader)
		}
	}
}

func (c *cluster) parseID(text string) uint64 {
	id, err := strconv.ParseUint(text, 10, 64)
	c.check(err)
	return id
}

// parseRows reads words such as 7=pear, and 7 for a delete.
func (c *cluster) parseRows(input string) []exporter.Write {
	var writes []exporter.Write
	for _, word := range strings.Fields(input) {
		id, value, live := strings.Cut(word, "=")
		write := exporter.Write{Table: items, Key: items.Key(c.parseID(id))}
		if live {
			write.Value = make([]byte, items.Width())
			copy(write.Value, value)
		}
		writes = append(writes, write)
	}
	return writes
}

func publish(c *cluster, given command) {
	writes := c.parseRows(given.input)
	for _, write := range writes {
		c.ids = append(c.ids, items.ID(write.Key))
	}
	slices.Sort(c.ids)
	c.ids = slices.Compact(c.ids)
	c.append(entry{writes: writes})
	c.printf("version %d", len(c.log))
}

func plant(c *cluster, given command) {
	n := c.node(given.words[0])
	table := n.copy().Partition.Rows.Table(items)
	for _, write := range c.parseRows(given.input) {
		slot, _ := table.Find(write.Key)
		table.Set(slot, table.Row(slot).Version, write.Value)
	}
	n.planted = true
	n.seen = c.view(n)
}

func flip(c *cluster, given command) {
	c.node(given.words[0]).copy().Read(items, items.Key(c.parseID(given.words[1])), func(r row.Row) { r.Value[0] ^= 1 })
}

// steps calls do after each step of the time that a command names.
func (c *cluster) steps(given command, do func()) {
	length, err := time.ParseDuration(given.words[0])
	c.check(err)
	for end := c.now + length; c.now < end; {
		c.heading = fmt.Sprintf("at %v:", c.now+step)
		c.tick()
		do()
	}
}

func tick(c *cluster, given command) { c.steps(given, func() {}) }

func run(c *cluster, given command) { c.steps(given, func() { c.deliver("", "") }) }

func deliver(c *cluster, given command) {
	c.heading = fmt.Sprintf("at %v:", c.now)
	if len(given.words) == 2 {
		c.deliver(given.words[0], given.words[1])
	} else {
		c.deliver("", "")
	}
}

func status(c *cluster, given command) {
	for _, n := range c.nodes {
		if len(given.words) == 0 || slices.Contains(given.words, n.Name) {
			c.printStatus(n)
		}
	}
}

func lookup(c *cluster, given command) {
	var keys []row.Key
	for _, id := range given.words[1:] {
		keys = append(keys, items.Key(c.parseID(id)))
	}
	var rows []string
	reader := c.node(given.words[0]).serving.NewReader()
	err := reader.Lookup(func() time.Duration { return c.now }, partition.BaseModel, items, keys, func(i int, r row.Row) {
		rows = append(rows, formatRow(items.ID(keys[i]), r))
	})
	if err != nil {
		c.printf("refused: %v", err)
	} else {
		c.printf("%s", strings.Join(rows, " "))
	}
}
