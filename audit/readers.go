//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
)

func (r *run) as(role string) grpc.DialOption { return get(client.TLS(r.path("certs", role))) }

// dial connects to one node, without the Go client.
func (r *run) dial(n *node, as, to string) *grpc.ClientConn {
	authority := x509.NewCertPool()
	authority.AppendCertsFromPEM(get(os.ReadFile(r.path("certs", as, "ca.crt"))))
	pair := get(tls.LoadX509KeyPair(r.path("certs", as, "tls.crt"), r.path("certs", as, "tls.key")))
	return get(grpc.NewClient("passthrough:///"+n.ip+port,
		grpc.WithTransportCredentials(credentials.NewTLS(&tls.Config{RootCAs: authority, Certificates: []tls.Certificate{pair}, ServerName: to + ".freshet"})),
		grpc.WithNoProxy(),
		grpc.WithUnaryInterceptor(r.checkAnswers(n)),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(freshetv1.MaxMessageBytes)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 10 * time.Millisecond, Multiplier: 1.3, MaxDelay: 200 * time.Millisecond},
			MinConnectTimeout: 2 * time.Second,
		})))
}

// A line is a connection to a node, which is made anew for each of the node's lives.
type line struct {
	*grpc.ClientConn
	process *process
}

// connect returns false if the node is not running.
func (l *line) connect(r *run, n *node, as, to string) bool {
	p := n.alive()
	if p != nil && p != l.process {
		if l.ClientConn != nil {
			l.Close()
		}
		l.ClientConn, l.process = r.dial(n, as, to), p
	}
	return p != nil
}

var probes = &http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// readyz returns "" if a node is ready, and else why it is not.
func readyz(n *node) string {
	response, err := probes.Get("http://" + n.ip + port + "/readyz")
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return ""
	}
	why, _ := io.ReadAll(response.Body)
	return fmt.Sprintf("%d %s", response.StatusCode, strings.TrimSpace(string(why)))
}

// healthy says whether a node passes the health check of gRPC.
func (l *line) healthy() bool {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	response, _ := grpc_health_v1.NewHealthClient(l).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
	return response.GetStatus() == grpc_health_v1.HealthCheckResponse_SERVING
}

func notReady(err error) *freshetv1.NotReady {
	for _, detail := range status.Convert(err).Details() {
		if refusal, ok := detail.(*freshetv1.NotReady); ok {
			return refusal
		}
	}
	return nil
}

// swept records a sweep, as its difference from the host's last answers.
func (r *run) swept(a Answer, all []Seen) {
	r.update(func(record *Record) {
		if r.latest[a.Host] == nil {
			r.latest[a.Host] = make([]Seen, len(r.model.rows))
		}
		latest := r.latest[a.Host]
		for _, s := range all {
			if latest[s.Row] != s {
				latest[s.Row] = s
				a.Rows = append(a.Rows, s)
			}
		}
		record.Answers = append(record.Answers, a)
	})
}

// split cuts values that lie end to end.
func split(values []byte, lengths []uint32, count int) (each [][]byte) {
	for i := range count {
		length := len(values) / (count - i)
		if len(lengths) == count {
			length = min(int(lengths[i]), len(values))
		}
		each, values = append(each, values[:length]), values[length:]
	}
	return each
}

// firstRevision is the releases_revision of a caller that follows no switch. Sweeps and scans read one release, live or not.
// With no revision a ready host may refuse it for not being live, and such a refusal would say nothing of the bound or of /readyz.
const firstRevision = 1

// revisionOfBase is what sweeps and scans send. Until there is another release they send none, so a ready host must serve base to such a caller.
func (r *run) revisionOfBase() uint64 {
	if r.hasReleases.Load() {
		return firstRevision
	}
	return 0
}

