package config

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"github.com/larkfeed/freshet/internal/publishing/expiry"
	"github.com/larkfeed/freshet/internal/publishing/guard"
)

// defaultExpiryShare is four times what expires at once from a table in which no id is ever trained twice.
const defaultExpiryShare = 0.25

// Limits are the settings by which the origin refuses and expires a table's rows. They may change while a node runs.
type Limits struct {
	// Guards keep a trainer that has diverged from reaching any host. They are off by default because only the model's owner
	// knows its usual norms and steps, and a limit that is too low stops training. Set them once those are known. See journal/guards.md.
	Guards guard.Limits
	// Expiry frees the memory of ids that are no longer trained. It is off by default because it deletes rows that
	// rankers may still ask for. Set a ttl where ids come and go. See journal/expiry.md.
	Expiry expiry.Policy
}

// ReleaseSettings are those in which one release's table may differ from the file's.
type ReleaseSettings struct {
	Limits  Limits
	Retired bool
}

// parseReleases reads the entries under a table's `releases`. What one leaves out is as in the table.
func parseReleases(f field, table Table) (byRelease map[string]ReleaseSettings) {
	taken := firstUses{}
	for _, item := range f.list(0, "") {
		release := item.section("name", guard.MaxNorm, guard.MaxMove, "ttl", "max_expiry_share", "retired")
		name := taken.add(release["name"], required(release["name"], "v2", parseName))
		if byRelease == nil {
			byRelease = map[string]ReleaseSettings{}
		}
		byRelease[name] = ReleaseSettings{
			Limits:  overrideLimits(table.Limits, release, table.Dimension == 0),
			Retired: optional(release["retired"], table.Retired, either("true", "false")),
		}
	}
	return byRelease
}

func overrideLimits(limits Limits, fields map[string]field, dense bool) Limits {
	limits.Guards.MaxNorm = optional(fields[guard.MaxNorm], limits.Guards.MaxNorm, parseGuard)
	limits.Guards.MaxMove = optional(fields[guard.MaxMove], limits.Guards.MaxMove, parseGuard)
	limits.Expiry.TTL = optional(fields["ttl"], limits.Expiry.TTL, parseBound)
	limits.Expiry.MaxShare = optional(fields["max_expiry_share"], limits.Expiry.MaxShare, parseShare)
	if dense && limits.Expiry.TTL > 0 {
		fields["ttl"].fail("dense layers do not expire: remove either ttl or dense")
	}
	return limits
}

// ExpiryPolicy returns the policy in force. It is zero for a table that is retired, and for a release's dense table that is named like one with a ttl.
func (t Table) ExpiryPolicy() expiry.Policy {
	given := t.Limits.Expiry
	if given.TTL == 0 || t.Retired || t.Dimension == 0 {
		return expiry.Policy{}
	}
	return expiry.Policy{TTL: given.TTL, MaxShare: cmp.Or(given.MaxShare, defaultExpiryShare)}
}

// parseGuard keeps to limits whose squares fit a float32.
func parseGuard(text string) (float64, error) {
	if strings.EqualFold(text, "off") {
		return 0, nil
	}
	limit, isNumber := parseNumberOrPower(text)
	if inRange := limit >= 1e-15 && limit <= 1e15; !isNumber || !inRange {
		return 0, fmt.Errorf("%q is not a limit: use a number from 1e-15 to 1e15, such as 2.5, or off", text)
	}
	return limit, nil
}

// String returns the limits as the configuration would have them.
func (l Limits) String() string {
	var settings []string
	add := func(name string, value float64) {
		if value > 0 {
			settings = append(settings, name+": "+strconv.FormatFloat(value, 'g', -1, 64))
		}
	}
	add(guard.MaxNorm, l.Guards.MaxNorm)
	add(guard.MaxMove, l.Guards.MaxMove)
	if l.Expiry.TTL > 0 {
		settings = append(settings, "ttl: "+l.Expiry.TTL.String())
	}
	add("max_expiry_share", l.Expiry.MaxShare)
	return strings.Join(settings, ", ")
}
