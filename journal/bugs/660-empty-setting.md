# An empty `egress:` or `max_norm:` removed that budget or guard

**Fixed.** Found by a model that rendered the file from a template, with one variable unset. `freshet check` passed it, running nodes reloaded it, and a row of norm 2.8 million was served.

- **Cause.** The parser took YAML's null for a key that was left out. [Bug 143](143-empty-flag-means-all.md) had ended the same thing for flags, but spared those with an environment variable. So `--tls "$UNSET"` meant no TLS, and `FRESHET_DATA=` passed as given.
- **Rule.** Whatever is written has a value, and a default is had only by leaving the setting out. Each source has one place that checks it: `field.child` for the file, `BeforeReset` for flags and variables, `required` in the chart's schema, and `_choose` for Python's `tls`.
- **What else the walk found.** `cluster: !env NAME` named the cluster "NAME". `memory: 8192` was 8 KiB. `networks: [$UNSET]` fell back on the nodes' subnets. `--region "$A,$UNSET"` dropped the empty item. In the chart, `hosts.copies:` rendered no hosts, and `monitoring.enabled:` no alerts.
- **Two words were added,** since "none" could only be said by an empty value: `egress: off` and `--tls off`.
- **Left alone.** `feeds: {}`, `models: []` and `releases: []` mean what they say, and programs that write JSON produce them. The chart's `storageClass: ""` is its documented default. A flag that is given twice takes the last value, as is usual.
- **Tests.** `TestNoSettingMayBeEmpty` tries eleven kinds of empty value on every setting, and `TestNoSettingIsMissingFromTheWalk` fails if a new setting is not among them. `TestNoFlagOrVariableMayBeEmpty` walks the command line, and `TestNoValueOfTheChartMayBeLeftEmpty` the chart.
- **Cost.** A section whose lines are all commented out must be commented out too. It looks just like `staleness: $UNSET`.
