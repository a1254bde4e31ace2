package link

import "github.com/prometheus/client_golang/prometheus"

var (
	sentMetric = prometheus.NewDesc("freshet_link_sent_bytes_total",
		"Bytes that this node has put on a link, with headers, retransmissions and acknowledgements.", []string{"to"}, nil)
	budgetMetric = prometheus.NewDesc("freshet_link_budget_bytes_per_second",
		"The budget in force for the whole link.", []string{"to"}, nil)
	shareMetric = prometheus.NewDesc("freshet_link_share_bytes_per_second",
		"The part of a link's budget that this node may use.", []string{"to"}, nil)
	connectionsMetric = prometheus.NewDesc("freshet_link_connections",
		"Open feed connections.", nil, nil)
)

// Describe is part of [prometheus.Collector].
func (x *Exchange) Describe(out chan<- *prometheus.Desc) {
	for _, metric := range []*prometheus.Desc{sentMetric, budgetMetric, shareMetric, connectionsMetric} {
		out <- metric
	}
}

// Collect is part of [prometheus.Collector].
func (x *Exchange) Collect(out chan<- prometheus.Metric) {
	for _, link := range x.Usage() {
		out <- prometheus.MustNewConstMetric(sentMetric, prometheus.CounterValue, float64(link.Bytes), link.Site)
		out <- prometheus.MustNewConstMetric(budgetMetric, prometheus.GaugeValue, link.Budget/8, link.Site)
		out <- prometheus.MustNewConstMetric(shareMetric, prometheus.GaugeValue, link.Share/8, link.Site)
	}
	x.mu.Lock()
	connections := len(x.sessions)
	x.mu.Unlock()
	out <- prometheus.MustNewConstMetric(connectionsMetric, prometheus.GaugeValue, float64(connections))
}