// sweepHost asks a host for all of its rows, again and again. It asks more often while it is refused,
// and most often just after a start, so that it gets the first answers that the host gives.
func (r *run) sweepHost(n *node) {
	var l line
	var due [mostPartitions]time.Time
	var lastProbe, lastLog time.Time
	var adsRefused bool
	ask := func(table, p int) (err error) {
		rows := r.model.cells[table][p]
		if len(rows) == 0 {
			return nil
		}
		ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
		defer cancel()
		request := &freshetv1.LookupRequest{Table: r.withRelease(r.model.tables[table].name), Ids: r.model.ids(rows), ReleasesRevision: r.revisionOfBase()}
		sent := r.now()
		response, err := freshetv1.NewLookupServiceClient(l).Lookup(ctx, request)
		got := r.now()
		if r.model.tables[table].sparse && status.Code(err) == codes.NotFound {
			// A host that calls a table unknown says that it has never had a row.
			response, err = &freshetv1.LookupResponse{Versions: make([]uint64, len(rows)), Found: make([]bool, len(rows))}, nil
		}
		if r.model.tables[table].name == adsTable.name && notReady(err) != nil {
			// That says nothing of the base model, which the record's refusals are about.
			r.adsRefusals.Add(1)
			adsRefused = true
			return nil
		}
		if err != nil {
			refusal := Refusal{n.host, p, sent, notReady(err) != nil}
			r.update(func(record *Record) { record.Refusals = append(record.Refusals, refusal) })
			return err
		}
		all := make([]Seen, len(rows))
		for i, value := range split(response.Values, response.Lengths, len(rows)) {
			all[i] = Seen{Row: rows[i], Version: response.Versions[i]}
			if response.Found[i] {
				all[i].Hash = hash(value)
			}
		}
		r.swept(Answer{Kind: sweep, Host: n.host, Table: table, Partition: p, Sent: sent, Got: got}, all)
		return nil
	}
	refusesOtherModels := func(p int) bool {
		if adsRefused = false; r.layout.ads {
			ask(r.model.indexOf(adsTable), p)
		}
		return (!r.layout.ads || adsRefused) && (r.layout.operatedTables[0] == "" || r.refusesOperatedModels(n, &l))
	}
	for sleep(r.ctx, 25*time.Millisecond) && !n.retired.Load() {
		if !l.connect(r, n, "reader", "host") {
			refusal := Refusal{Host: n.host, Sent: r.now()}
			r.update(func(record *Record) { record.Refusals = append(record.Refusals, refusal) })
			due = [mostPartitions]time.Time{}
			continue
		}
		for _, p := range n.shard.partitions() {
			if time.Now().Before(due[p]) {
				continue
			}
			var err error
			for table := 0; table < int(r.model.listed.Load()) && err == nil; table++ {
				err = ask(table, p)
			}
			if err == nil {
				due[p] = time.Now().Add(700 * time.Millisecond)
				continue
			}
			refusal := notReady(err)
			if refusal == nil {
				break
			}
			if time.Since(l.process.started) > 2*time.Second {
				due[p] = time.Now().Add(200 * time.Millisecond)
			}
			if time.Since(lastProbe) > 500*time.Millisecond {
				lastProbe = time.Now()
				r.probeReadiness(n, &l, func() error { return ask(exactTable, p) }, func() bool { return refusesOtherModels(p) })
			}
			if time.Since(lastLog) > 5*time.Second {
				lastLog = time.Now()
				r.observef("%s refuses partition %d: %s", n, p, refusal.Reason)
			}
		}
	}
}

// scanHost scans one of a host's tables every few seconds, in small pages.
func (r *run) scanHost(n *node) {
	var l line
	random := r.stream("scan " + n.name)
	for sleep(r.ctx, between(random, 2, 6)) && !n.retired.Load() {
		if !l.connect(r, n, "reader", "host") {
			continue
		}
		ctx, cancel := context.WithTimeout(r.ctx, 3*time.Second)
		a := Answer{Kind: scan, Host: n.host, Table: random.IntN(ballastTable), Sent: r.now()}
		request := &freshetv1.ScanRequest{Table: r.withRelease(r.model.tables[a.Table].name), PageSize: 500, ReleasesRevision: r.revisionOfBase()}
		for {
			page, err := freshetv1.NewLookupServiceClient(l).Scan(ctx, request)
			if err != nil {
				break
			}
			for i, value := range split(page.Values, page.Lengths, len(page.Ids)) {
				row, known := r.model.byID[a.Table][page.Ids[i]]
				if !known {
					row = int32(r.model.tables[a.Table].first) // The published check then rejects its value.
					value = nil
				}
				a.Rows = append(a.Rows, Seen{row, page.Versions[i], hash(value)})
			}
			if request.PageToken = page.NextPageToken; len(request.PageToken) == 0 {
				a.Got = r.now()
				r.update(func(record *Record) { record.Answers = append(record.Answers, a) })
				break
			}
		}
		cancel()
	}
}

