#!/usr/bin/env bash
# Usage: sample-replica.sh STATUS_ADDRESS
# Prints a CSV row of a replica's metrics each second until it is killed. The row is empty while the
# replica does not answer.
set -euo pipefail
# shellcheck source-path=SCRIPTDIR source=common.sh
. "$(dirname "$0")/common.sh"
require_arguments 1 $#
status_address=$1
columns="ready leader quorum_margin log_size queued_requests view_changes renewals peer_faults
	certificate_expiry_timestamp_seconds client_connections syncs sync_reply_bytes
	process_cpu_seconds process_resident_memory_bytes"

# shellcheck disable=SC2086 # columns is a list of words.
echo time $columns | tr ' ' ,
while true; do
	now=$EPOCHSECONDS
	{ curl --silent --max-time 0.9 "http://$status_address/metrics" || true; } | awk -v now="$now" -v columns="${columns//$'\n'/ }" '
		{ sub(/^septet_replica_/, "", $1); sub(/_total$/, "", $1); values[$1] = $2 }
		END {
			count = split(columns, names, " ")
			for (i = 1; i <= count; i++) row = row "," (names[i] in values ? sprintf("%.15g", values[names[i]]) : "")
			print now row
		}'
	sleep_until $((now + 1))
done
