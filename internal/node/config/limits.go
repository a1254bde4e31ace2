package config

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/larkfeed/freshet/internal/publishing/guard"
)

// Limits are the settings by which the origin refuses a table's rows. They may change while a node runs.
type Limits struct {
	// Guards keep a trainer that has diverged from reaching any host. They are off by default because only the model's owner
	// knows its usual norms and steps, and a limit that is too low stops training. Set them once those are known. See journal/guards.md.
	Guards guard.Limits
}

// parseLimits reads a table's own limits, and under `releases` those of the releases that differ from it.
func parseLimits(fields map[string]field) (own Limits, byRelease map[string]Limits) {
	own = overrideLimits(Limits{}, fields)
	taken := firstUses{}
	for _, item := range fields["releases"].list(0, "") {
		release := item.section("name", guard.MaxNorm, guard.MaxMove)
		name := taken.add(release["name"], required(release["name"], "v2", parseName))
		if byRelease == nil {
			byRelease = map[string]Limits{}
		}
		byRelease[name] = overrideLimits(own, release)
	}
	return own, byRelease
}

func overrideLimits(limits Limits, fields map[string]field) Limits {
	limits.Guards.MaxNorm = optional(fields[guard.MaxNorm], limits.Guards.MaxNorm, parseGuard)
	limits.Guards.MaxMove = optional(fields[guard.MaxMove], limits.Guards.MaxMove, parseGuard)
	return limits
}

// limitsIn returns the limits of the table's namesake in a release.
func (t Table) limitsIn(release string) Limits {
	if limits, differ := t.ReleaseLimits[release]; differ {
		return limits
	}
	return t.Limits
}

// parseGuard keeps to limits whose squares fit a float32.
func parseGuard(text string) (float64, error) {
	if text == "off" {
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
	return strings.Join(settings, ", ")
}
