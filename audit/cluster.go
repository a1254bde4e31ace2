//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	mostPartitions = 64
	port           = ":7400"
)

// partitions is set once, before the one scenario that a process plays.
var partitions = 12

// A layout is the shape of a cluster as it begins.
type layout struct {
	regions, shards int
	hosts           int  // Plain hosts for each shard.
	hostShards      int  // The plain hosts' shards, if not the relays'.
	relays          int  // For each shard.
	dedicated       bool // Two relays that do not serve, in place of two for each shard that do.
	mesh            bool
	ring            bool // In a mesh, a region has links only to its two neighbours.
	origins         int
	groups          int
	partitions      int // Zero for the usual number.
	budget          int // Bits a second on each link.
	egress          int
	lopsided        bool // The links back to the origin have a twelfth of the budget.
	narrow          bool // The links between regions have a quarter of the budget.
	layer           int  // The most weights in a dense layer.
	load            int  // In percent.
	target, bound   time.Duration
	memory          string        // feeds.memory
	feeds           string        // Its other fields.
	disks           bool          // Each node has an ext4 of its own, and can lose power.
	python          bool          // A Python Publisher writes too, and each region has a Python Reader.
	careless        bool          // A further writer sends malformed batches, and some without a stamp or an expiry.
	ballast         int           // The rows of a further table. See ballast.go.
	sparse          int           // Further tables of a few rows, which begin empty and in no file. See sparse.go.
	guards          bool          // Every table has limits, and a further writer breaks them. See guards.go.
	inherited       bool          // A further table is for trainers that are killed. See killed.go.
	expiry          bool          // A further table has a ttl. See expiry.go.
	ads             bool          // There is a second model. See two_models.go.
	operatedTables  [2]string     // Those of two further models, if there are any. See lifecycle.go.
	history         time.Duration // origin.history, or zero for the default.
	odd             bool          // Some weights and importances are extreme.
	boundOff        bool          // The files say `bound: off`.
	extraTable      int           // The dimension of a table that is in the files, but not in the model.
	unlisted        int           // A region that the files leave out, or zero.
	interrupted     bool          // The commands of a rescue are killed, and so are nodes while those run.
	earlier         bool          // Nodes run the program of --earlier until they are upgraded.
}

// linked says whether two sites have a link.
func (l *layout) linked(a, b int) bool {
	apart := max(a-b, b-a)
	return a == 0 || b == 0 || l.mesh && (!l.ring || apart == 1 || apart == l.regions-1)
}

// change applies the flag --layout.
func (l *layout) change(list string) {
	for item := range strings.FieldsFuncSeq(list, func(r rune) bool { return r == ',' }) {
		name, text, _ := strings.Cut(item, "=")
		value := get(strconv.Atoi(text))
		numbers := map[string]*int{"regions": &l.regions, "shards": &l.shards, "hosts": &l.hosts, "hostShards": &l.hostShards, "relays": &l.relays,
			"origins": &l.origins, "groups": &l.groups, "partitions": &l.partitions, "budget": &l.budget, "egress": &l.egress, "load": &l.load, "layer": &l.layer}
		switches := map[string]*bool{"dedicated": &l.dedicated, "mesh": &l.mesh, "disks": &l.disks, "python": &l.python, "careless": &l.careless, "boundOff": &l.boundOff,
			"interrupted": &l.interrupted, "guards": &l.guards, "expiry": &l.expiry, "ads": &l.ads}
		times := map[string]*time.Duration{"target": &l.target, "bound": &l.bound}
		switch {
		case numbers[name] != nil:
			*numbers[name] = value
		case switches[name] != nil:
			*switches[name] = value != 0
		case times[name] != nil:
			*times[name] = time.Duration(value) * time.Second
		default:
			fatal("a layout has no %q", name)
		}
	}
}

type shard struct{ index, count int }

func (s shard) String() string { return fmt.Sprintf("%d/%d", s.index, s.count) }

func (s shard) partitions() (held []int) {
	for p := s.index * partitions / s.count; p < (s.index+1)*partitions/s.count; p++ {
		held = append(held, p)
	}
	return held
}

func (s shard) overlaps(other shard) bool {
	return slices.ContainsFunc(s.partitions(), func(p int) bool { return slices.Contains(other.partitions(), p) })
}

