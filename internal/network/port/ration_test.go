package port

import (
	"bufio"
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/network/trust"
)

func serveHost(t *testing.T) (*Port, *trust.Credentials) {
	root, node := t.TempDir(), trust.Identity{Cluster: "test", Role: trust.Host, Site: "eu"}
	must(must(trust.OpenAuthority(root, "test")).Issue(node, 0, time.Hour))
	credentials := must(trust.Load(trust.Folder(root, node)))
	return serveSmall(t, Security{Credentials: credentials}), credentials
}

// sealHandshake returns a message as the first records that a client sends after its handshake.
func sealHandshake(keyLog string, message []byte) (records []byte) {
	secret := must(hex.DecodeString(regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`).FindStringSubmatch(keyLog)[1]))
	expand := func(label string, length byte) []byte {
		info := slices.Concat([]byte{0, length, byte(6 + len(label))}, []byte("tls13 "+label), []byte{0})
		return must(hkdf.Expand(sha256.New, secret, string(info), int(length)))
	}
	sealer := must(cipher.NewGCM(must(aes.NewCipher(expand("key", 16)))))
	for number, piece := range slices.Collect(slices.Chunk(message, 16<<10)) {
		nonce := expand("iv", 12)
		nonce[11] ^= byte(number)
		header := binary.BigEndian.AppendUint16([]byte{23, 3, 3}, uint16(len(piece)+1+sealer.Overhead()))
		records = sealer.Seal(append(records, header...), nonce, append(slices.Clone(piece), handshakeRecord), header)
	}
	return records
}

// TLS would hold such a message until it was whole, and nothing above it would count those bytes.
func TestALargeMessageOfTLSItselfIsNotBufferedAfterTheHandshake(t *testing.T) {
	t.Parallel()
	p, credentials := serveHost(t)
	for _, protocol := range []string{"h2", "http/1.1"} {
		for _, certificates := range [][]tls.Certificate{nil, credentials.Config().Certificates} {
			var keyLog bytes.Buffer
			conn := must(tls.Dial("tcp", p.Address(), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{protocol}, Certificates: certificates, KeyLogWriter: &keyLog}))
			defer conn.Close()
			if conn.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
				t.Skip("this processor has no AES")
			}
			// The start of a certificate that says that it has 256 KiB.
			_ = conn.SetDeadline(time.Now().Add(openingTimeout - time.Second))
			_, _ = conn.NetConn().Write(sealHandshake(keyLog.String(), append([]byte{11, 4, 0, 0}, make([]byte, 48<<10)...)))
			if _, err := io.Copy(io.Discard, conn.NetConn()); errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("%s with %d certificates: the port waits for the rest", protocol, len(certificates))
			}
		}
	}
}

func TestAProbeWithoutACertificateHasRoomForFewHeaders(t *testing.T) {
	p, _ := serveHost(t)
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	for _, scheme := range []string{"http", "https"} {
		for length, want := range map[int]int{3 << 10: http.StatusOK, 5 << 10: http.StatusRequestHeaderFieldsTooLarge} {
			request := must(http.NewRequest(http.MethodGet, scheme+"://"+p.Address()+"/livez", nil))
			request.Header.Set("Cookie", strings.Repeat("a", length))
			response := must(client.Do(request))
			if response.Body.Close(); response.StatusCode != want {
				t.Errorf("%s with %d bytes of headers: %s", scheme, length, response.Status)
			}
		}
	}
}

func TestAProbeWithoutACertificateHasRoomForFewLines(t *testing.T) {
	p, _ := serveHost(t)
	for lines, want := range map[int]bool{probeLines / 2: true, 2 * probeLines: false} {
		conn := must(net.Dial("tcp", p.Address()))
		defer conn.Close()
		answers := bufio.NewReader(conn)
		for range 10 {
			_, _ = io.WriteString(conn, "HEAD /livez HTTP/1.1\r\nHost: a\r\n"+strings.Repeat("a:\n", lines)+"\r\n")
			response, err := http.ReadResponse(answers, &http.Request{Method: http.MethodHead})
			if answered := err == nil && response.StatusCode == http.StatusOK; answered != want {
				t.Fatalf("with %d lines of headers, answered is %t: %v", lines, answered, err)
			}
		}
	}
}
