package snapshot

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"strings"
	"sync"
	"testing"
	"time"
)

// startStore serves each folder of testdata/checkpoints as S3 would if its shards had been uploaded in parts. S3 dates such an
// object from the start of its upload, so every shard seems older than the index. The bucket's name says which uploads are open.
// A process has one S3 client, and so one store.
var startStore = sync.OnceValue(func() *httptest.Server {
	indexWritten := time.Now()
	return httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		bucket, key, _ := strings.Cut(r.URL.Path[1:], "/")
		prefix := r.URL.Query().Get("prefix")
		switch {
		case r.URL.Query().Has("uploads") && bucket == "forbidden":
			w.WriteHeader(http.StatusForbidden)
		case r.URL.Query().Has("uploads"):
			open := map[string][]string{"overlapped": {shardFile(2, 3), "__1_0.distcp"}, "finished": {"optimizer.pt"}}[bucket]
			fmt.Fprint(w, "<ListMultipartUploadsResult>")
			for _, name := range open {
				fmt.Fprintf(w, "<Upload><Key>%s%s</Key></Upload>", prefix, name)
			}
			fmt.Fprint(w, "</ListMultipartUploadsResult>")
		case key == "":
			entries, _ := os.ReadDir("testdata/checkpoints/" + prefix)
			fmt.Fprint(w, "<ListBucketResult>")
			for _, entry := range entries {
				fmt.Fprintf(w, "<Contents><Key>%s%s</Key></Contents>", prefix, entry.Name())
			}
			fmt.Fprint(w, "</ListBucketResult>")
		default:
			contents, err := os.ReadFile("testdata/checkpoints/" + key)
			if err != nil {
				w.WriteHeader(http.StatusNotFound)
				return
			}
			eTag, dated := `"1"`, indexWritten
			if kind := path.Ext(key); kind == ".safetensors" || kind == ".distcp" {
				eTag, dated = `"1-2"`, indexWritten.Add(-time.Minute)
			}
			w.Header().Set("ETag", eTag)
			http.ServeContent(w, r, "", dated, strings.NewReader(string(contents)))
		}
	}))
})

func TestASaveThatOverlapsAnotherInS3IsRefused(t *testing.T) {
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL": startStore().URL, "AWS_ENDPOINT_URL_S3": startStore().URL, "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS": "false",
		"AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_REGION": "us-east-1", "AWS_PROFILE": "",
		"AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
	for _, folder := range []string{"hub-sharded", "dcp-distcp"} {
		for bucket, want := range map[string]string{"finished": "", "overlapped": "has not finished", "forbidden": "s3:ListBucketMultipartUploads"} {
			job := Import{Paths: []string{"s3://" + bucket + "/" + folder}}
			if rows, err := checkedRows(t, job, checkpointTables); (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("%s gives %d rows and error %v, want %q", job.Paths, len(rows), err, want)
			}
			job.IgnoreTimes = true
			if rows, err := checkedRows(t, job, checkpointTables); err != nil || rows["users 0"] == nil {
				t.Errorf("with --ignore-times, %s gives %d rows: %v", job.Paths, len(rows), err)
			}
		}
	}
}
