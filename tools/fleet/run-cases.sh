#!/usr/bin/env bash
# Usage: run-cases CASE_FILE START_TIME MACHINE_INDEX MACHINE_COUNT SITE DATA_DIRECTORY OUTPUT_DIRECTORY
# Run on every machine. Machines 0 to 6 are replicas and the others generate load. Each case starts an empty log.
# It expects the programs in bin/, and the output of create-setup.sh in setup/.
# Columns of CASE_FILE: name, setup seconds, load seconds, faulty replicas, fault, seconds before the fault, storm flags.
# A fault is kill, pause, cpu-contention or a list of behaviours. With the prefix flap: it is on for 1 s in every 3 s.
# The fault restart is a kill and a start 2 s later. With restart-one-empty, the last faulty replica also loses its data.
# With RELAY_COUNT set, the last machines run relays, which the hosts of their site discover. They are named
# relay1 and so on, and their faults are kill, pause and the behaviours of `septet-fleet lying-relay`.
set -u
# shellcheck source-path=SCRIPTDIR source=common.sh
. "$(dirname "$0")/common.sh"
require_arguments 7 $#
case_file=$1 start=$2 index=$3 shard_count=$(($4 - 7 - ${RELAY_COUNT:-0})) site=$5 data=$6 output=$7
export PATH=$PWD/bin:$PATH SEPTET_CONFIG=$PWD/setup/septet.toml
ulimit -n 1000000 2>/dev/null

inject_fault() {
	case $1 in
	kill) kill -KILL "$pid" ;;
	restart*)
		kill -KILL "$pid"; wait "$pid" 2>/dev/null
		[[ $1 == restart-one-empty && $faulty == *$replica ]] && rm -rf "$data/replica/data"
		sleep 2
		"${command[@]}" --config "$data/replica/replica.toml" >>"$data/replica.log" 2>&1 &
		pid=$!
		;;
	pause) kill -STOP "$pid" ;;
	cpu-contention) for _ in {1..32}; do timeout $((end - EPOCHSECONDS - 3)) sha256sum /dev/zero & done ;;
	flap:*) while ((EPOCHSECONDS < end - 5)); do inject_fault "${1#flap:}"; sleep 1; kill -CONT "$pid"; : >"$data/behaviour"; sleep 2; done ;;
	*) echo "$1" >"$data/behaviour" ;;
	esac
}

run_replica() {
	local replica=r$((index + 1)) command=(septet replica run)
	rm -rf "$data/replica"; cp -a "setup/$replica" "$data/replica"; : >"$data/behaviour"
	if [[ $faulty == *$replica* && ! ${fault#flap:} =~ ^(kill|pause|restart.*|cpu-contention)$ ]]; then
		command=(septet-fleet liar --behaviour-file "$data/behaviour" --accomplice "$(tr , '\n' <<<"$faulty" | grep -v "$replica")")
	fi
	"${command[@]}" --config "$data/replica/replica.toml" >"$data/replica.log" 2>&1 &
	local pid=$!
	sleep_until $((start + setup_seconds)); head -1 /proc/stat >"$output/$name.cpu"
	sleep_until $((start + setup_seconds + fault_delay))
	[[ $faulty == *$replica* ]] && inject_fault "$fault"
	[[ $name == *profile* ]] && curl -s -m 15 -o "$output/$name.pprof" '127.0.0.1:7702/debug/pprof/profile?seconds=6'
	sleep_until $((end - 2)); head -1 /proc/stat >>"$output/$name.cpu"
	{ curl -s -m 0.5 127.0.0.1:7702/metrics | grep -v '^#'; grep VmHWM /proc/$pid/status; } >"$output/$name.metrics" 2>&1
	kill -KILL $pid 2>/dev/null; wait $pid 2>/dev/null
	tail -200 "$data/replica.log" >"$output/$name.log"
}

wait_for_quorum() { until septet status --require-quorum >/dev/null 2>&1 || ((EPOCHSECONDS > end)); do sleep 0.3; done; }

run_relay() {
	local directory=$data/relay relay=relay$((index - 6 - shard_count)) command=(septet relay)
	: >"$data/behaviour"
	[[ ,$faulty, == *,$relay,* && ! $fault =~ ^(kill|pause)$ ]] && command=(septet-fleet lying-relay --behaviour-file "$data/behaviour")
	rm -rf "$directory"; mkdir "$directory"; wait_for_quorum
	printf '[[group]]\nname = "relay-%s"\nservices = ["_relay"]\nnetworks = ["10.0.0.0/8"]\n' "$index" >"$directory/groups.toml"
	septet apply "$directory/groups.toml"
	septet token create "relay-$index" --uses 1 --out "$directory/token"
	septet host join --config "$directory/septet.toml" --token "$directory/token" --name "relay-$index" --datacenter "$site"
	"${command[@]}" --config "$directory/septet.toml" --listen :7750 &
	local pid=$!
	sleep_until $((start + setup_seconds + fault_delay))
	[[ ,$faulty, == *,$relay,* ]] && inject_fault "$fault"
	sleep_until $((end - 2))
	grep VmHWM /proc/$pid/status
	kill -KILL $pid; wait $pid
} >"$output/$name.log" 2>&1

run_load() {
	wait_for_quorum
	# shellcheck disable=SC2086 # flags is a list of words.
	timeout $((end - EPOCHSECONDS - 1)) septet-fleet storm --json --run-id x --shards $shard_count --shard $((index - 7)) --datacenter "$site" \
		--start-at $((start + setup_seconds)) $flags >"$output/$name.json" 2>"$output/$name.err"
}

while read -r name setup_seconds load_seconds faulty fault fault_delay flags; do
	end=$((start + setup_seconds + load_seconds))
	sleep_until "$start"
	rm -rf setup/state # Every case reuses the genesis, so a stored head would belong to another log.
	if ((index < 7)); then run_replica; elif ((index < 7 + shard_count)); then run_load; else run_relay; fi </dev/null
	start=$end
done < <(grep -v '^#' "$case_file")
