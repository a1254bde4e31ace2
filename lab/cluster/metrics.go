package cluster

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"strings"

	"github.com/larkfeed/freshet/lab/network"
)

// Gauge reads one of a node's metrics that has no labels, from a machine in its site.
func (c *Cluster) Gauge(ctx context.Context, n *Node, from *network.Machine, name string) (float64, error) {
	scheme, config, err := c.Certs.scraping()
	if err != nil {
		return 0, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+"://"+n.Machine.Address+"/metrics", nil)
	if err != nil {
		return 0, err
	}
	client := http.Client{Timeout: statusPatience, Transport: &http.Transport{
		DisableKeepAlives: true,
		TLSClientConfig:   config,
		DialContext:       func(ctx context.Context, _, address string) (net.Conn, error) { return from.Dial(ctx, address) },
	}}
	response, err := client.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if value, found := strings.CutPrefix(lines.Text(), name+" "); found {
			return strconv.ParseFloat(value, 64)
		}
	}
	return 0, fmt.Errorf("%s has no metric %s", n.Name, name)
}
