package cluster

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/larkfeed/freshet/lab/network"
	"github.com/larkfeed/freshet/lab/scenario"
)

// get asks a node for a path, from a machine in its site: in the clear, unless it is given TLS settings.
func get(ctx context.Context, node, from *network.Machine, config *tls.Config, path string) (*http.Response, error) {
	scheme := "https://"
	if config == nil {
		scheme = "http://"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+node.Address+path, nil)
	if err != nil {
		return nil, err
	}
	client := http.Client{Timeout: statusTimeout, Transport: &http.Transport{
		DisableKeepAlives: true,
		TLSClientConfig:   config,
		DialContext:       func(ctx context.Context, _, address string) (net.Conn, error) { return from.Dial(ctx, address) },
	}}
	return client.Do(request)
}

// AwaitReady polls the node's /readyz as a service manager would, with no certificate.
func (n *Node) AwaitReady(ctx context.Context, from *network.Machine) error {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if response, err := get(ctx, n.Machine, from, nil, "/readyz"); err == nil {
			response.Body.Close()
			if response.StatusCode == http.StatusOK {
				return nil
			}
		}
	}
	return fmt.Errorf("%s did not become ready: %w", n.Name, ctx.Err())
}

// Imported returns how many partitions a relay imports. It asks on the relay's own machine, out of reach of the network's faults.
func (c *Cluster) Imported(ctx context.Context, relay *Node) (float64, error) {
	return c.Gauge(ctx, relay, relay.Machine, "freshet_imported_partitions")
}

// Importer returns the relay of a region that imports the most partitions. If none says, it is the first.
func (c *Cluster) Importer(ctx context.Context, region string) *Node {
	var importer *Node
	most := -1.0
	for _, node := range c.Members() {
		if node.Role != scenario.Relay || node.Site != region {
			continue
		}
		count, _ := c.Imported(ctx, node)
		if count > most {
			importer, most = node, count
		}
	}
	return importer
}

// Metrics returns all of a node's metrics, as text. It asks on the node's machine.
func (c Certs) Metrics(ctx context.Context, machine *network.Machine) (string, error) {
	config, err := c.scraping()
	if err != nil {
		return "", err
	}
	response, err := get(ctx, machine, machine, config, "/metrics")
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("the node at %s answers %s", machine.Address, response.Status)
	}
	text, err := io.ReadAll(response.Body)
	return string(text), err
}

// Gauge reads one of a node's metrics that has no labels, as Prometheus would.
func (c *Cluster) Gauge(ctx context.Context, n *Node, from *network.Machine, name string) (float64, error) {
	return c.Certs.Gauge(ctx, n.Machine, from, name)
}

// Gauge is [Cluster.Gauge] for a node that is known only by its machine.
func (c Certs) Gauge(ctx context.Context, machine, from *network.Machine, name string) (float64, error) {
	config, err := c.scraping()
	if err != nil {
		return 0, err
	}
	response, err := get(ctx, machine, from, config, "/metrics")
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if value, found := strings.CutPrefix(lines.Text(), name+" "); found {
			return strconv.ParseFloat(value, 64)
		}
	}
	return 0, fmt.Errorf("the node at %s has no metric %s", machine.Address, name)
}