// lastReads is how often a sweep of the origin comes round in the last 3 s of a run, on cores with room.
const lastReads = 3

// sweepOrigin reads all rows from the origin, again and again, through any of its nodes.
// On busy cores it comes round too seldom. So it ends by making up the reads of any partition that has yet to answer since the run settled.
func (r *run) sweepOrigin() {
	lines := map[*node]*line{}
	random := r.stream("origin reads")
	var readsSinceSettled [mostPartitions]int
	read := func(p int) {
		var settled bool
		r.update(func(record *Record) { settled = record.Settled > 0 })
		if settled {
			readsSinceSettled[p]++
		}
		n := pick(random, r.origins())
		if lines[n] == nil {
			lines[n] = &line{}
		}
		if !lines[n].connect(r, n, "operator", "origin") {
			return
		}
		for table := range int(r.model.listed.Load()) {
			if err := r.readOrigin(lines[n], table, p); err != nil {
				if settled {
					r.observef("%s did not answer for partition %d of %s: %v", n, p, r.model.tables[table].name, err)
				}
				return
			}
		}
		if settled {
			readsSinceSettled[p] = lastReads
		}
	}
	for p := 0; sleep(r.ctx, 80*time.Millisecond); p = (p + 1) % partitions {
		if !r.originUnread.Load() {
			read(p)
		}
	}
	for p := range partitions {
		for range lastReads {
			if readsSinceSettled[p] < lastReads {
				read(p)
			}
		}
	}
}

func (r *run) readOrigin(l *line, table, p int) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	rows := r.model.cells[table][p]
	size := len(rows)
	if size == 0 {
		return nil
	} else if r.model.tables[table].dimension == 0 {
		size = 1
	}
	a := Answer{Kind: sweep, Host: origin, Table: table, Partition: p, Sent: r.now()}
	var all []Seen
	for chunk := range slices.Chunk(rows, size) {
		response, err := freshetv1.NewPublishServiceClient(l).Read(ctx, &freshetv1.ReadRequest{Table: r.model.tables[table].name, Ids: r.model.ids(chunk)})
		if err != nil {
			return err
		}
		for i, row := range chunk {
			s := Seen{Row: row, Version: response.Versions[i]}
			if len(response.Values[i]) > 0 {
				s.Hash = hash(response.Values[i])
			}
			all = append(all, s)
		}
	}
	a.Got = r.now()
	r.swept(a, all)
	return nil
}

// startRankers starts a ranker in each region for each client.
func (r *run) startRankers() {
	ctx, cancel := context.WithCancel(r.ctx)
	var rankers sync.WaitGroup
	for site := 1; site <= r.layout.regions; site++ {
		rankers.Go(func() { r.rank(ctx, site, r.goReader(site, 3*time.Second, byGRPC)) })
		rankers.Go(func() { r.rank(ctx, site, r.goReader(site, 3*time.Second, byDirectConnections)) })
		if r.python != nil {
			lookUp := r.pythonReader(site, 3*time.Second)
			rankers.Go(func() { r.rank(ctx, site, lookUp) })
		}
	}
	r.stopRankers = func() { cancel(); rankers.Wait() }
}

// A query is one table's part of a lookup.
type query struct {
	table int
	rows  []int32
}

// rank looks up mostly hot rows through a Reader, as a ranker would. It keeps one Reader for the whole run.
// One lookup in four names the other embedding tables too.
func (r *run) rank(ctx context.Context, site int, lookUp func(...query)) {
	random, extra := r.stream("ranker "+sites[site]), r.stream("further tables "+sites[site])
	for sleep(ctx, 50*time.Millisecond) {
		table := pick(random, []int{exactTable, exactTable, stepTable, autoTable})
		queries := []query{{table, r.model.draw(random, table, 60)}}
		if extra.IntN(4) == 0 {
			for _, other := range extra.Perm(denseTable) {
				if other != table {
					queries = append(queries, query{other, r.model.draw(extra, other, 1+extra.IntN(30))})
				}
			}
		}
		lookUp(queries...)
	}
}

