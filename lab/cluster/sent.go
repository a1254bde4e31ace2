package cluster

import (
	"context"
	"regexp"
	"strconv"
	"strings"

	"github.com/larkfeed/freshet/lab/network"
)

// Route is a way in which rows go to a region: in blocks that all regions share, or in the region's own.
type Route struct {
	Region string
	Shared bool
}

var sentRowsLine = regexp.MustCompile(`^freshet_sent_rows_total\{blocks="(\w+)",to="([^"]+)"\} (\S+)$`)

// SentRows returns how many rows a machine's node has sent by each route since it started. It asks on that machine.
func (c Certs) SentRows(ctx context.Context, machine *network.Machine) (map[Route]float64, error) {
	metrics, err := c.Metrics(ctx, machine)
	if err != nil {
		return nil, err
	}
	return SentRowsIn(metrics)
}

// SentRowsIn is [Certs.SentRows] for metrics that have been read already.
func SentRowsIn(metrics string) (map[Route]float64, error) {
	sent := map[Route]float64{}
	for line := range strings.SplitSeq(metrics, "\n") {
		fields := sentRowsLine.FindStringSubmatch(line)
		if fields == nil {
			continue
		}
		rows, err := strconv.ParseFloat(fields[3], 64)
		if err != nil {
			return nil, err
		}
		sent[Route{Region: fields[2], Shared: fields[1] == "shared"}] = rows
	}
	return sent, nil
}
