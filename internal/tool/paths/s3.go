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
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

const (
	requestTimeout = 10 * time.Minute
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

// location is an object, or a prefix that stands for a folder.
type location struct{ bucket, key string }

func locate(name string) location {
	bucket, key, _ := strings.Cut(strings.TrimPrefix(Clean(name), s3Scheme), "/")
	return location{bucket, key}
}

func (l location) call(request func(context.Context, *s3.Client) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	client, err := s3Client()
	if err == nil {
		err = request(ctx, client)
	}
	if _, missing := errors.AsType[*types.NotFound](err); missing {
		return fmt.Errorf("s3://%s/%s: %w", l.bucket, l.key, fs.ErrNotExist)
	}
	if err != nil {
		return fmt.Errorf("s3://%s/%s: %w: check the address, the credentials, AWS_REGION and AWS_ENDPOINT_URL, and run the command again", l.bucket, l.key, err)
	}
	return nil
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
			opened = &object{location: l, size: aws.ToInt64(head.ContentLength), eTag: aws.ToString(head.ETag)}
		}
		return err
	})
	return opened, err
}

// object is one version of an object: a read fails once it has been replaced.
type object struct {
	location
	size int64
	eTag string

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
		response, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: &o.bucket, Key: &o.key, Range: &span, IfMatch: &o.eTag})
		if err != nil {
			return err
		}
		defer response.Body.Close()
		fetched := make([]byte, end-start)
		if _, err := io.ReadFull(response.Body, fetched); err != nil {
			return err
		}
		o.start, o.fetched = start, fetched
		return nil
	})
}

func (*object) Close() error { return nil }
