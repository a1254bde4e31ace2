package e2e

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// request makes a GET with the credentials in a folder, or in the clear if that is "".
func request(folder, address, path string) (code int, body string, err error) {
	credentials, err := trust.Load(folder)
	if err != nil {
		return 0, "", err
	}
	scheme, client := "http://", http.DefaultClient
	if credentials != nil {
		config := credentials.Config()
		config.ServerName = trust.AnyNode
		scheme, client = "https://", &http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true, ForceAttemptHTTP2: true}}
	}
	response, err := client.Get(scheme + address + path)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return response.StatusCode, string(text), err
}

// get fails the test unless the node answers, with whatever code.
func (c cluster) get(folder, address, path string) (code int, body string) {
	c.t.Helper()
	code, body, err := request(folder, address, path)
	c.must(err)
	return code, body
}

// fetch asks as a monitor, and returns an error unless the node answers OK.
func (c cluster) fetch(process *local.Process, path string) (string, error) {
	code, body, err := request(c.Credentials(trust.Monitor), process.Address, path)
	if err == nil && code != http.StatusOK {
		err = fmt.Errorf("%s of %s: %s", path, process.Name, body)
	}
	return body, err
}

func (c cluster) awaitReadyz(process *local.Process) {
	c.t.Helper()
	c.await(func() error {
		_, err := c.fetch(process, "/readyz")
		return err
	})
}

// metric returns the value of a series, which must exist.
func (c cluster) metric(process *local.Process, series string) float64 {
	c.t.Helper()
	text, err := c.fetch(process, "/metrics")
	c.must(err)
	_, text, _ = strings.Cut(text, "\n"+series+" ")
	text, _, _ = strings.Cut(text, "\n")
	value, err := strconv.ParseFloat(text, 64)
	c.must(err)
	return value
}

// crossed returns the bytes that the origin has sent to the region.
func (c cluster) crossed() (bytes float64) {
	for _, origin := range c.Origins {
		bytes += c.metric(origin, `freshet_link_sent_bytes_total{to="europe"}`)
	}
	return bytes
}
