#!/bin/bash
# Plays a small copy of three-million.yaml on one Linux machine, with a network namespace in place of each machine.
# It tries the steps of docs/separate-machines.md before any machine is rented, and misses the scenario's rate by design.
# It takes three minutes and four cores. Run it as root, with freshet, freshet-lab and ip on the PATH.
#
#   rehearse.sh EMPTY-FOLDER
set -eu
if (($$ != 1)); then
	# All that it starts and creates then ends with it.
	exec unshare --net --mount-proc --pid --kill-child "$0" "$@"
fi
here=$(dirname "$(realpath "$0")")
mkdir -p "$1" && cd "$1"
scenario=$PWD/small.yaml
sed -e 's/^size:.*/size: 32MB/; s/^origins:.*/origins: 4/; s/: 96$/: 8/; s/^shards:.*/shards: 1\nregions: 2/' \
	-e 's/^warm_up:.*/warm_up: 10s real/; s/^measure:.*/measure: 60s real/; s/at: 60s/at: 30s/; s/100000/10000/' \
	"$here/three-million.yaml" >"$scenario"
freshet-lab certs "$scenario" --freshet "$(command -v freshet)" --certs certs
mapfile -t names < <(freshet-lab nodes "$scenario" | cut -d ' ' -f 1)
names+=(trainers)
export TRAINERS=4

mount -t tmpfs tmpfs /run # for the namespaces' names
ip link add switch up type bridge
declare -A number process
for i in "${!names[@]}"; do
	name=${names[i]} address=10.9.0.$((i + 1))
	number[$name]=$i
	ip netns add "$name"
	ip link add "port$i" up master switch type veth peer name eth0 netns "$name"
	ip -n "$name" address add "$address/24" dev eth0
	ip -n "$name" link set eth0 up
	ip -n "$name" link set lo up
	echo "$address" >>addresses
	mkdir "$name" && ln -s ../certs ../start "$name"
done

play() {
	(cd "$1" && exec ip netns exec "$1" "$here/play.sh" "${number[$1]}" ../addresses "$scenario" 2>>log) &
	process[$1]=$!
}
at() { sleep $((start + $1 - EPOCHSECONDS)); }

for name in "${names[@]}"; do play "$name"; done
until (($(grep -ls 'INFO loaded' trainers/records/*.log | wc -l) == TRAINERS)); do
	kill -0 "${process[trainers]}"
	sleep 1
done
start=$((EPOCHSECONDS + 15))
date -Iseconds -d "@$start" >start
at 40 && kill -KILL "${process[origin-1]}" "${process[asia-relay-0-1]}"
at 60 && play origin-1 && play asia-relay-0-1
wait "${process[trainers]}"
sleep 2 # for the last page of each node's record
freshet-lab merge "$scenario" . >report.json
