#!/bin/bash
# Plays fleet, fleet-few or fleet-restart on ten Linux machines: see docs/results.md.
# Run it as root on all of them, with the same arguments but for the first.
#
#   fleet.sh MACHINE SCENARIO START FOLDER ADDRESS...
#
# The addresses are those of machines 0 to 8. Machine 0 has the origin, 1 to 4 each a region's
# relays, 5 to 8 each a region's plain hosts, and 9 the traffic. START is a Unix time, at least
# two minutes ahead: the model must be loaded by then. Records go to FOLDER/records, for
# freshet-lab merge. freshet and freshet-lab must be on the PATH.
# For TLS, set CERTS to the full path of a copy of what 'freshet-lab certs' made.
set -eu
machine=$1 scenario=$2 start=$3 folder=$4
addresses=("${@:5}") regions=(europe asia america oceania)
case $scenario in
fleet) shards=24 plain=19 length=180 ;;
fleet-few) shards=4 plain=0 length=180 ;;
fleet-restart) shards=24 plain=19 length=240 ;;
esac
mkdir -p "$folder" && cd "$folder"

for i in 1 2 3; do echo "origin-$i ${addresses[0]}:$((7400 + i))"; done >roster
for r in 0 1 2 3; do
	for ((i = 0; i < shards * 2; i++)); do
		echo "${regions[r]}-relay-$((i / 2))-$((i % 2 + 1)) ${addresses[1 + r]}:$((7400 + i))"
	done
	for ((i = 0; i < shards * plain; i++)); do
		echo "${regions[r]}-host-$((i / plain))-$((i % plain + 1)) ${addresses[5 + r]}:$((7400 + i))"
	done
done >>roster

plan=("$scenario" --roster roster --start-file start --out records)
if [[ ${CERTS-} ]]; then plan+=(--certs "$CERTS"); else plan+=(--no-tls); fi
names=('origin-*' "${regions[@]/%/-relay-*}" "${regions[@]/%/-host-*}")
at() { sleep $((start + $1 > EPOCHSECONDS ? start + $1 - EPOCHSECONDS : 0)); }
nodes() { freshet-lab node "${plan[@]}" --name "${names[machine]}" --freshet "$(command -v freshet)" --data data & }

if ((machine == 9)); then
	date -Iseconds -d "@$start" >start
	exec freshet-lab drive "${plan[@]}"
fi
if ((machine >= 5 && plain == 0)); then exit; fi
nodes
at -15 && date -Iseconds -d "@$start" >start
if [[ $scenario == fleet-restart && $machine == 5 ]]; then
	# The hosts die with the command that runs them.
	at 120 && kill -KILL $! && sleep 1 && rm -r data && nodes
fi
at $((length + 60)) && kill $! && wait $!
