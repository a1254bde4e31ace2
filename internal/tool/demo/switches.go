package demo

import (
	"context"
	"embed"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/tool/local"
	"github.com/larkfeed/freshet/internal/tool/page"
)

//go:embed switches.js switches.css
var switchFiles embed.FS

// powerSwitch turns off a region's link, or a node. Only the demo has them: it
// owns the processes and the wires, and the nodes themselves take no such order.
type powerSwitch struct {
	Name string `json:"name"`
	Site string `json:"site"`
	Link bool   `json:"link"`
	On   bool   `json:"on"`
	set  func(on bool) error
	node *local.Process // nil for a link
	// lastWords ends the log of a node that has stopped by itself.
	lastWords string
}

func newSwitches(cluster *local.Cluster) (all []*powerSwitch) {
	add := func(site string, nodes []*local.Process) {
		for _, node := range nodes {
			all = append(all, &powerSwitch{Name: node.Name, Site: site, On: true, node: node, set: func(on bool) error {
				if on {
					return node.Start()
				}
				node.Kill()
				return nil
			}})
		}
	}
	for _, region := range regions {
		all = append(all, &powerSwitch{Name: region.name, Site: region.name, Link: true, On: true, set: func(on bool) error {
			cluster.SetCut(region.name, cluster.Origins, !on)
			return nil
		}})
		add(region.name, cluster.Relays[region.name])
		add(region.name, slices.DeleteFunc(slices.Clone(cluster.Hosts), func(host *local.Process) bool { return host.Region != region.name }))
	}
	add(local.OriginSite, cluster.Origins)
	return all
}

// newPage returns the status page, with the switches added.
func (d *demo) newPage() *page.Page {
	origins := local.Addresses(d.cluster.Origins)
	p := page.New(3*time.Minute, func(ctx context.Context) (*freshetv1.StatusResponse, error) { return client.Status(ctx, origins) })
	p.Script = "demo/switches.js"
	p.Handle("GET /demo/", http.StripPrefix("/demo/", http.FileServerFS(switchFiles)))
	p.HandleFunc("GET /demo/switches", d.listSwitches)
	p.HandleFunc("GET /demo/auto", d.showAuto)
	p.HandleFunc("POST /demo/auto/on", func(w http.ResponseWriter, _ *http.Request) { d.setPrecision(w, "auto") })
	p.HandleFunc("POST /demo/auto/off", func(w http.ResponseWriter, _ *http.Request) { d.setPrecision(w, "exact") })
	p.HandleFunc("POST /demo/{name}/off", func(w http.ResponseWriter, r *http.Request) { d.flip(w, r.PathValue("name"), false) })
	p.HandleFunc("POST /demo/{name}/on", func(w http.ResponseWriter, r *http.Request) { d.flip(w, r.PathValue("name"), true) })
	return p
}

func (d *demo) listSwitches(w http.ResponseWriter, _ *http.Request) {
	d.mu.Lock()
	defer d.mu.Unlock()
	_ = json.NewEncoder(w).Encode(d.switches) // fails only if the browser has gone
}

func (d *demo) flip(w http.ResponseWriter, name string, on bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	i := slices.IndexFunc(d.switches, func(s *powerSwitch) bool { return s.Name == name })
	if i < 0 {
		http.Error(w, "no such switch: name a region or a node, such as europe, origin-1 or asia-host-2", http.StatusNotFound)
		return
	}
	if s := d.switches[i]; s.On != on {
		if err := s.set(on); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		s.On, s.lastWords = on, ""
	}
}

// stop ends every process, and takes the switches away so that none is started again.
func (d *demo) stop() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.switches = nil
	d.cluster.Stop()
}
