// Command make runs a small cluster, and packs what it leaves on disk. make.sh builds it inside an old commit, with that commit's client.
package main

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
)

var (
	program   = flag.String("freshet", "", "the old command")
	output    = flag.String("output", "", "the zip file to write")
	firstPort = flag.Int("port", 0, "the first of six ports")
	oldest    = flag.Bool("oldest", false, "do without `freshet init`, rounded tables and relays that serve")
	rescues   = flag.Bool("rescues", false, "lose publishes twice, and bring them back by an override and a salvage")
	yields    = flag.Bool("yields", false, "also have a slow writer yield rows to another, which only 4783cbfe does")
	loads     = flag.Bool("loads", false, "also kill an import into base, complete a release v2, and kill an import into v3")
	models    = flag.Bool("models", false, "also have a second model, releases in every state, and a history that lasts")
)

const configText = `cluster: e2e
partitions: 6
groups: 3
tables:
  - {name: users, format: fp32, dimension: 4}
  - {name: items, format: fp16, dimension: 16, precision: 0.0078125}
  - {name: words, format: bf16, dimension: 5}
  - {name: ads, format: int8, dimension: 8}
  - {name: tower, format: fp32, dense: true}
origin:
  site: training
  nodes:
    - {name: origin-1, address: "%s"}
    - {name: origin-2, address: "%s"}
    - {name: origin-3, address: "%s"}
regions:
  - name: europe
    relays:
      - {name: europe-relay-1, address: "%s", shard: 0/1}
      - {name: europe-relay-2, address: "%s", shard: 0/1}
links:
  - {from: training, to: europe, budget: 1Gbps}
`

// history outlasts the archive's use, so that a test can still export a moment of it.
const history = 15000 * 24 * time.Hour

const secondModel = `models:
  - name: shop
    tables:
      - {name: users, format: fp32, dimension: 4}
      - {name: tower, format: fp32, dense: true}
`

var (
	names     = []string{"origin-1", "origin-2", "origin-3", "europe-relay-1", "europe-relay-2", "europe-host-1"}
	origins   = names[:3]
	host      = names[5]
	addresses = map[string]string{}
	running   = map[string]*exec.Cmd{}
	random    = rand.New(rand.NewPCG(1, 2))
	ctx       = context.Background()
	// rows has the last acknowledged state of each row, by table and id.
	rows = map[string]map[uint64]client.PublishedRow{}
	// expected becomes expected.json.
	expected = map[string]any{"Addresses": addresses, "Rows": rows}
	// trained has the releases that train publishes to. The tables of base have none in their names.
	trained = []string{"", "shop"}
)

func main() {
	flag.Parse()
	for i, name := range names {
		addresses[name] = fmt.Sprint("127.0.0.1:", *firstPort+i)
	}
	config := fmt.Sprintf(configText, addresses[names[0]], addresses[names[1]], addresses[names[2]], addresses[names[3]], addresses[names[4]])
	if *oldest {
		config = strings.ReplaceAll(config, ", precision: 0.0078125", "")
		config = strings.ReplaceAll(config, ", shard: 0/1", "")
	}
	if *models {
		config = strings.Replace(config, "origin:\n", fmt.Sprint(secondModel, "origin:\n  history: ", history, "\n"), 1)
		expected["History"] = history
	}
	must(os.WriteFile("freshet.yaml", []byte(config), 0o600))
	start(names...)
	if !*oldest {
		await(func() error { return command("init") })
	}

	if *loads {
		killImport()
	}

	// A clean stop puts the first half into checkpoints. The second stays in logs, since the nodes are then killed.
	train(0)
	train(1)
	if *rescues {
		loseAndRescue(2)
	}
	if *models {
		makeReleases()
		train(2)
		awaitRestorePoint()
		train(1) // so that the checkpoints too have rows that changed after that point
	}
	stop(syscall.SIGTERM, names...)
	start(names...)
	train(3)
	if *rescues {
		loseAndRescue(4)
	}
	train(5)
	must(command("export", "export"))
	if *loads {
		must(command("release", "create", "v2"))
		must(command("import", "model.safetensors", "--release", "v2"))
		must(command("release", "complete", "v2", "--force"))
		must(command("release", "create", "v3"))
		killImport("--release", "v3")
	}
	if *rescues {
		readVersions() // an override gives every row a new one
	}
	time.Sleep(15 * time.Second) // for the relays' logs
	stop(syscall.SIGTERM, host, "europe-relay-2")
	if *oldest {
		stop(syscall.SIGTERM, "europe-relay-1") // it keeps no log, and would lose its last rows
	} else {
		stop(syscall.SIGKILL, "europe-relay-1")
	}
	stop(syscall.SIGKILL, origins...)

	must(os.WriteFile("expected.json", toJSON(expected), 0o600))
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	must(archive.AddFS(os.DirFS(".")))
	must(archive.Close())
	must(os.WriteFile(*output, packed.Bytes(), 0o644))
}