type node struct {
	name, role, ip string
	alias          string // The name that it is listed under, if it has taken another node's.
	site           int
	shard          shard // The zero shard on origin nodes and dedicated relays.
	host           int   // Its place in Record.Hosts, if it serves.

	listed       atomic.Bool // In the configuration.
	retired      atomic.Bool
	upgraded     atomic.Bool
	folderHarmed atomic.Bool // At some time its folder was spoiled, or could not be written.
	mayExit      atomic.Bool // The documents say that it exits with an error now.
	busy         sync.Mutex  // Held by the fault that is using the node.
	process      atomic.Pointer[process]
	backups      []string
}

// A process is one life of a node.
type process struct {
	cmd     *exec.Cmd
	started time.Time
	doomed  atomic.Bool // The audit has asked it to end.
	flipped atomic.Bool // A bit of its memory was flipped, so it may crash.
	ended   chan struct{}
}

func (n *node) String() string   { return n.name }
func (n *node) listedAs() string { return cmp.Or(n.alias, n.name) }
func (n *node) serves() bool     { return n.shard.count > 0 }

// alive returns the node's process, or nil if it has none.
func (n *node) alive() *process {
	p := n.process.Load()
	if p == nil {
		return nil
	}
	select {
	case <-p.ended:
		return nil
	default:
		return p
	}
}

func (r *run) path(parts ...string) string {
	return filepath.Join(append([]string{r.scratch}, parts...)...)
}
func (r *run) disk(n *node) string   { return r.path(n.name) }
func (r *run) folder(n *node) string { return r.path(n.name, "data") }

// add makes a machine for a node, and has the audit watch it. It does not start the node.
func (r *run) add(role string, site int, name string, s shard) *node {
	r.mu.Lock()
	n := &node{name: name, role: role, site: site, shard: s, ip: fmt.Sprintf("10.%d.0.%d", site, len(r.nodes)+1)}
	n.listed.Store(role != "host")
	r.nodes = append(r.nodes, n)
	if n.serves() {
		n.host = len(r.record.Hosts)
		r.record.Hosts = append(r.record.Hosts, Host{Name: name, Region: sites[site], Partitions: s.partitions()})
	}
	for to := 0; to <= r.layout.regions && role != "host"; to++ {
		if to != site {
			r.net.count(len(r.record.Senders), n.ip, to)
			r.record.Senders = append(r.record.Senders, Sender{name, sites[site], sites[to]})
		}
	}
	r.mu.Unlock()
	r.net.plug(name, n.ip)
	must(os.Mkdir(r.disk(n), 0o755))
	must(os.WriteFile(r.clock(n), make([]byte, 8), 0o644))
	if r.layout.disks {
		shell("truncate -s 2G %s.img; mkfs.ext4 -qF -J size=8 -N 20000 -E nodiscard,lazy_itable_init=1 %[1]s.img", r.disk(n))
		r.mount(n)
	}
	if n.serves() {
		r.readers.Go(func() { r.sweepHost(n) })
		r.readers.Go(func() { r.scanHost(n) })
	}
	return n
}

// mount uses a long commit interval, so that little is on the disk but what was synced.
func (r *run) mount(n *node) {
	shell("for try in 1 2 3 4 5; do mount -o loop,commit=300,noinit_itable %s.img %[1]s && exit; done; false", r.disk(n))
}

// dropUnsynced ends a node's file system with no flush of data or journal, and mounts what is left.
func (r *run) dropUnsynced(n *node) {
	r.shutDisk(n)
	r.remount(n)
}

// shutDisk makes every later read and write of a node's file system fail.
func (r *run) shutDisk(n *node) {
	const shutdown, noLogFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN
	disk := get(unix.Open(r.disk(n), unix.O_RDONLY|unix.O_CLOEXEC, 0))
	must(unix.IoctlSetPointerInt(disk, shutdown, noLogFlush))
	unix.Close(disk)
}

func (r *run) remount(n *node) {
	shell("for try in 1 2 3 4 5 6 7 8 9; do umount %s && exit; sleep 0.2; done; false", r.disk(n))
	r.mount(n)
}

// find returns the nodes that are not retired, of the given site (or anySite) and roles (or any).
func (r *run) find(site int, roles ...string) (found []*node) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, n := range r.nodes {
		if !n.retired.Load() && (site == anySite || n.site == site) && (len(roles) == 0 || slices.Contains(roles, n.role)) {
			found = append(found, n)
		}
	}
	return found
}

const anySite = -1

func (r *run) origins() []*node { return r.find(0) }

// siblings returns the relays that hold the same partitions as a relay or host.
func (r *run) siblings(n *node) []*node {
	return slices.DeleteFunc(r.find(n.site, "relay"), func(other *node) bool { return other.serves() && other.shard != n.shard })
}

