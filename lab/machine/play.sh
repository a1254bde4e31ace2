#!/bin/bash
# Plays one machine's part of a scenario in which each node has a machine to itself: see docs/separate-machines.md.
# Run it as root on every machine, with the same arguments but for the first, and again after a loss of power.
#
#   play.sh MACHINE ADDRESSES SCENARIO [FLAG...]
#
# ADDRESSES is a file with the IPv4 address of each machine, one on a line, and MACHINE counts them from 0.
# The first machines get the nodes, in the order of 'freshet-lab nodes'. The others share the slices.
# If the scenario has a crowd of trainers, each of those machines plays one slice, with its part of them. Otherwise a slice is one trainer.
# It runs in a folder that has the run's certs, and is to get its start. freshet and freshet-lab must be on the PATH.
#
#   TRAINERS   how many slices there are, if the scenario has no crowd (64)
#   FOLDER     where a node keeps its data (./data)
#   MTU        the largest packet between sites (1500)
set -eu
machine=$1 addresses=$2 slices=${TRAINERS:-64}
shift 2
mapfile -t names < <(freshet-lab nodes "$@" | cut -d ' ' -f 1)
mapfile -t machines <"$addresses"
nodes=${#names[@]}
drivers=$((${#machines[@]} - nodes))
if ((drivers < 1)); then
	echo "$addresses has ${#machines[@]} machines: give one for each of the $nodes nodes, and some for the trainers" >&2
	exit 2
fi
if grep -qs '^trainers:' "$1"; then slices=$drivers; fi

for ((i = 0; i < nodes; i++)); do echo "${names[i]} ${machines[i]}:7400"; done >roster
plan=("$@" --roster roster --start-file start --out records --certs certs)
if ((machine < nodes)); then
	exec freshet-lab node "${plan[@]}" --name "${names[machine]}" --freshet "$(command -v freshet)" --data "${FOLDER:-data}" --pace-load --mtu "${MTU:-1500}"
fi

mkdir -p records
# Slices share a machine, and idle threads of each would keep waking one another.
if ((slices > drivers)); then export GOMAXPROCS=$(($(nproc) * drivers / slices + 1)); fi
for ((slice = machine - nodes; slice < slices; slice += drivers)); do
	freshet-lab --profiles "127.0.0.1:$((7500 + slice))" drive "${plan[@]}" --slice "$slice/$slices" 2>"records/slice-$slice.log" &
done
wait
