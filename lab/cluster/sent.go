package cluster

import (
	"bufio"
	"context"
	"regexp"
	"strconv"
)

// Route is a way in which rows go to a region: in blocks that all regions share, or in the region's own.
type Route struct {
	Region string
	Shared bool
}

var sentRowsLine = regexp.MustCompile(`^freshet_sent_rows_total\{blocks="(\w+)",to="([^"]+)"\} (\S+)$`)

// SentRows returns how many rows a node has sent by each route since it started. It asks on the node's own machine.
func (c *Cluster) SentRows(ctx context.Context, n *Node) (map[Route]float64, error) {
	config, err := c.Certs.scraping()
	if err != nil {
		return nil, err
	}
	response, err := n.get(ctx, n.Machine, config, "/metrics")
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	sent := map[Route]float64{}
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		fields := sentRowsLine.FindStringSubmatch(lines.Text())
		if fields == nil {
			continue
		}
		rows, err := strconv.ParseFloat(fields[3], 64)
		if err != nil {
			return nil, err
		}
		sent[Route{Region: fields[2], Shared: fields[1] == "shared"}] = rows
	}
	return sent, lines.Err()
}