// lookUpInGo calls Lookup for one query, and LookupMany for more. A query with no result at all gets nil.
func (r *run) lookUpInGo(ctx context.Context, reader *client.Reader, queries ...query) ([]*client.Rows, error) {
	var named []client.Query
	for _, q := range queries {
		named = append(named, client.Query{Table: r.model.tables[q.table].name, IDs: r.model.ids(q.rows)})
	}
	if len(named) == 1 {
		result, err := reader.Lookup(ctx, named[0].Table, named[0].IDs)
		return []*client.Rows{result}, err
	}
	results, err := reader.LookupMany(ctx, named)
	if results == nil {
		results = make([]*client.Rows, len(queries))
	}
	return results, err
}

// seenIn returns a Go Reader's answer for a query's ith row, and the host that gave it, or "" if none did.
func (q query) seenIn(result *client.Rows, i int) (s Seen, host string) {
	if result == nil {
		return Seen{}, ""
	}
	s = Seen{Row: q.rows[i], Version: result.Versions[i]}
	if result.Found[i] {
		s.Hash = hash(result.Value(i))
	}
	return s, result.Hosts[i]
}

// denials collects what hosts refuse during one lookup. It is in that lookup's context.
type denials struct {
	mu   sync.Mutex
	list []Denial
	// answerers are the addresses that did answer.
	answerers []string
}

type denialsKey struct{}

func (d *denials) all() []Denial {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.list)
}

// overhear notes a host's refusal as it arrives, so that the record need not take the Reader's word for it.
func (r *run) overhear(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	err := invoke(ctx, method, request, reply, conn, options...)
	if heard, ok := ctx.Value(denialsKey{}).(*denials); ok {
		if err == nil {
			heard.mu.Lock()
			defer heard.mu.Unlock()
			heard.answerers = append(heard.answerers, conn.Target())
		} else if refusal := notReady(err); refusal != nil {
			denial := Denial{r.whichOf(refusal.Host, conn.Target()), deniedBy(refusal)}
			heard.mu.Lock()
			defer heard.mu.Unlock()
			heard.list = append(heard.list, denial)
		}
	}
	return err
}

// deniedBy returns the partitions that a refusal does not offer.
func deniedBy(refusal *freshetv1.NotReady) (denied []int) {
	for p := range partitions {
		if !slices.Contains(refusal.ReadyPartitions, uint32(p)) || p == int(refusal.Partition) {
			denied = append(denied, p)
		}
	}
	return denied
}

// whichOf returns the audit's name for the host that gave a name, from one of some addresses.
// A relay that has moved is two hosts under one name. If both are among the addresses, it returns eitherOf that name.
func (r *run) whichOf(name string, targets ...string) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	namesakes := slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return n.listedAs() != name })
	if len(namesakes) < 2 {
		return name
	}
	namesakes = slices.DeleteFunc(namesakes, func(n *node) bool {
		return !slices.ContainsFunc(targets, func(target string) bool { return strings.HasSuffix(target, n.ip+port) })
	})
	if len(namesakes) != 1 {
		return eitherOf(name)
	}
	return namesakes[0].name
}

// eitherOf names the host in the record that stands for both processes of a relay that has moved.
func eitherOf(name string) string { return name + " at either address" }

// A transport is how a Go Reader sends its lookups.
type transport int

const (
	// byGRPC lets the audit overhear each host's refusal.
	byGRPC transport = iota
	// byDirectConnections is what a Reader does by default. It does so only if it has no interceptor.
	byDirectConnections
)

// A readerID names one of the Go Readers.
type readerID struct {
	region    string
	transport transport
}

// denialsIn takes a Reader's word for the refusals that the audit could not overhear.
// Its text names only one of the partitions that a host refused, so each counts for all.
func denialsIn(text string, hosts []Host) (denials []Denial) {
	for _, h := range hosts {
		if strings.Contains(text, "host "+h.Name+" is not ready: partition ") {
			denials = append(denials, Denial{h.Name, h.Partitions})
		}
	}
	return denials
}

