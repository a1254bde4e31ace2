package config

import (
	"fmt"
	"math"
	"net"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/xhit/go-str2duration/v2"

	"github.com/larkfeed/freshet/internal/network/reach"
)

// shortUnits turns "10 minutes" into "10m". A capital M stays, since it often means months.
var shortUnits = strings.NewReplacer(" ", "",
	"seconds", "s", "second", "s", "secs", "s", "sec", "s", "S", "s", "minutes", "m", "minute", "m", "mins", "m", "min", "m",
	"hours", "h", "hour", "h", "hrs", "h", "hr", "h", "H", "h", "days", "d", "day", "d", "D", "d", "weeks", "w", "week", "w")

// splitNumber matches "1 30m", which would pass for 130 minutes without its space.
var splitNumber = regexp.MustCompile(`[\d.] +[\d.]`)

// ParseDuration reads a length of time as people write it: "90s", "10min", "1h30m", "1.5 hours" or "30d".
func ParseDuration(text string) (time.Duration, error) {
	duration, err := str2duration.ParseDuration(shortUnits.Replace(text))
	if err != nil || splitNumber.MatchString(text) {
		return 0, fmt.Errorf("%q is not a duration: write a number and a unit, like 90s, 15m, 6h or 30d", text)
	}
	return duration, nil
}

func parseDuration(text string) (time.Duration, error) {
	duration, err := ParseDuration(text)
	if err != nil || duration < time.Second {
		return 0, fmt.Errorf("%q is not a duration of a second or more: write it like 90s, 15m or 6h", text)
	}
	return duration, nil
}

func parseBound(text string) (time.Duration, error) {
	if strings.EqualFold(text, "off") {
		return 0, nil
	}
	return parseDuration(text)
}

// ParseSize reads a positive number of bytes with a unit, in a file or a flag.
func ParseSize(text string) (int64, error) {
	if strings.Contains(text, ",") { // the library would drop it, and take 1,5GB for 15 GB
		return 0, fmt.Errorf("%q has a comma, which could mean two things: write it like 1.5GB or 1500MB", text)
	}
	size, err := humanize.ParseBytes(text)
	if err != nil || size == 0 || size > math.MaxInt64 {
		return 0, fmt.Errorf("%q is not a size: write it like 512MiB or 16GB", text)
	}
	return int64(size), nil
}

func between(least, most int) func(string) (int, error) {
	return func(text string) (int, error) {
		count, err := strconv.Atoi(text)
		if err != nil || count < least || count > most {
			return 0, fmt.Errorf("%q is out of range: use a whole number from %d to %d", text, least, most)
		}
		return count, nil
	}
}

func parseShare(text string) (float64, error) {
	share, err := strconv.ParseFloat(text, 64)
	if err != nil || !(share > 0 && share <= 1) {
		return 0, fmt.Errorf("%q is not a share: write a number above 0 and at most 1, such as 0.05", text)
	}
	return share, nil
}

func parseWeight(text string) (float64, error) {
	weight, err := strconv.ParseFloat(text, 64)
	if err != nil || !(weight >= 1e-6 && weight <= 1e6) {
		return 0, fmt.Errorf("%q is out of range: use a number from 0.000001 to 1000000, where 1 is usual", text)
	}
	return weight, nil
}

// either returns a parser that gives true for one word and false for the other.
func either(yes, no string) func(string) (bool, error) {
	return func(text string) (bool, error) {
		isYes := strings.EqualFold(text, yes)
		if !isYes && !strings.EqualFold(text, no) {
			return false, fmt.Errorf("%q is not a choice: use %s or %s", text, yes, no)
		}
		return isYes, nil
	}
}

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)

func parseName(text string) (string, error) {
	if !namePattern.MatchString(text) {
		return "", fmt.Errorf("%q is not a name: use up to 128 letters, digits, dots, dashes and underscores", text)
	}
	return text, nil
}

func parseAddress(text string) (string, error) {
	if err := reach.Check(text); err != nil {
		return "", err
	}
	host, _, _ := net.SplitHostPort(text)
	if net.ParseIP(host).IsUnspecified() {
		return "", fmt.Errorf("other nodes cannot dial %q: give the node's own address here, and pass this one to --listen", text)
	}
	return text, nil
}

// oneOf joins words as "a, b or c".
func oneOf(words []string) string {
	if len(words) < 2 {
		return strings.Join(words, "")
	}
	return strings.Join(words[:len(words)-1], ", ") + " or " + words[len(words)-1]
}
