#!/bin/bash
# Plays a small copy of one of the scenarios beside it, on one Linux machine, with a network namespace in place of each machine.
# It tries the steps of docs/separate-machines.md before any machine is rented, and misses the scenario's rate by design.
# It takes three minutes and four cores. Run it as root, with freshet, freshet-lab, ip and nft on the PATH.
#
#   rehearse.sh EMPTY-FOLDER [three-million | three-million-cut | ten-million | twenty-three-million] [EDIT]
#
# EDIT is a sed script for the small copy, such as 's/^origins:.*/origins: 32/'.
set -eu
if (($$ != 1)); then
	# All that it starts and creates then ends with it.
	exec unshare --net --mount-proc --pid --kill-child "$0" "$@"
fi
here=$(dirname "$(realpath "$0")")
mkdir -p "$1" && cd "$1"
scenario=$PWD/small.yaml
original=${2:-three-million}
sed -E -e 's/^size:.*/size: 32MB/; s/^origins:.*/origins: 4/; s/^(groups|partitions):.*/\1: 8/; /^regions:/d; s/^shards:.*/shards: 1\nregions: 2/' \
	-e 's/^wide_shard:.*/wide_shard: 2/; s/oceania/asia/g; s/100000/10000/; s/^bound:.*/bound: 20s real/; s/^warm_up:.*/warm_up: 10s real/' \
	-e 's/^measure: 150s/measure: 60s/; s/^measure: 300s/measure: 110s/; s/at: 60s/at: 30s/; s/for: 120s/for: 40s/' \
	-e 's/^trainers:.*/trainers: 32/; s/^real_write_rate:.*/real_write_rate: 20_000/' \
	"$here/$original.yaml" | sed -E "${3-}" >"$scenario"
freshet-lab certs "$scenario" --freshet "$(command -v freshet)" --certs certs
mapfile -t names < <(freshet-lab nodes "$scenario" | cut -d ' ' -f 1)
names+=(trainers-1 trainers-2)
export TRAINERS=2

mount -t tmpfs tmpfs /run # for the namespaces' names
ip link add switch up type bridge
declare -A number process
# The kernel learns only about a thousand neighbours in all namespaces together, so each is told of the others.
card() { printf '02:00:00:00:00:%02x' $(($1 + 1)); }
for i in "${!names[@]}"; do echo "neighbour add 10.9.0.$((i + 1)) lladdr $(card "$i") dev eth0"; done >neighbours
for i in "${!names[@]}"; do
	name=${names[i]} address=10.9.0.$((i + 1))
	number[$name]=$i
	ip netns add "$name"
	ip link add "port$i" up master switch type veth peer name eth0 address "$(card "$i")" netns "$name"
	ip -n "$name" address add "$address/24" dev eth0
	ip -n "$name" link set eth0 up
	ip -n "$name" link set lo up
	ip -n "$name" -batch neighbours
	echo "$address" >>addresses
	mkdir "$name" && ln -s ../certs ../start "$name"
done

play() {
	(cd "$1" && exec ip netns exec "$1" "$here/play.sh" "${number[$1]}" ../addresses "$scenario" 2>>log) &
	process[$1]=$!
}
at() { sleep $((start + $1 - EPOCHSECONDS)); }

for name in "${names[@]}"; do play "$name"; done
until (($(grep -ls 'INFO loaded' trainers-*/records/*.log | wc -l) == TRAINERS)); do
	kill -0 "${process[trainers-1]}" && kill -0 "${process[trainers-2]}" || exit
	sleep 1
done
start=$((EPOCHSECONDS + 15))
date -Iseconds -d "@$start" >start
if [[ $original == *-cut ]]; then
	# The switch drops the packets, so their senders have counted them.
	ports() { for name in "${names[@]}"; do if [[ $name == $1-* ]]; then printf 'port%d,' "${number[$name]}"; fi; done; }
	at 40 && nft "add table bridge cut; add chain bridge cut links { type filter hook forward priority 0; }
		add rule bridge cut links iifname { $(ports origin) } oifname { $(ports asia) } drop
		add rule bridge cut links iifname { $(ports asia) } oifname { $(ports origin) } drop"
	at 80 && nft delete table bridge cut
else
	at 40 && kill -KILL "${process[origin-1]}" "${process[asia-relay-0-1]}"
	at 60 && play origin-1 && play asia-relay-0-1
fi
wait "${process[trainers-1]}" "${process[trainers-2]}"
sleep 2 # for the last page of each node's record
freshet-lab merge "$scenario" . >report.json