// train adds, changes, deletes and revives rows of every table, and waits until the host has them.
func train(round uint64) {
	publisher, err := client.NewPublisher(ctx, []string{addresses["origin-1"]}, "trainer")
	must(err)
	defer publisher.Close()
	for _, table := range publisher.Tables() {
		if _, release, _ := strings.Cut(table.Name, "@"); !slices.Contains(trained, release) {
			continue
		}
		batch := client.Batch{Table: table.Name}
		if table.Dimension == 0 {
			batch.IDs = []uint64{round}
			batch.Values = client.Encode(nil, table.Format, weights(100+int(round)))
			if round == 3 {
				batch.Deletes = []uint64{1}
			}
		}
		for id := 5 * round; table.Dimension != 0 && id < 5*round+20; id++ {
			if (id+round)%7 == 0 {
				batch.Deletes = append(batch.Deletes, id)
			} else {
				batch.IDs = append(batch.IDs, id)
				batch.Values = client.Encode(batch.Values, table.Format, weights(table.Dimension))
			}
		}
		publish(publisher, batch)
		if *yields && strings.HasPrefix(table.Name, "users") {
			yieldRow(publisher, table, 100+round)
		}
	}
	await(checkHost)
}

// yieldRow has a slow writer publish a row, while another does so each time that a copy is on its way.
func yieldRow(fast *client.Publisher, table client.Table, id uint64) {
	newValue := func() client.Batch {
		return client.Batch{Table: table.Name, IDs: []uint64{id}, Values: client.Encode(nil, table.Format, weights(table.Dimension))}
	}
	publish(fast, newValue())
	overtake := func(ctx context.Context, d *grpc.StreamDesc, c *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		stream, err := open(ctx, d, c, method, options...)
		return overtakenStream{stream, func() { publish(fast, newValue()) }}, err
	}
	slow, err := client.NewPublisher(ctx, []string{addresses["origin-1"]}, "slow", grpc.WithChainStreamInterceptor(overtake))
	must(err)
	defer slow.Close()
	versions, err := slow.Publish(ctx, newValue())
	must(err)
	if versions[0] >= rows[table.Name][id].Version {
		log.Fatal("the slow writer has not yielded its row")
	}
}

// overtakenStream calls a function before each request with rows leaves.
type overtakenStream struct {
	grpc.ClientStream
	overtake func()
}

func (s overtakenStream) SendMsg(message any) error {
	if request, ok := message.(*freshetv1.PublishToGroupRequest); ok && request.Rows != nil {
		s.overtake()
	}
	return s.ClientStream.SendMsg(message)
}

// weights lie on the grid of the rounded table, so they are published as they are.
func weights(count int) (drawn []float32) {
	for range count {
		drawn = append(drawn, 1+float32(random.IntN(32))/128)
	}
	return drawn
}

func publish(publisher *client.Publisher, batch client.Batch) {
	versions, err := publisher.Publish(ctx, batch)
	must(err)
	if rows[batch.Table] == nil {
		rows[batch.Table] = map[uint64]client.PublishedRow{}
	}
	width := len(batch.Values) / len(batch.IDs)
	for i, id := range batch.IDs {
		rows[batch.Table][id] = client.PublishedRow{Version: versions[i], Value: batch.Values[i*width:][:width]}
	}
	for i, id := range batch.Deletes {
		rows[batch.Table][id] = client.PublishedRow{Version: versions[len(batch.IDs)+i]}
	}
}

func checkHost() error {
	connection, err := client.DialHost(ctx, addresses[host])
	if err != nil {
		return err
	}
	defer connection.Close()
	for table, byID := range rows {
		if strings.HasSuffix(table, "@v3") { // it is still loading
			continue
		}
		for id, want := range byID {
			got, err := connection.Lookup(ctx, table, []uint64{id})
			if err != nil {
				return err
			}
			if !bytes.Equal(got.Value(0), want.Value) {
				return fmt.Errorf("the host lacks row %d of %s", id, table)
			}
		}
	}
	return nil
}

// loseAndRescue restores the origin from a backup that lacks a round, and follows docs/recovery.md of that commit.
func loseAndRescue(round uint64) {
	stop(syscall.SIGTERM, origins...)
	shell("mkdir backup && cp -r origin-? backup")
	start(origins...)
	train(round)
	stop(syscall.SIGKILL, origins...)
	shell("rm -r origin-? && mv backup/* . && rmdir backup")
	start(origins...)
	time.Sleep(15 * time.Second) // for the relays to report
	await(func() error { return command("override", "--accept-data-loss") })
	await(func() error { return command("verify") })
	folders, _ := filepath.Glob("europe-*/set-aside-*")
	must(command("salvage", "salvaged", "--partial", "--data", strings.Join(folders, ",")))
	must(command("import", "salvaged"))
	must(command("redelete", "salvaged"))
	shell("rm -r salvaged europe-*/set-aside-*")
	await(checkHost)
}

