package cluster

import (
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"

	"github.com/larkfeed/freshet/lab/scenario"
)

// Member is a node, and where it listens.
type Member struct {
	scenario.Node
	Address string
}

func (m Member) shard() string { return fmt.Sprintf("%d/%d", m.Shard, m.Shards) }

// Roster lists a cluster's members.
type Roster []Member

// ReadRoster reads a file with a name and an address on each line. It must have
// each of the setting's nodes once, and no other.
func ReadRoster(path string, setting scenario.Setting) (Roster, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	words := strings.Fields(string(text))
	var roster Roster
	for _, node := range setting.Nodes() {
		i := slices.Index(words, node.Name)
		if i < 0 && slices.Contains(words, node.Alias) {
			return nil, fmt.Errorf("%s has %s, a relay without a shard: give every command --dedicated-relays", path, node.Alias)
		}
		if i < 0 || i+1 == len(words) {
			return nil, fmt.Errorf("%s lacks a node: add a line like '%s 10.0.0.1:7400'", path, node.Name)
		}
		if address, err := netip.ParseAddrPort(words[i+1]); err != nil || !address.Addr().Is4() {
			return nil, fmt.Errorf("%s: the address of %s is %q: write it like 10.0.0.1:7400", path, node.Name, words[i+1])
		}
		roster = append(roster, Member{Node: node, Address: words[i+1]})
		words = slices.Delete(words, i, i+2)
	}
	if len(words) > 0 {
		return nil, fmt.Errorf("%s has %q twice, or the scenario has no such node: remove its line", path, words[0])
	}
	return roster, nil
}

// Of returns a site's members of one role.
func (r Roster) Of(role scenario.Role, site string) Roster {
	return slices.DeleteFunc(slices.Clone(r), func(m Member) bool { return m.Role != role || m.Site != site })
}

// Serving returns a region's members that answer lookups.
func (r Roster) Serving(region string) Roster {
	return slices.DeleteFunc(slices.Clone(r), func(m Member) bool { return !m.Serves() || m.Site != region })
}

// Addresses lists where the members listen.
func (r Roster) Addresses() (addresses []string) {
	for _, member := range r {
		addresses = append(addresses, member.Address)
	}
	return addresses
}

// Command returns the command line that starts a member, given where the configuration was written.
func (c Config) Command(program string, m Member, data, path string) []string {
	command := []string{program, string(m.Role), "--name", m.Name, "--data", data}
	if m.Role != scenario.Host {
		return append(command, "--config", path)
	}
	return append(command,
		"--region", m.Site,
		"--shard", m.shard(),
		"--relay", strings.Join(c.Roster.Of(scenario.Relay, m.Site).Addresses(), ","),
		"--listen", m.Address)
}

// crowd is the hosts of a region above which each gets one core, as in a small
// container. Or each would start threads for all of the machine's.
const crowd = 100

// Environment returns the variables that a node is started with.
func (c Config) Environment(node scenario.Node) []string {
	variables := c.Certs.environment(node)
	if node.Serves() && c.Setting.Shards*c.Setting.Copies[node.Site] > crowd {
		variables = append(variables, "GOMAXPROCS=1")
	}
	return variables
}
