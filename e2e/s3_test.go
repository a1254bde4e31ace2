//go:build s3

package e2e

import (
	"bytes"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// bucket is s3://models, on a SeaweedFS of the test's own.
type bucket struct {
	cluster
	client   *s3.Client
	endpoint string
	// refuses chooses the files that commands cannot upload. Counting uploads would count their retries too.
	refuses atomic.Pointer[func(path string) bool]
}

func (c cluster) startBucket() *bucket {
	folder := c.t.TempDir()
	users := filepath.Join(folder, "users.json")
	c.must(os.WriteFile(users, []byte(`{"identities": [{"name": "test", "credentials": [{"accessKey": "key", "secretKey": "secret"}], "actions": ["Admin"]}]}`), 0o600))
	arguments := []string{
		"server", "-s3", "-dir=" + folder, "-s3.config=" + users, "-ip=127.0.0.1", "-ip.bind=127.0.0.1",
		"-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-master.peers=none", "-s3.port.iceberg=0",
	}
	var address string
	for _, flag := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc", "s3.port"} {
		var err error
		address, err = local.FreeAddress()
		c.must(err)
		_, port, _ := net.SplitHostPort(address)
		arguments = append(arguments, "-"+flag+"="+port)
	}
	server := exec.CommandContext(c.t.Context(), "weed", arguments...)
	server.Dir, server.Env = folder, []string{"TMPDIR=" + folder}
	c.must(server.Start())
	c.t.Cleanup(func() { _ = server.Wait() }) // it has been killed

	b := &bucket{cluster: c, client: s3.New(s3.Options{
		BaseEndpoint: new("http://" + address), UsePathStyle: true, Region: "us-east-1",
		Credentials: credentials.NewStaticCredentialsProvider("key", "secret", ""),
	})}
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	gate := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		refuses := b.refuses.Load()
		if r.Method == http.MethodPut && refuses != nil && (*refuses)(r.URL.Path) {
			http.Error(w, "interrupted", http.StatusForbidden)
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	c.t.Cleanup(gate.Close)
	b.endpoint = gate.URL
	c.await(func() error {
		_, err := b.client.CreateBucket(c.ctx, &s3.CreateBucketInput{Bucket: new("models")})
		return err
	})
	return b
}

// run gives a command only this bucket's settings, so that it looks for credentials nowhere else.
func (b *bucket) run(secret string, arguments ...string) (string, error) {
	command := b.prepare(b.ctx, trust.Operator, arguments...)
	command.Env = []string{
		"AWS_ENDPOINT_URL=" + b.endpoint, "AWS_ACCESS_KEY_ID=key", "AWS_SECRET_ACCESS_KEY=" + secret,
		"AWS_EC2_METADATA_DISABLED=true", "HOME=" + b.t.TempDir(),
	}
	output, err := command.CombinedOutput()
	return string(output), err
}

// expect checks what a command prints. It must fail if that is an error, and only then.
func (b *bucket) expect(pattern string, arguments ...string) {
	b.t.Helper()
	output, err := b.run("secret", arguments...)
	if !regexp.MustCompile(pattern).MatchString(output) || strings.HasPrefix(pattern, "error") != (err != nil) {
		b.t.Fatalf("%v: %v: %s", arguments, err, output)
	}
}

func (b *bucket) upload(checkpoint string) { b.uploadSome(checkpoint, "*") }

func (b *bucket) uploadSome(checkpoint, pattern string) {
	files, err := filepath.Glob("../internal/tool/snapshot/testdata/checkpoints/" + checkpoint + "/" + pattern)
	b.must(err)
	if filepath.Base(files[0]) == ".metadata" { // a save writes that last
		files = append(files[1:], files[0])
	}
	for _, file := range files {
		contents, err := os.ReadFile(file)
		b.must(err)
		b.await(func() error {
			key := "run 7/" + checkpoint + "/" + filepath.Base(file)
			_, err = b.client.PutObject(b.ctx, &s3.PutObjectInput{Bucket: new("models"), Key: &key, Body: bytes.NewReader(contents)})
			return err
		})
	}
}

func TestS3TakesAnInterruptedExportAndGivesItBack(t *testing.T) {
	c := startForRankers(t)
	b := c.startBucket()
	b.upload("plain")
	c.mustCommand("import", c.checkpointOf(1, 30000, 4))

	isManifest := func(path string) bool { return strings.HasSuffix(path, "/manifest.json") }
	b.refuses.Store(&isManifest)
	b.expect(`error: s3://models/monday/manifest.json.*run the command again`, "export", "s3://models/monday/")
	b.expect(`error.*export with no manifest.json`, "import", "s3://models/monday")
	b.refuses.Store(new(func(path string) bool { return !isManifest(path) })) // all others are there
	b.expect(`items +30000`, "export", "s3://models/monday")
	b.expect(`error.*already holds a finished snapshot`, "export", "s3://models/monday")

	c.mustCommand("import", c.checkpointOf(2, 100, 4))
	b.expect(`items +29900 +100 +0`, "import", "s3://models/monday/")
	c.awaitRanking(1, c.reader("europe").Live)
}

func TestS3GivesTheSameRowsAsALocalFolder(t *testing.T) {
	plan := smallest()
	plan.Settings = "cluster: e2e\npartitions: 6\ngroups: 3\n" +
		"tables: [{name: users, format: fp32, dimension: 8}, {name: shops, format: fp32, dimension: 8}, {name: tower, format: fp32, dense: true}]\n"
	c := start(t, plan)
	b := c.startBucket()
	b.upload("hub-sharded")
	b.upload("trainer-distcp")
	b.upload("plain")
	c.mustCommand("import", "../internal/tool/snapshot/testdata/checkpoints/plain")
	for _, key := range []string{"hub-sharded", "hub-sharded/model.safetensors.index.json", "trainer-distcp/", "plain/model.safetensors"} {
		b.expect(`users +10 +0 +0 .*\nshops +7 +0 +0 .*\ntower +1 +0 +0 `, "import", "s3://models/run 7/"+key)
	}

	time.Sleep(3 * time.Second) // an upload that begins with .metadata, and takes a while
	b.uploadSome("trainer-distcp", "*.distcp")
	b.expect(`error.*--ignore-times`, "import", "s3://models/run 7/trainer-distcp/")
	b.expect(`users +10 +0 +0 `, "import", "s3://models/run 7/trainer-distcp/", "--ignore-times")

	b.expect(`error.*s3://models/run 7/hub: file does not exist`, "import", "s3://models/run 7/hub")
	b.expect(`error.*NoSuchBucket`, "import", "s3://others/plain")
	if output, err := b.run("wrong", "import", "s3://models/run 7/plain"); err == nil || !strings.Contains(output, "SignatureDoesNotMatch") {
		t.Errorf("with a wrong key: %s", output)
	}
}

// beginUpload sends a shard of the checkpoint hub-sharded as an upload in parts. The object changes only once that is finished.
func (b *bucket) beginUpload(shard string) (finish func()) {
	contents, err := os.ReadFile("../internal/tool/snapshot/testdata/checkpoints/hub-sharded/" + shard)
	b.must(err)
	models, key, first := new("models"), new("run 7/hub-sharded/"+shard), new(int32(1))
	upload, err := b.client.CreateMultipartUpload(b.ctx, &s3.CreateMultipartUploadInput{Bucket: models, Key: key})
	b.must(err)
	part, err := b.client.UploadPart(b.ctx, &s3.UploadPartInput{Bucket: models, Key: key, UploadId: upload.UploadId, PartNumber: first, Body: bytes.NewReader(contents)})
	b.must(err)
	return func() {
		parts := &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{ETag: part.ETag, PartNumber: first}}}
		_, err := b.client.CompleteMultipartUpload(b.ctx, &s3.CompleteMultipartUploadInput{Bucket: models, Key: key, UploadId: upload.UploadId, MultipartUpload: parts})
		b.must(err)
	}
}

func TestS3RefusesACheckpointThatAnotherSaveIsReplacing(t *testing.T) {
	const folder = "s3://models/run 7/hub-sharded"
	plan := smallest()
	plan.Settings = "cluster: e2e\npartitions: 6\ngroups: 3\ntables: [{name: users, format: fp32, dimension: 8}]\n"
	b := start(t, plan).startBucket()
	b.upload("hub-sharded")
	finishSecond := b.beginUpload("model-00002-of-00003.safetensors")
	b.beginUpload("model-00001-of-00003.safetensors")()
	b.uploadSome("hub-sharded", "*.json") // so that it is the newest file, however the store dates an upload
	b.expect(`error.*an upload of .*00002-of-00003.safetensors has not finished`, "import", folder, "--table", "users")
	finishSecond()
	b.uploadSome("hub-sharded", "*.json")
	b.expect(`users +0 +0 +10 `, "import", folder, "--table", "users")
}
