# shellcheck shell=bash
# Functions that the scripts in this directory share. septet and septet-fleet must be on PATH.

# require_arguments MINIMUM COUNT prints the calling script's header comment and exits if COUNT < MINIMUM.
require_arguments() {
	if (($2 < $1)); then
		sed -n '2,/^[^#]/s/^# \{0,1\}//p' "$0" >&2
		exit 2
	fi
}

# sleep_until UNIX_TIME returns at that time, or at once if it is in the past.
sleep_until() {
	sleep "$(awk -v end="$1" -v now="$EPOCHREALTIME" 'BEGIN { printf "%.3f", (end > now ? end - now : 0) }')"
}
