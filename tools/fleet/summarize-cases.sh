#!/usr/bin/env bash
# Usage: summarize-cases.sh RESULT_DIRECTORY CASE_FILE...
# Prints one report for each case. RESULT_DIRECTORY holds each machine's output directory of run-cases.sh.
set -uo pipefail
# shellcheck source-path=SCRIPTDIR source=common.sh
. "$(dirname "$0")/common.sh"
require_arguments 2 $#
directory=$1
shift

grep -hv '^#' "$@" | while read -r name _; do
	echo "== $name"
	septet-fleet merge "$directory"/*/"$name.json"
done
