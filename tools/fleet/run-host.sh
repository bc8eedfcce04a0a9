#!/usr/bin/env bash
# Usage: run-host.sh DIRECTORY OUTPUT_DIRECTORY TOKEN_FILE DATACENTER HOST_INDEX HOST_COUNT INSTANCE_COUNT START_TIME LOAD_FLAG...
# At the Unix time START_TIME, joins the cluster unless this host has, and starts its agent and
# `septet-fleet host` with the LOAD_FLAGs. The agent outlives the script, and agent.pid names it.
# DNS_LISTEN and STATUS_LISTEN replace the agent's addresses, for several hosts on one machine.
set -euo pipefail
# shellcheck source-path=SCRIPTDIR source=common.sh
. "$(dirname "$0")/common.sh"
require_arguments 9 $#
directory=$1 output_directory=$2 token_file=$3 datacenter=$4 host_index=$5 start_time=$8
share=(--host "$host_index" --hosts "$6" --instances "$7")
shift 8
export SEPTET_CONFIG=$directory/septet.toml

mkdir -p "$directory" "$output_directory"
if [[ ! -f $directory/joined ]]; then
	services=$(septet-fleet services "${share[@]}")
	sleep_until "$start_time"
	septet host join --token "$token_file" --name "host$host_index" --datacenter "$datacenter" --timeout 5m
	sed -i -e "s/127.0.0.1:7753/${DNS_LISTEN:-&}/" -e "s/127.0.0.1:7754/${STATUS_LISTEN:-&}/" "$SEPTET_CONFIG"
	printf '\n%s\n' "$services" >>"$SEPTET_CONFIG"
	touch "$directory/joined"
	sync "$SEPTET_CONFIG" "$directory/joined" "$directory"
fi

sleep_until "$start_time"
septet agent >>"$directory/agent.log" 2>&1 &
agent_pid=$!
echo "$agent_pid" >"$directory/agent.pid"
septet-fleet host --config "$SEPTET_CONFIG" "${share[@]}" --agent-pid "$agent_pid" \
	--start-at "$start_time" --out "$output_directory/host-$start_time.gz" "$@"
