// Package reachtest replaces the name servers of a test that imports it, so that no query leaves the process.
package reachtest

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

// Slow is longer than any dial or first call waits, and shorter than the resolver's own timeout.
const Slow = 3500 * time.Millisecond

type record struct {
	delay time.Duration
	ips   []string
}

var (
	records sync.Map // by name
	issued  atomic.Int64
)

func init() {
	net.DefaultResolver.PreferGo = true
	net.DefaultResolver.Dial = func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go answer(far)
		return near, nil
	}
}

// Name returns an address with a new name in place of its IPv4 address. Each lookup
// takes the delay, and lists any other IPv4 addresses before the true one.
func Name(address string, delay time.Duration, others ...string) string {
	ip, port, _ := net.SplitHostPort(address)
	name := fmt.Sprintf("node-%d.freshet.test.", issued.Add(1))
	records.Store(name, record{delay, append(others, ip)})
	return net.JoinHostPort(name, port)
}

// answer serves one query, framed as over TCP.
func answer(conn net.Conn) {
	defer conn.Close()
	var length uint16
	if binary.Read(conn, binary.BigEndian, &length) != nil {
		return
	}
	var message dnsmessage.Message
	query := make([]byte, length)
	if _, err := io.ReadFull(conn, query); err != nil || message.Unpack(query) != nil {
		return
	}
	question := message.Questions[0]
	message.Response, message.Authoritative, message.RCode = true, true, dnsmessage.RCodeNameError
	if found, ok := records.Load(question.Name.String()); ok {
		message.RCode = dnsmessage.RCodeSuccess
		time.Sleep(found.(record).delay)
		for _, ip := range found.(record).ips {
			if question.Type == dnsmessage.TypeA {
				header := dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}
				message.Answers = append(message.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: netip.MustParseAddr(ip).As4()}})
			}
		}
	}
	if packed, err := message.Pack(); err == nil {
		_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(packed))), packed...)) // the resolver may have given up
	}
}
