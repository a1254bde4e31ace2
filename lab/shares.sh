#!/bin/bash
# shares.sh PROGRAM PROFILE ROWS divides a CPU profile of freshet-lab among the lab's own work, Freshet's clients and
# Go's runtime, in µs for each row. ROWS is the run's rows_per_second. lab/README.md says how to take the profile.
set -euo pipefail
go tool pprof -traces -unit=us "$1" "$2" 2>/dev/null | awk -v rows="$3" '
function part(stack) {
	if (stack ~ /gcBgMarkWorker|bgsweep|bgscavenge|gcAssistAlloc/) return "runtime: collector"
	if (stack ~ /lab\/stage\.\(\*stage\)\.monitor|lab\/cluster\.|\.Watch|net\/http\./) return "lab: status, metrics and links"
	if (stack ~ /client\.\(\*(Reader|lookup|Host)\)|client\.hostCall|network\/direct/) return "client: lookups"
	if (stack ~ /client\.\(\*(Publisher|Receipt|lane|part)\)|network\/leader/) return "client: publishes"
	if (stack ~ /google\.golang\.org\/grpc|crypto\/tls/) return "client: gRPC and TLS"
	if (stack ~ /lab\/workload\.(\(\*task\)|\(\*Model\)\.Train|\(\*Crowd\)|Step)/) return "lab: training"
	if (stack ~ /lab\/traffic\.\(\*outbox\)|trainInCrowd|trainAlone|\(\*Traffic\)\.train/) return "lab: batches and their record"
	if (stack ~ /freshet\/lab\//) return "lab: lookups, probes and scans"
	return "runtime: scheduler and the rest"
}
function count() { if (stack != "") { sum[part(stack)] += time; all += time }; stack = "" }
/^Duration:/ { seconds = $2 + 0 }
/^-+\+-+$/ { count(); first = 1; began = 1; next }
began { if (first) time = $1 + 0; first = 0; stack = stack $0 }
END {
	count()
	for (name in sum) printf "%-34s %6.2f\n", name, sum[name] / seconds / rows | "sort"
	close("sort")
	printf "%-34s %6.2f\n", "all", all / seconds / rows
}'
