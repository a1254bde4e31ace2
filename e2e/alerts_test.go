//go:build alerts

package e2e

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

const deployed = "../deploy/prometheus"

// prometheus is a real one, which scrapes a cluster with the files that we ship. Only its intervals are shorter.
type prometheus struct {
	cluster
	address string
}

func (c cluster) read(path string) string {
	text, err := os.ReadFile(path)
	c.must(err)
	return string(text)
}

func (c cluster) prometheus() prometheus {
	folder := c.t.TempDir()
	write := func(name, text string) { c.must(os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600)) }
	write("alerts.yaml", c.read(deployed+"/alerts.yaml"))
	write("prometheus.yaml", strings.ReplaceAll(c.read(deployed+"/prometheus.yaml"), "15s", "1s"))
	c.must(os.Symlink(c.Credentials(trust.Monitor), filepath.Join(folder, "monitor")))
	c.must(os.Mkdir(filepath.Join(folder, "targets"), 0o700))
	for role, nodes := range map[string][]*local.Process{"origin": c.Origins, "relay": c.Relays["europe"], "host": c.Hosts} {
		site := cmp.Or(nodes[0].Region, local.OriginSite)
		write("targets/"+role+".yaml", fmt.Sprintf(`- {targets: ["%s"], labels: {site: %s}}`, strings.Join(local.Addresses(nodes), `", "`), site))
	}
	address, err := local.FreeAddress()
	c.must(err)
	command := exec.CommandContext(c.ctx, "../bin/prometheus", "--log.level=warn", "--web.listen-address="+address,
		"--config.file="+filepath.Join(folder, "prometheus.yaml"), "--storage.tsdb.path="+filepath.Join(folder, "data"))
	command.Stderr = os.Stderr
	c.must(command.Start())
	c.t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	return prometheus{c, address}
}

// awaitLabel waits until the series of a query have exactly these values of a label.
func (p prometheus) awaitLabel(query, label string, want ...string) {
	p.t.Helper()
	slices.Sort(want)
	p.await(func() error {
		response, err := http.Get("http://" + p.address + "/api/v1/query?query=" + url.QueryEscape(query))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		var answer struct {
			Data struct {
				Result []struct{ Metric map[string]string }
			}
		}
		err = json.NewDecoder(response.Body).Decode(&answer)
		var got []string
		for _, series := range answer.Data.Result {
			got = append(got, series.Metric[label])
		}
		if slices.Sort(got); !slices.Equal(slices.Compact(got), want) {
			return fmt.Errorf("%s gives %v, want %v", query, got, want)
		}
		return err
	})
}

// awaitAlerts waits until the conditions of these alerts hold, and of no others. Their delays are promtool's to test.
func (p prometheus) awaitAlerts(names ...string) {
	p.t.Helper()
	p.awaitLabel("ALERTS", "alertname", names...)
}

func TestAlertsFollowTheFaultsOfARealCluster(t *testing.T) {
	plan := smallest()
	plan.Cuttable, plan.Settings = true, settings+"\nstaleness: {target: 10s, bound: 20s}"
	c := start(t, plan)
	p := c.prometheus()

	used := regexp.MustCompile(`[^:](freshet_\w+)`).FindAllStringSubmatch(c.read(deployed+"/alerts.yaml"), -1)
	for _, metric := range used {
		p.awaitLabel(metric[1], "__name__", metric[1])
	}
	p.awaitAlerts("FreshetNothingPublished")
	trainer := newTrainer(c.publisher("trainer"))
	c.must(trainer.step(c.ctx))
	p.awaitAlerts()

	c.SetCut("europe", c.Origins[:1], true)
	p.awaitAlerts("FreshetOriginCutOff")
	c.SetCut("europe", c.Origins, true)
	p.awaitAlerts("FreshetRegionSilent", "FreshetTargetMissed", "FreshetBoundNear", "FreshetRowsUnserved", "FreshetHostsNotReady")
	c.SetCut("europe", c.Origins, false)
	p.awaitAlerts()

	c.must(os.WriteFile(c.ConfigPath, []byte(c.read(c.ConfigPath)+"mistake: true\n"), 0o600))
	p.awaitAlerts("FreshetNodeTrouble")
	c.Origins[0].Kill()
	c.Origins[1].Kill()
	p.awaitLabel(`ALERTS{site!="europe"}`, "alertname", "FreshetNodeTrouble", "FreshetNodeDown", "FreshetNoLeader", "FreshetMemberWaiting")
}