// killImport lets an import publish one of its two tables. The other would have to wait for minutes.
func killImport(flags ...string) {
	header := `{"users.weight":{"dtype":"F32","shape":[2,4],"data_offsets":[0,32]},"words.weight":{"dtype":"F32","shape":[2,5],"data_offsets":[32,72]}}`
	file := append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header...)
	must(os.WriteFile("model.safetensors", client.Encode(file, client.FP32, weights(18)), 0o600))
	importing := exec.Command(*program, append([]string{"import", "model.safetensors", "--rate", "1bps", "--config", "freshet.yaml"}, flags...)...)
	importing.Stderr = os.Stderr
	must(importing.Start())
	time.Sleep(10 * time.Second)
	must(importing.Process.Kill())
	if importing.Wait(); importing.ProcessState.Exited() {
		log.Panic("the import ended before it was killed")
	}
}

// makeReleases leaves base live beside a retired v1, a complete v2 and a loading v3. The model shop switches to shop2.
func makeReleases() {
	must(command("release", "complete", "base"))
	must(command("release", "complete", "shop"))
	for _, release := range []string{"v1", "v2", "v3"} {
		must(command("release", "create", release, "--without", "items", "--without", "words", "--without", "ads"))
		fill(release)
	}
	must(command("release", "create", "shop2", "--model", "shop"))
	fill("shop2")
	for _, release := range []string{"v1", "v2", "shop2"} {
		must(command("release", "complete", release))
	}
	await(func() error { return command("release", "promote", "shop2") })
	trained = []string{"", "shop2"}
	await(func() error { return command("release", "retire", "v1") })
	delete(rows, "users@v1")
	delete(rows, "tower@v1")
	time.Sleep(2 * time.Second) // until every origin node has heard
}

// fill imports eight users and a layer into a release.
func fill(release string) {
	header := `{"users.weight":{"dtype":"F32","shape":[8,4],"data_offsets":[0,128]},"tower.0":{"dtype":"F32","shape":[50],"data_offsets":[128,328]}}`
	values := client.Encode(nil, client.FP32, weights(82))
	must(os.WriteFile("model.safetensors", slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), []byte(header), values), 0o600))
	must(command("import", "model.safetensors", "--release", release))
	origin, err := client.DialOrigin(ctx, []string{addresses["origin-1"]})
	must(err)
	defer origin.Close()
	for table, wanted := range map[string][][]byte{"users@" + release: slices.Collect(slices.Chunk(values[:128], 16)), "tower@" + release: {values[128:]}} {
		rows[table] = map[uint64]client.PublishedRow{}
		for id, value := range wanted {
			got, err := origin.Read(ctx, table, []uint64{uint64(id)})
			must(err)
			rows[table][uint64(id)] = client.PublishedRow{Version: got[0].Version, Value: value}
		}
	}
}

// awaitRestorePoint notes the next whole minute, and the rows of that moment.
func awaitRestorePoint() {
	point := time.Now().Add(time.Second).Truncate(time.Minute).Add(time.Minute)
	time.Sleep(time.Until(point) + time.Second)
	expected["Point"], expected["RowsAtPoint"] = point.UTC(), toJSON(rows)
}

func toJSON(value any) json.RawMessage {
	text, err := json.Marshal(value)
	must(err)
	return text
}

func readVersions() {
	origin, err := client.DialOrigin(ctx, []string{addresses["origin-1"]})
	must(err)
	defer origin.Close()
	for table, byID := range rows {
		for id, want := range byID {
			got, err := origin.Read(ctx, table, []uint64{id})
			must(err)
			if want.Value != nil {
				byID[id] = client.PublishedRow{Version: got[0].Version, Value: want.Value}
			}
		}
	}
}

func start(nodes ...string) {
	for _, name := range nodes {
		arguments := []string{"relay", "--config", "freshet.yaml"}
		if name == host {
			arguments = []string{"host", "--region", "europe", "--shard", "0/1", "--relay", addresses["europe-relay-1"], "--listen", addresses[host]}
		} else if strings.HasPrefix(name, "origin") {
			arguments[0] = "origin"
		}
		node := exec.Command(*program, append(arguments, "--name", name, "--data", name, "--log-level", "error")...)
		node.Stderr = os.Stderr
		node.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		must(node.Start())
		running[name] = node
	}
}

func stop(signal syscall.Signal, nodes ...string) {
	for _, name := range nodes {
		must(running[name].Process.Signal(signal))
	}
	for _, name := range nodes {
		_ = running[name].Wait() // it fails if it was killed
	}
}

func command(arguments ...string) error {
	printed, err := exec.Command(*program, append(arguments, "--config", "freshet.yaml")...).CombinedOutput()
	log.Printf("%s: %s", arguments[0], printed)
	return err
}

func shell(line string) { must(exec.Command("sh", "-c", line).Run()) }

func await(check func() error) {
	deadline := time.Now().Add(2 * time.Minute)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			must(err)
		}
		time.Sleep(time.Second)
	}
}

func must(err error) {
	if err != nil {
		log.Panic(err)
	}
}
