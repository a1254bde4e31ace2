package config

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

// Rate is a number of bits a second.
type Rate float64

// MinimumBudget leaves room for rows beside the pings and reports on a link.
const MinimumBudget Rate = 100e3

// ratePattern matches a number, a prefix, and the unit's "b" or "B", unless "bit" is spelled out.
var ratePattern = regexp.MustCompile(`(?i)^\s*(\d+\.?\d*|\.\d+)\s*([kmgt]?)(?:(b)(?:ps|/s)|bits?/s)\s*$`)

var ratePrefixes = map[string]float64{"": 1, "k": 1e3, "m": 1e6, "g": 1e9, "t": 1e12}

// ParseRate reads a rate such as "10Gbps", "100mbps" or "66.7 Mbit/s".
//
// The prefix may have either case, since nobody means millibits. The unit's case does
// matter: "MBps" and "MB/s" are often typed for bits, but mean eight times as much.
func ParseRate(text string) (Rate, error) {
	const advice = "write bits a second, such as 10Gbps, 66.7Mbps or 500kbps"
	parts := ratePattern.FindStringSubmatch(text)
	if parts == nil {
		return 0, fmt.Errorf("%q is not a rate: %s", text, advice)
	}
	number, prefix, unit := parts[1], parts[2], parts[3]
	if unit == "B" {
		return 0, fmt.Errorf("%q is not a rate in bits, since a capital B means bytes: %s", text, advice)
	}
	value, err := strconv.ParseFloat(number, 64)
	bits := value * ratePrefixes[strings.ToLower(prefix)]
	if err != nil || bits < 1 || math.IsInf(bits, 0) {
		return 0, fmt.Errorf("%q is out of range: %s", text, advice)
	}
	return Rate(bits), nil
}

func (r Rate) String() string {
	value, prefix := humanize.ComputeSI(math.Round(float64(r)))
	return strconv.FormatFloat(value, 'g', 4, 64) + prefix + "bps"
}

func parseBudget(text string) (Rate, error) {
	budget, err := ParseRate(text)
	if err == nil && budget < MinimumBudget {
		err = fmt.Errorf("%s is too little to keep a link alive: allow at least %s", text, MinimumBudget)
	}
	return budget, err
}

func parseEgress(text string) (Rate, error) {
	if strings.EqualFold(text, "off") {
		return 0, nil
	}
	return parseBudget(text)
}
