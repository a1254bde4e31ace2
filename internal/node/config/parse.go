package config

import (
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/budget"
	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/placement"
	"github.com/larkfeed/freshet/internal/model/row"
)

// MaxPartitions is the most partitions that a cluster may have.
const MaxPartitions = 4096

const (
	defaultPartitions = 24
	defaultGroups     = 6
	defaultTarget     = 10 * time.Minute
	defaultBound      = 15 * time.Minute
	defaultAuditEvery = time.Hour
	// maxTunnelHeaders has room for several tunnels inside each other. A larger number is more likely an MTU.
	maxTunnelHeaders = 400
	defaultHistory   = 30 * time.Minute
)

// Load reads and checks the file at path.
func Load(path string) (*Config, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the configuration: %w", err)
	}
	config, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

// Parse checks a configuration. Its error names the line, the field and the fix.
func Parse(text []byte) (*Config, error) {
	document, err := onlyDocument(text)
	if err != nil {
		return nil, err
	}
	var mistake error
	root := field{line: 1, mistake: &mistake}
	if len(document.Content) > 0 {
		root = root.child("", document.Content[0])
	}
	p := parser{sites: firstUses{}, nodes: firstUses{}, addresses: firstUses{}}
	config := p.config(root)
	if mistake != nil {
		return nil, mistake
	}
	return config, nil
}

// parser holds what must be unique across the sections of a file.
type parser struct{ sites, nodes, addresses firstUses }

func (p parser) config(f field) *Config {
	top := f.section("cluster", "partitions", "groups", "staleness", "feeds", "tables", "models", "origin", "regions", "links", "tunnel_headers")
	c := &Config{
		Cluster:    required(top["cluster"], "ranking", parseName),
		Partitions: optional(top["partitions"], defaultPartitions, between(1, MaxPartitions)),
	}
	c.Groups = optional(top["groups"], min(defaultGroups, c.Partitions), between(1, c.Partitions))
	c.Staleness = parseStaleness(top["staleness"], Staleness{Target: defaultTarget, Bound: defaultBound})
	c.Feeds = parseFeeds(top["feeds"], c.Staleness.Bound)
	c.Tables = parseTables(top["tables"])
	c.parseModels(top["models"])
	c.checkIDs(top["tables"])
	c.Origin = p.origin(top["origin"])
	for _, region := range top["regions"].list(1, "for hosts to join") {
		c.Regions = append(c.Regions, p.region(region, c.Shape()))
	}
	c.Links = parseLinks(top["links"], c.Origin.Site, c.RegionNames())
	c.TunnelHeaders = budget.Tunnel(optional(top["tunnel_headers"], 0, between(0, maxTunnelHeaders)))
	if *f.mistake == nil {
		c.checkConnections(top["links"], top["origin"])
	}
	return c
}

func parseStaleness(f field, usual Staleness) Staleness {
	fields := f.section("target", "bound")
	s := Staleness{
		Target: optional(fields["target"], usual.Target, parseDuration),
		Bound:  optional(fields["bound"], usual.Bound, parseBound),
	}
	if s.Bound != 0 && s.Target >= s.Bound {
		fields["target"].fail("%s is not below the bound of %s: lower the target, or raise staleness.bound", s.Target, s.Bound)
	}
	return s
}

func parseFeeds(f field, bound time.Duration) Feeds {
	fields := f.section("policy", "top_k", "coding", "memory", "survive_cut", "audit_every", "refill", "waiting_weight")
	return Feeds{
		Policy:        optional(fields["policy"], priority.Priority, priority.ParsePolicy),
		TopK:          parseTopK(fields["top_k"]),
		Delta:         optional(fields["coding"], true, either("delta", "raw")),
		Memory:        optional(fields["memory"], 0, parseFeedMemory),
		SurviveCut:    parseSurviveCut(fields["survive_cut"], bound),
		AuditEvery:    optional(fields["audit_every"], defaultAuditEvery, parseDuration),
		NoRefill:      optional(fields["refill"], false, either("off", "on")),
		WaitingWeight: optional(fields["waiting_weight"], DefaultWaitingWeight, parseWaitingWeight),
	}
}