// goReader opens a Go Reader, and returns a function that makes and records one lookup.
func (r *run) goReader(site int, timeout time.Duration, by transport) (lookUp func(...query)) {
	options := []grpc.DialOption{r.as("reader")}
	if by == byGRPC {
		options = append(options, grpc.WithChainUnaryInterceptor(r.overhear))
	}
	reader := get(client.NewReader(r.ctx, addresses(r.find(site, "relay")), options...))
	return func(queries ...query) {
		var heard denials
		ctx, cancel := context.WithTimeout(context.WithValue(context.Background(), denialsKey{}, &heard), timeout)
		sent := r.now()
		results, err := r.lookUpInGo(ctx, reader, queries...)
		got := r.now()
		cancel()
		if err == nil {
			r.answered.Store(readerID{sites[site], by}, sent)
		}
		heard.mu.Lock()
		answerers := slices.Clone(heard.answerers)
		heard.mu.Unlock()
		type source struct {
			process string
			table   int
		}
		bySource := map[source][]Seen{}
		var missing []int
		for n, q := range queries {
			byHost := map[string][]Seen{}
			for i, row := range q.rows {
				s, host := q.seenIn(results[n], i)
				if host == "" {
					missing = append(missing, r.model.rows[row].Partition)
				} else {
					byHost[host] = append(byHost[host], s)
				}
			}
			for host, seen := range byHost {
				bySource[source{r.whichOf(host, answerers...), q.table}] = seen
			}
		}
		r.update(func(record *Record) {
			record.Lookups++
			for from, seen := range bySource {
				host := slices.IndexFunc(record.Hosts, func(h Host) bool { return h.Name == from.process })
				record.Answers = append(record.Answers, Answer{Kind: lookup, Host: host, Table: from.table, Sent: sent, Got: got, Rows: seen})
			}
			if err != nil || len(missing) > 0 {
				slices.Sort(missing)
				failure := Failure{sites[site], sent, got, slices.Compact(missing), fmt.Sprint(err), heard.all(), by == byGRPC}
				if by == byDirectConnections {
					failure.Err = "by direct connections: " + failure.Err
					failure.Denials = denialsIn(failure.Err, record.Hosts)
				}
				record.Failures = append(record.Failures, failure)
			}
		})
	}
}

// sampleLinks reads the kernel's counters, and notes how late the audit itself runs.
func (r *run) sampleLinks() {
	kernel := newCounters()
	for last := r.now(); sleep(r.ctx, 20*time.Millisecond); {
		from := r.now()
		bytes := kernel.read()
		sample := Sample{Span{from, r.now()}, bytes}
		r.update(func(record *Record) {
			record.Lateness = max(record.Lateness, from-last)
			if bytes != nil {
				record.Samples = append(record.Samples, sample)
			}
		})
		last = from
	}
}

// status returns nil if no origin node answers.
func (r *run) status() *freshetv1.StatusResponse {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	response, _ := client.Status(ctx, addresses(r.origins()), r.as("monitor"))
	return response
}

// watchStatus logs what the cluster says of itself. Of that, only when it said that all was well is checked.
func (r *run) watchStatus() {
	for sleep(r.ctx, 3*time.Second) {
		sent := r.now()
		s, text := r.status(), "status:"
		if call := (Span{sent, r.now()}); s != nil && len(s.Warnings) == 0 {
			r.update(func(record *Record) { record.AllWell = append(record.AllWell, call) })
		}
		for _, g := range s.GetGroups() {
			text += " " + strings.TrimPrefix(g.Leader, "origin") + ","
		}
		for _, region := range s.GetRegions() {
			text += fmt.Sprintf(" %s %s old, %d wait, %d/%d ready;", region.Name, seconds(region.FrontierAge.AsDuration()), region.BacklogRows, region.HostsReady, region.Hosts)
		}
		for _, link := range s.GetLinks() {
			text += fmt.Sprintf(" %.2s>%.2s %.0f%%", link.From, link.To, 100*link.UsedBitsPerSecond/link.BudgetBitsPerSecond)
		}
		for _, t := range s.GetTables() {
			if t.Precision == "auto" {
				text += fmt.Sprintf("; auto %g", t.GetStep())
			}
		}
		for _, w := range s.GetWarnings() {
			text += fmt.Sprintf("\n\t\t%s %s: %.220s", w.Code, w.Subject, w.Text)
		}
		r.observef("%s", text)
	}
}