// hostsOf returns the plain hosts that a relay feeds.
func (r *run) hostsOf(relay *node) []*node {
	return slices.DeleteFunc(r.find(relay.site, "host"), func(host *node) bool { return relay.serves() && !host.shard.overlaps(relay.shard) })
}

func addresses(nodes []*node) (list []string) {
	for _, n := range nodes {
		list = append(list, n.ip+port)
	}
	return list
}

// configuration returns the file that describes the cluster as it should be now.
func (r *run) configuration() string {
	l := r.layout
	var b strings.Builder
	bound := l.bound.String()
	if l.boundOff {
		bound = "off"
	}
	fmt.Fprintf(&b, "cluster: audit\npartitions: %d\ngroups: %d\nstaleness: {target: %v, bound: %v}\n", partitions, l.groups, l.target, bound)
	if l.memory != "" {
		fmt.Fprintf(&b, "feeds: {memory: %s, %s}\n", l.memory, l.feeds)
	} else if l.feeds != "" {
		fmt.Fprintf(&b, "feeds: {%s}\n", l.feeds)
	}
	b.WriteString("tables:\n")
	for _, t := range r.model.tables[:r.model.listed.Load()] {
		if t.name != adsTable.name {
			fmt.Fprintf(&b, "  - %s\n", t.yaml())
		}
	}
	if l.extraTable > 0 {
		fmt.Fprintf(&b, "  - {name: extra, format: fp32, dimension: %d}\n", l.extraTable)
	}
	if l.ads {
		b.WriteString(adsConfiguration())
	}
	if l.operatedTables[0] != "" {
		b.WriteString(l.operatedConfiguration())
	}
	list := func(site int, indent string) {
		for _, n := range r.find(site) {
			if n.listed.Load() && n.serves() {
				fmt.Fprintf(&b, "%s- {name: %s, address: %q, shard: %v}\n", indent, n.listedAs(), n.ip+port, n.shard)
			} else if n.listed.Load() {
				fmt.Fprintf(&b, "%s- {name: %s, address: %q}\n", indent, n.listedAs(), n.ip+port)
			}
		}
	}
	fmt.Fprintf(&b, "origin:\n  site: training\n  networks: %s\n", networks(0))
	if l.history > 0 {
		fmt.Fprintf(&b, "  history: %v\n", l.history)
	}
	if l.egress > 0 {
		fmt.Fprintf(&b, "  egress: %dkbps\n", l.egress/1000)
	}
	b.WriteString("  nodes:\n")
	list(0, "    ")
	b.WriteString("regions:\n")
	for site := 1; site <= l.regions; site++ {
		if site == l.unlisted {
			continue
		}
		fmt.Fprintf(&b, "  - name: %s\n    networks: %s\n    relays:\n", sites[site], networks(site))
		list(site, "      ")
	}
	b.WriteString("links:\n")
	for from := 0; from == 0 || l.mesh && from < l.regions; from++ {
		for to := from + 1; to <= l.regions; to++ {
			if to == l.unlisted || !l.linked(from, to) {
				continue
			}
			budget := l.budget
			if from > 0 && l.narrow {
				budget /= 4
			}
			fmt.Fprintf(&b, "  - {from: %s, to: %s, budget: %dkbps}\n", sites[from], sites[to], budget/1000)
			if from == 0 && l.lopsided {
				fmt.Fprintf(&b, "  - {from: %s, to: %s, budget: %dkbps}\n", sites[to], sites[from], l.budget/12000)
			}
		}
	}
	return b.String()
}

// configure gives the present configuration to some nodes, and signs any certificates that it needs.
func (r *run) configure(nodes ...*node) {
	text := []byte(r.configuration())
	must(os.WriteFile(r.path("freshet.yaml"), text, 0o644))
	shell("%s certs --config %s --out %s", r.freshet, r.path("freshet.yaml"), r.path("certs"))
	for _, n := range nodes {
		if n.role != "host" {
			must(os.WriteFile(r.path("new.yaml"), text, 0o644))
			must(os.Rename(r.path("new.yaml"), r.path(n.name+".yaml")))
		}
	}
}