// parseSurviveCut defaults to 8 minutes of a bound of 15, and to as large a part of any other.
func parseSurviveCut(f field, bound time.Duration) time.Duration {
	cut := optional(f, bound/15*8, parseBound)
	if bound != 0 && cut >= bound {
		f.fail("%s is not below the bound of %s, at which hosts refuse: lower it, or raise staleness.bound", cut, bound)
	}
	return cut
}

func parseFeedMemory(text string) (int64, error) {
	if text == "proportional" {
		return feed.Proportional, nil
	}
	return parseSizeWithUnit(text)
}

func parseCapacity(text string) (int64, error) {
	if text == "off" {
		return 0, nil
	}
	return parseSizeWithUnit(text)
}

func parseSizeWithUnit(text string) (int64, error) {
	if _, err := strconv.ParseFloat(text, 64); err == nil {
		return 0, fmt.Errorf("%q has no unit: write it like 512MiB or 16GB", text)
	}
	return ParseSize(text)
}

func parseTopK(f field) priority.TopKSchedule {
	fields := f.section("every", "share")
	return priority.TopKSchedule{Every: optional(fields["every"], 0, parseDuration), Share: optional(fields["share"], 0, parseShare)}
}

func parseTables(f field) []Table {
	var tables []Table
	taken := firstUses{}
	for _, item := range f.list(1, "for the trainer to publish to") {
		fields := item.section("name", "format", "dimension", "dense", "weight", "retired", "precision", "max_step", "max_norm", "max_move", "ttl", "max_expiry_share", "releases")
		table := Table{
			Name:    taken.add(fields["name"], required(fields["name"], "items", parseName)),
			Format:  required(fields["format"], "fp16", row.ParseFormat),
			Weight:  optional(fields["weight"], 1, parseWeight),
			Retired: optional(fields["retired"], false, either("true", "false")),
		}
		if dense := optional(fields["dense"], false, either("true", "false")); !dense {
			table.Dimension = required(fields["dimension"], "128", between(1, row.MaxDimension))
		} else if fields["dimension"].present() {
			fields["dimension"].fail("dense layers vary in length: remove either dimension or dense")
		}
		table.Precision = optional(fields["precision"], Precision{}, func(text string) (Precision, error) { return ParsePrecision(text, table.Format) })
		table.MaxStep = optional(fields["max_step"], 0, func(text string) (float64, error) { return ParseStep(text, table.Format) })
		table.Limits = overrideLimits(Limits{}, fields, table.Dimension == 0)
		table.Releases = parseReleases(fields["releases"], table)
		tables = append(tables, table)
	}
	return tables
}

func (p parser) origin(f field) Origin {
	fields := f.section("site", "egress", "nodes", "networks", "history", "capacity")
	return Origin{
		Site:   p.sites.add(fields["site"], optional(fields["site"], "origin", parseName)),
		Egress: optional(fields["egress"], 0, parseEgress),
		Nodes:  p.nodeList(fields["nodes"].list(3, "so that two can hold each publish while one is down")),

		History:  optional(fields["history"], defaultHistory, parseBound),
		Capacity: optional(fields["capacity"], 0, parseCapacity),
		Networks: networkList(fields["networks"]),
	}
}

// networkList reads one site's networks. Several sites may have the same one: that of machines which reach each without crossing a link.
func networkList(f field) []netip.Prefix {
	var networks []netip.Prefix
	listed := firstUses{}
	if !f.present() {
		return nil
	}
	for _, item := range f.list(1, "or remove the setting, so that the site has the subnets of its nodes") {
		network := required(item, "10.1.0.0/16", parseNetwork)
		listed.add(item, network.String())
		networks = append(networks, network)
	}
	return networks
}

func parseNetwork(text string) (netip.Prefix, error) {
	network, err := netip.ParsePrefix(text)
	if err != nil {
		return network, fmt.Errorf("%q is not a network: write it like 10.1.0.0/16", text)
	}
	return network.Masked(), nil
}

