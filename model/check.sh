#!/usr/bin/env bash
# Checks each model exhaustively, and checks that each of its mutants fails.
# Requires spin, a C compiler and Go.
set -euo pipefail

model_directory=$(cd "$(dirname "$0")" && pwd)
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
cd "$build_directory"

# run_spin MODEL MACRO writes the verifier's report to report.txt.
run_spin() {
	spin "-D$2" -a "$model_directory/$1.pml" >/dev/null
	cc -O1 -w -DSAFETY -DNOREDUCE -o pan pan.c
	./pan -m100000 -w24 >report.txt
}

exit_with_report() {
	cat report.txt
	echo "FAIL: $1" >&2
	exit 1
}

# check_model MODEL MUTANT...
check_model() {
	local model=$1 mutant
	shift
	run_spin "$model" UNMUTATED
	grep -q 'errors: 0' report.txt || exit_with_report "$model violates its property"
	if grep -Eq 'Search not completed|max search depth too small' report.txt; then
		exit_with_report "the search of $model is incomplete"
	fi
	echo "$model: holds in $(awk '/states, stored/ { print $1 }' report.txt) states"
	for mutant in "$@"; do
		run_spin "$model" "$mutant"
		grep -q 'assertion violated' report.txt || exit_with_report "$model accepts the mutant $mutant"
		echo "$model: rejects $mutant"
	done
}

check_model epoch IGNORE_PREPARED LOWEST_VIEW_WINS CERTIFICATE_WITHOUT_EPOCH EXECUTE_PAST_BOUNDARY
check_model freshness ATTEST_COMMITTED MEMBERSHIP_BEFORE WITHOUT_NONCE
go -C "$model_directory" run ./recovery
