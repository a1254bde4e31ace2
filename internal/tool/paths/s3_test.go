package paths

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const contents = "the rows of a model"

// serve puts a store on loopback in place of the configured one. Each of its objects has contents, unless fault answers.
func serve(t *testing.T, fault func(http.ResponseWriter, *http.Request) (answered bool)) {
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"1"`)
		if !fault(w, r) {
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader(contents))
		}
	}))
	client := s3.New(s3.Options{
		BaseEndpoint: &server.URL, UsePathStyle: true, Region: "us-east-1", Credentials: credentials.NewStaticCredentialsProvider("key", "secret", ""),
	})
	configured := s3Client
	s3Client = func() (*s3.Client, error) { return client, nil }
	t.Cleanup(func() {
		server.Close()
		s3Client = configured
		otherRegions.Clear()
		requests, endRequests = context.WithCancel(context.Background())
	})
}

func mustRead(t *testing.T) {
	t.Helper()
	if got, err := ReadFile("s3://models/a"); err != nil || string(got) != contents {
		t.Errorf("got %q: %v", got, err)
	}
}

func TestADownloadThatBreaksIsTriedAgain(t *testing.T) {
	var gets atomic.Int32
	serve(t, func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodGet || gets.Add(1) > 2 {
			return false
		}
		w.Header().Set("Content-Length", "19")
		_, _ = w.Write([]byte(contents[:5]))
		return true
	})
	mustRead(t)
}

func TestABucketIsFoundInItsOwnRegion(t *testing.T) {
	serve(t, func(w http.ResponseWriter, r *http.Request) bool {
		if strings.Contains(r.Header.Get("Authorization"), "/eu-west-1/") {
			return false
		}
		w.Header().Set("X-Amz-Bucket-Region", "eu-west-1")
		w.WriteHeader(http.StatusMovedPermanently)
		return true
	})
	mustRead(t)
}

func TestAnInterruptEndsAStalledRequest(t *testing.T) {
	serve(t, func(_ http.ResponseWriter, r *http.Request) bool {
		Interrupt()
		<-r.Context().Done()
		return true
	})
	if _, err := ReadFile("s3://models/a"); err == nil || !strings.Contains(err.Error(), "canceled") {
		t.Error(err)
	}
}

func TestAClosedObjectKeepsNoBytes(t *testing.T) {
	serve(t, func(http.ResponseWriter, *http.Request) bool { return false })
	file, err := Open("s3://models/a")
	if err != nil {
		t.Fatal(err)
	}
	if _, err := file.ReadAt(make([]byte, 4), 0); err != nil || file.Close() != nil || file.reader.(*object).fetched != nil {
		t.Errorf("it keeps %q: %v", file.reader.(*object).fetched, err)
	}
}
