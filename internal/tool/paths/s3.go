package paths

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

const (
	requestTimeout = 10 * time.Minute
	// The library repeats a request until its headers have come. A range whose body then breaks is fetched so many times.
	fetchAttempts = 5
	// An object that is read in order is fetched in ranges that double from leastRange to mostRange.
	leastRange, mostRange = 64 << 10, 16 << 20
)

// s3Client takes its credentials, region and endpoint from where the AWS command line does.
var s3Client = sync.OnceValues(func() (*s3.Client, error) {
	settings, err := config.LoadDefaultConfig(context.Background(), config.WithDefaultRegion("us-east-1"))
	if err != nil {
		return nil, err
	}
	return s3.NewFromConfig(settings, func(options *s3.Options) {
		options.UsePathStyle = options.BaseEndpoint != nil // other stores seldom have a host name for each bucket
		options.DisableLogOutputChecksumValidationSkipped = true
	}), nil
})

// requests is the context of every request. Neither a disk.FS nor an io.ReaderAt could pass one on.
var requests, endRequests = context.WithCancel(context.Background())

// Interrupt makes every request to a store fail, now and later. It is for a process that has been told to stop.
func Interrupt() { endRequests() }

// otherRegions has an *s3.Client for each bucket that has turned out to be in another region than the configured one.
var otherRegions sync.Map

// location is an object, or a prefix that stands for a folder.
type location struct{ bucket, key string }

func locate(name string) location {
	bucket, key, _ := strings.Cut(strings.TrimPrefix(Clean(name), s3Scheme), "/")
	return location{bucket, key}
}

func (l location) call(request func(context.Context, *s3.Client) error) error {
	ctx, cancel := context.WithTimeout(requests, requestTimeout)
	defer cancel()
	err := l.callInRegion(ctx, request)
	if _, missing := errors.AsType[*types.NotFound](err); missing {
		return fmt.Errorf("s3://%s/%s: %w", l.bucket, l.key, fs.ErrNotExist)
	}
	if err != nil {
		return fmt.Errorf("s3://%s/%s: %w: check the address, the credentials, AWS_REGION and AWS_ENDPOINT_URL, and run the command again", l.bucket, l.key, err)
	}
	return nil
}

// callInRegion follows a refusal that names the bucket's region, as the AWS command line does.
func (l location) callInRegion(ctx context.Context, request func(context.Context, *s3.Client) error) error {
	if client, found := otherRegions.Load(l.bucket); found {
		return request(ctx, client.(*s3.Client))
	}
	client, err := s3Client()
	if err != nil {
		return err
	}
	err = request(ctx, client)
	refusal, refused := errors.AsType[*awshttp.ResponseError](err)
	if !refused || refusal.Response == nil {
		return err
	}
	region := refusal.Response.Header.Get("X-Amz-Bucket-Region")
	if region == "" || region == client.Options().Region {
		return err
	}
	client = s3.New(client.Options(), func(options *s3.Options) { options.Region = region })
	otherRegions.Store(l.bucket, client)
	return request(ctx, client)
}

func (l location) list() (names []string, _ error) {
	prefix := strings.TrimPrefix(l.key+"/", "/")
	err := l.call(func(ctx context.Context, client *s3.Client) error {
		pages := s3.NewListObjectsV2Paginator(client, &s3.ListObjectsV2Input{Bucket: &l.bucket, Prefix: &prefix, Delimiter: new("/")})
		for pages.HasMorePages() {
			page, err := pages.NextPage(ctx)
			if err != nil {
				return err
			}
			for _, listed := range page.Contents {
				if name := strings.TrimPrefix(aws.ToString(listed.Key), prefix); name != "" {
					names = append(names, name)
				}
			}
		}
		return nil
	})
	slices.Sort(names)
	return names, err
}

func (l location) openUploads() (names []string, _ error) {
	prefix := strings.TrimPrefix(l.key+"/", "/")
	err := l.call(func(ctx context.Context, client *s3.Client) error {
		pages := s3.NewListMultipartUploadsPaginator(client, &s3.ListMultipartUploadsInput{Bucket: &l.bucket, Prefix: &prefix})
		for pages.HasMorePages() {
			page, err := pages.NextPage(ctx)
			if err != nil {
				return err
			}
			for _, upload := range page.Uploads {
				names = append(names, Join(s3Scheme+l.bucket, aws.ToString(upload.Key)))
			}
		}
		return nil
	})
	return names, err
}

func (l location) put(contents []byte) error {
	return l.call(func(ctx context.Context, client *s3.Client) error {
		_, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: &l.bucket, Key: &l.key, Body: bytes.NewReader(contents)})
		return err
	})
}

func (l location) open() (opened *object, _ error) {
	err := l.call(func(ctx context.Context, client *s3.Client) error {
		head, err := client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &l.bucket, Key: &l.key})
		if err == nil {
			opened = &object{location: l, size: aws.ToInt64(head.ContentLength), eTag: aws.ToString(head.ETag), modified: aws.ToTime(head.LastModified)}
		}
		return err
	})
	return opened, err
}

// object is one version of an object: a read fails once it has been replaced.
type object struct {
	location
	size     int64
	eTag     string
	modified time.Time

	mu sync.Mutex
	// fetched is the last range, which begins at start.
	fetched []byte
	start   int64
}

func (o *object) ReadAt(into []byte, offset int64) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(into) == 0 {
		return 0, nil
	}
	end := min(offset+int64(len(into)), o.size)
	if offset < 0 || offset >= end {
		return 0, io.EOF
	}
	if offset < o.start || end > o.start+int64(len(o.fetched)) {
		ahead := min(max(2*int64(len(o.fetched)), leastRange), mostRange)
		if err := o.fetch(offset, min(max(end, offset+ahead), o.size)); err != nil {
			return 0, err
		}
	}
	return bytes.NewReader(o.fetched).ReadAt(into, offset-o.start)
}

func (o *object) fetch(start, end int64) error {
	return o.call(func(ctx context.Context, client *s3.Client) error {
		span := fmt.Sprintf("bytes=%d-%d", start, end-1)
		fetched := make([]byte, end-start)
		var broken error
		for range fetchAttempts {
			response, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: &o.bucket, Key: &o.key, Range: &span, IfMatch: &o.eTag})
			if err != nil {
				return err
			}
			_, broken = io.ReadFull(response.Body, fetched)
			_ = response.Body.Close() // all that is needed has been read, or is fetched again
			if broken == nil {
				o.start, o.fetched = start, fetched
				return nil
			}
		}
		return fmt.Errorf("its download broke %d times: %v", fetchAttempts, broken)
	})
}

// Close frees the last range, since a File is kept to compare later openings with.
func (o *object) Close() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.fetched = nil
	return nil
}