func (p parser) region(f field, shape partition.Shape) Region {
	fields := f.section("name", "relays", "networks")
	region := Region{Name: p.sites.add(fields["name"], required(fields["name"], "europe", parseName))}
	region.Networks = networkList(fields["networks"])
	for _, item := range fields["relays"].list(2, "so that the region is fed while one is down") {
		region.Relays = append(region.Relays, p.relay(item, shape))
	}
	for id, holders := range region.Relays.Holders(shape) {
		if len(holders) < 2 {
			fields["relays"].fail("%s", tooFewRelays(partition.ID(id), holders))
		}
	}
	return region
}

func tooFewRelays(p partition.ID, holders placement.List) string {
	const why = "so that it is fed while one is down"
	switch {
	case len(holders) == 0:
		return fmt.Sprintf("no relay holds partition %d: list two relays for every shard, %s", p, why)
	case holders[0].HasShard():
		return fmt.Sprintf("only %s holds partition %d: add another relay with `shard: %s`, %s", holders[0].Name, p, holders[0].Shard, why)
	}
	return fmt.Sprintf("only %s holds partition %d: add another relay without a shard, or one for each shard, %s", holders[0].Name, p, why)
}

func (p parser) relay(f field, shape partition.Shape) placement.Relay {
	fields := f.section("name", "address", "shard", "serve")
	node := p.node(fields)
	relay := placement.Relay{Name: node.Name, Address: node.Address, Shard: optional(fields["shard"], partition.Shard{}, partition.ParseShard)}
	relay.Serves = optional(fields["serve"], relay.HasShard(), either("true", "false"))
	if relay.Shard.Count > shape.Partitions {
		fields["shard"].fail("%d partitions cannot make %d shards: use at most %[1]d", shape.Partitions, relay.Shard.Count)
	}
	if relay.Serves && !relay.HasShard() {
		fields["serve"].fail("only a relay with a shard can serve: add one, such as `shard: 0/1`, or remove serve")
	}
	return relay
}

func (p parser) nodeList(items []field) []Node {
	var nodes []Node
	for _, item := range items {
		nodes = append(nodes, p.node(item.section("name", "address")))
	}
	return nodes
}

func (p parser) node(fields map[string]field) Node {
	return Node{
		Name:    p.nodes.add(fields["name"], required(fields["name"], "node-1", parseName)),
		Address: p.addresses.add(fields["address"], required(fields["address"], "10.0.0.1:7400", parseAddress)),
	}
}

// parseLinks returns the listed links, and the reverse of each unless that is listed too.
func parseLinks(f field, origin string, regions []string) []Link {
	sites := append([]string{origin}, regions...)
	parseSite := func(text string) (string, error) {
		if !slices.Contains(sites, text) {
			return "", fmt.Errorf("unknown site %q: use %s", text, oneOf(sites))
		}
		return text, nil
	}
	var links []Link
	listed := firstUses{}
	for _, item := range f.list(1, "from the origin to each region") {
		fields := item.section("from", "to", "budget")
		link := Link{
			From:   required(fields["from"], origin, parseSite),
			To:     required(fields["to"], sites[len(sites)-1], parseSite),
			Budget: required(fields["budget"], "10Gbps", parseBudget),
		}
		if link.From == link.To {
			fields["to"].fail("traffic inside a site has no budget: name another site, or remove the link")
		}
		listed.add(item, link.From+" to "+link.To)
		links = append(links, link)
	}
	for _, link := range links {
		if !linked(links, link.To, link.From) {
			links = append(links, Link{From: link.To, To: link.From, Budget: link.Budget})
		}
	}
	for _, region := range regions {
		if !linked(links, origin, region) {
			f.fail("region %q has no link to the origin: add {from: %s, to: %s, budget: 10Gbps}", region, origin, region)
		}
	}
	return links
}

func linked(links []Link, from, to string) bool {
	return slices.ContainsFunc(links, func(l Link) bool { return l.From == from && l.To == to })
}