// start starts those of the nodes that are not running.
func (r *run) start(nodes ...*node) {
	for _, n := range nodes {
		if n.alive() != nil {
			continue
		}
		program := r.freshet
		if r.layout.earlier && !n.upgraded.Load() {
			program = earlier
		}
		// As the systemd unit and the chart have it, a node has no capability. So it is held to the modes of its files too.
		args := []string{"--net=/run/netns/" + n.name, "setpriv", "--bounding-set=-all", "--inh-caps=-all", "--no-new-privs",
			program, n.role, "--name", n.listedAs(), "--data", r.folder(n)}
		if n.role == "host" {
			args = append(args, "--region", sites[n.site], "--shard", n.shard.String(), "--listen", n.ip+port,
				"--relay", strings.Join(addresses(r.find(n.site, "relay")), ","), "--tls", r.path("certs", "host", sites[n.site]))
		} else {
			args = append(args, "--config", r.path(n.name+".yaml"), "--tls", r.path("certs", n.role, n.listedAs()))
		}
		log := get(os.OpenFile(filepath.Join(r.out, n.name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644))
		fmt.Fprintf(log, "--- started at %s\n", seconds(r.now()))
		p := &process{cmd: exec.Command("nsenter", args...), started: time.Now(), ended: make(chan struct{})}
		p.cmd.Stdout, p.cmd.Stderr = log, log
		p.cmd.Env = append(os.Environ(), "GOMAXPROCS=2", "AUDIT_CLOCK="+r.clock(n))
		must(p.cmd.Start())
		log.Close()
		n.process.Store(p)
		r.logf("start %s", n)
		go func() {
			err := p.cmd.Wait()
			if n.mayExit.Load() && p.cmd.ProcessState.ExitCode() > 0 || p.flipped.Load() && !p.doomed.Load() {
				r.logf("%s exited (%v): %s", n, err, lastLine(log.Name()))
			} else if !p.doomed.Load() {
				r.crashed("%s exited by itself at %s (%v): %s", n, seconds(r.now()), err, lastLine(log.Name()))
			}
			close(p.ended)
		}()
	}
}

func lastLine(path string) string {
	text := strings.TrimSpace(string(get(os.ReadFile(path))))
	return text[strings.LastIndexByte(text, '\n')+1:]
}

func (r *run) crashed(format string, args ...any) {
	r.logf(format, args...)
	r.update(func(record *Record) { record.Crashes = append(record.Crashes, fmt.Sprintf(format, args...)) })
}

func signal(s syscall.Signal, nodes ...*node) {
	for _, n := range nodes {
		if p := n.alive(); p != nil {
			if s == syscall.SIGKILL || s == syscall.SIGTERM {
				p.doomed.Store(true)
			}
			p.cmd.Process.Signal(s)
		}
	}
}

// end sends a signal, and waits until the nodes have gone. One that outlives SIGTERM by a minute has hung.
func (r *run) end(s syscall.Signal, nodes ...*node) {
	signal(s, nodes...)
	for _, n := range nodes {
		if p := n.alive(); p != nil {
			select {
			case <-p.ended:
			case <-time.After(time.Minute):
				r.crashed("%s still ran at %s, a minute after %v", n, seconds(r.now()), s)
				p.cmd.Process.Signal(syscall.SIGQUIT) // For its stacks.
				<-p.ended
			}
		}
	}
}

// command runs a freshet command as the operator. It returns "" if that succeeds, and else what it said.
func (r *run) command(limit time.Duration, args ...string) string {
	return r.commandAt(nil, limit, args...)
}

// commandAt runs the command on a node's machine, so that it is on that node's side of a cut. Nil is the clients' machine.
func (r *run) commandAt(n *node, limit time.Duration, args ...string) string {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	full := slices.Concat([]string{r.freshet}, args, []string{"--config", r.path("freshet.yaml")})
	if args[0] != "salvage" {
		full = append(full, "--tls", r.path("certs", "operator"))
	}
	if n != nil {
		full = append([]string{"nsenter", "--net=/run/netns/" + n.name}, full...)
	}
	var resumers func() []resumer
	if args[0] == "resume" {
		resumers = r.watchResume()
	}
	output, err := exec.CommandContext(ctx, full[0], full[1:]...).CombinedOutput()
	r.logf("freshet %s: %v\n%s", strings.Join(args, " "), err, output)
	if args[0] == "resume" && (strings.Contains(string(output), "goes on without") || err != nil && !strings.Contains(string(output), "not on its newest")) {
		end, did := r.now(), resumers()
		r.update(func(record *Record) {
			record.Overrides, record.Resumes = append(record.Overrides, end), append(record.Resumes, end)
			for group := range record.Groups {
				for range furtherResumes(did, group) {
					record.FurtherResumes = append(record.FurtherResumes, FurtherResume{group, end})
				}
			}
		})
	}
	if err != nil {
		return fmt.Sprintf("%v: %s", err, output)
	}
	return ""
}
