package reach

import (
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// List reads addresses as people type them. Each text may have several, with commas, semicolons or white space
// between them, and in quotes or in a list's brackets. An address that is repeated counts once.
// The Python client has the same rules, and both are tested on api/testdata/address_lists.json.
func List(texts ...string) (addresses []string, err error) {
	for _, text := range texts {
		text = strings.TrimSpace(text)
		if strings.HasPrefix(text, "[") && strings.HasSuffix(text, "]") && !isIP(text[1:len(text)-1]) {
			text = text[1 : len(text)-1]
		}
		if strings.Contains(text, "{{") { // before its spaces split it
			return nil, Check(text)
		}
		for _, address := range strings.FieldsFunc(text, isSeparator) {
			if err := Check(WithHost(address)); err != nil {
				return nil, err
			}
			if !slices.Contains(addresses, address) {
				addresses = append(addresses, address)
			}
		}
	}
	if len(addresses) == 0 {
		return nil, errors.New("there is no address: give at least one, as HOST:PORT")
	}
	return addresses, nil
}

func isSeparator(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`,;"'`, r) }

func isIP(text string) bool {
	_, err := netip.ParseAddr(text)
	return err == nil
}

// WithHost spells out an address such as ":7400".
func WithHost(address string) string {
	if strings.HasPrefix(address, ":") {
		return "localhost" + address
	}
	return address
}

var hostNamePattern = regexp.MustCompile(`^([A-Za-z0-9_-]+\.)*[A-Za-z0-9_-]*[A-Za-z][A-Za-z0-9_-]*\.?$`)

// Check returns an error that names the cause, unless text is a HOST:PORT that could be dialled.
func Check(text string) error {
	host, port, err := net.SplitHostPort(text)
	number, _ := strconv.ParseUint(port, 10, 32)
	switch {
	case strings.Contains(text, "$") || strings.Contains(text, "{{"):
		return fmt.Errorf("%q has a variable that nothing has expanded: put its value in its place", text)
	case strings.ContainsFunc(text, unicode.IsSpace):
		return fmt.Errorf("%q has a space in it: remove that", text)
	case err != nil || host == "" || number == 0 || number > math.MaxUint16:
		return fmt.Errorf("%q is not an address: write HOST:PORT, such as 10.0.0.1:7400", text)
	case !isIP(host) && !hostNamePattern.MatchString(host):
		return fmt.Errorf("%q is neither an IP address nor a host's name: check its spelling", host)
	}
	return nil
}