// No node that is left in the region, nor in the origin, holds any of what has died.
func TestAlertsNeedNoMetricFromAShardOrAGroupThatHasDied(t *testing.T) {
	plan := smallest()
	plan.Origins, plan.Shards, plan.Settings = 4, 2, strings.Replace(settings, "groups: 3", "groups: 1", 1)
	c := start(t, plan)
	p := c.prometheus()
	const critical = `ALERTS{severity="critical"}`
	p.awaitLabel(`freshet_critical_warnings == 0`, "code", "no_leader")
	p.awaitLabel(critical, "alertname")

	for _, node := range c.Serving("europe") {
		if node.Shard.Index == 1 {
			node.Kill()
		}
	}
	p.awaitLabel(`ALERTS{severity="critical", code="shard_silent"}`, "region", "europe")

	members := c.status().Groups[0].Members
	for _, node := range c.Origins {
		if slices.Contains(members, node.Name) {
			node.Kill()
		}
	}
	// While they die, a follower can be seen with no leader. So the alert counts only once none has been seen for a while.
	p.awaitLabel(critical+` unless on () count_over_time(freshet_group_leading[5s])`, "alertname", "FreshetNoLeader")
}

func TestAlertsEachHaveATestAndARunbookEntry(t *testing.T) {
	c := cluster{t: t}
	tests, runbook := c.read(deployed+"/alerts_test.yaml"), c.read("../docs/runbook.md")
	for _, alert := range regexp.MustCompile(`- alert: (\w+)`).FindAllStringSubmatch(c.read(deployed+"/alerts.yaml"), -1) {
		if name := alert[1]; !strings.Contains(runbook, "\n## "+name+"\n") || !strings.Contains(tests, "runbook.md#"+strings.ToLower(name)+"\n") {
			t.Errorf("%s needs an entry in the runbook, and a test in which it fires and points there", name)
		}
	}
}

func TestAlertsDashboardHasAFigureForEveryQuery(t *testing.T) {
	plan := smallest()
	plan.Settings += "\nstaleness: {target: 40s, bound: 15m}" // so that lookups are reported every second
	c := start(t, plan)
	p := c.prometheus()
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	c.must(json.Unmarshal([]byte(c.read("../deploy/grafana/freshet.json")), &dashboard))

	p.awaitLabel(`count by (job) (up == 1) == count by (job) (up)`, "job", "freshet-host", "freshet-origin", "freshet-relay")
	p.awaitLabel(`freshet_published_rows_total`, "instance", local.Addresses(c.Origins)...)
	trainer, reader := newTrainer(c.publisher("trainer")), c.reader("europe")
	users := c.publishRandomRows(c.publisher("loader"), "users", 8, 4)
	// A table's counters appear at its first use, and have a rate only once they have grown between two scrapes.
	defer c.inBackground(func() error {
		_, _ = reader.Lookup(c.ctx, "users", users) // the queries below wait for some to succeed
		return trainer.step(c.ctx)
	})()
	p.awaitLabel(`sum by (stage) (freshet_publish_stage_seconds_sum) > 0`, "stage",
		"window", "turn", "check", "epoch", "commit", "answer", "log_wait", "log", "apply_wait", "apply")
	variables, queries := strings.NewReplacer("$site", ".*", "$__rate_interval", "10m"), 0
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			// A quantile of nothing is NaN, which this comparison drops.
			p.awaitLabel(fmt.Sprintf(`count((%s) >= 0)`, variables.Replace(target.Expr)), "none", "")
			queries++
		}
	}
	if queries == 0 {
		t.Error("the dashboard has no queries")
	}
}
