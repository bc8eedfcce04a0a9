#!/usr/bin/env bash
# Runs the three units and the manual's examples under systemd. It rewrites /etc, so only run.sh starts it.
set -euo pipefail
cd /opt/test
trap 'journalctl --no-pager -n 40 -u septet-agent -u septet-relay; journalctl --no-pager -n 10 -u septet-replica; echo FAIL' EXIT

# wait_until COMMAND...
wait_until() {
	local deadline=$((SECONDS + 90))
	until "$@" >output 2>&1; do
		if ((SECONDS > deadline)); then
			echo "timeout while waiting for: $*"
			cat output
			return 1
		fi
		sleep 1
	done
}

# print_manual_block PAGE NAME
print_manual_block() {
	sed -n "/<!-- test: $2 -->/,/^\`\`\`\$/p" "/usr/share/doc/septet/docs/$1.md" | sed '1,2d;$d'
}

start_cluster() {
	local number directories=(/var/lib/septet /opt/test/r{2..7})
	dpkg -i septet_*.deb
	septet key generate admin.key
	for number in {1..7}; do
		septet replica init --dir "${directories[number - 1]}" --name "r$number" --datacenter "dc$number" \
			--address "127.0.0.1:77${number}5" --log-listen "127.0.0.1:77${number}6" --status-listen "127.0.0.1:77${number}7"
	done
	septet genesis create --domain septet.internal --threshold 1 --admin admin.pub --cert-lifetime 1m "${directories[@]/%//member.toml}"
	septet genesis sign genesis.pem --admin-key admin.key
	cp genesis.pem /var/lib/septet
	systemctl start septet-replica
	for number in {2..7}; do
		cp genesis.pem "r$number"
		systemd-run --unit "r$number" septet replica run --config "$PWD/r$number/replica.toml"
	done
	septet config create --config admin.toml --genesis genesis.pem --admin-key admin.key
	wait_until septet cert root --config admin.toml
	# With two replicas stopped, every quorum needs the one under the unit.
	systemctl stop r6 r7
}

join_host() {
	ip address add 10.1.0.7/32 dev lo
	wait_until septet group set billing --config admin.toml --service 'billing-*' --network 10.1.0.0/16
	septet token create billing --config admin.toml --out billing.token
	# Hardened systems give root this umask.
	(umask 077 && septet host join --token billing.token --name web-17 --datacenter dc1)
}

start_agent() {
	useradd --system --user-group --create-home billing
	echo 'server { listen 127.0.0.1:8080; return 200; }' >/etc/nginx/conf.d/health.conf
	systemctl reload nginx
	echo 'trap "cat tls/key.pem >reloaded" HUP; systemd-notify --ready; while sleep 1; do :; done' >/home/billing/workload
	# shellcheck disable=SC2016 # systemd expands it.
	systemd-run --unit billing --service-type notify -p NotifyAccess=all -p 'ExecReload=/bin/sh -c "kill -HUP $MAINPID"' --uid billing --working-directory /home/billing sh workload
	print_manual_block agent services >>/etc/septet/septet.toml
	printf '[agent]\nworkload_socket = "/run/septet/workload.sock"\n' >>/etc/septet/septet.toml
	mkdir /etc/septet/services.d
	echo 'service_directory = "services.d"' >>/etc/septet/septet.toml
	sed -i "s/^dns_listen = .*/dns_listen = '127.0.0.1:53'/" /etc/septet/septet.toml
	cat >>/etc/septet/septet.toml <<-END
		[[service]]
		name = "billing-worker"
		instance = "b1"
		files = {directory = "/home/billing/tls", owner = "billing", reload_command = ["sh", "-c", "systemctl is-active --quiet billing && systemctl reload billing"]}
		workload.user = "billing"

		[[service]]
		name = "billing-client"
		instance = "b1"
		files = {directory = "/etc/septet/billing-client", owner = "billing", reload_command = ["systemctl", "reload", "nginx"]}
	END
	septet config check
	systemctl start septet-agent septet-relay
	wait_until curl -sS --fail-with-body http://127.0.0.1:7754/readyz
	wait_until curl -sS --fail-with-body http://127.0.0.1:7751/readyz
}

is_endpoint_resolved() { [[ $(dig +short @127.0.0.1 billing-api.svc.septet.internal) == 10.1.0.7 ]]; }

get_served_serial() { openssl s_client -connect 10.1.0.7:8443 </dev/null 2>/dev/null | openssl x509 -noout -serial; }

# has_serial_changed PREVIOUS_SERIAL
has_serial_changed() {
	local serial
	serial=$(get_served_serial) && [[ $serial != "$1" ]]
}

check_workloads() {
	local client=/etc/septet/billing-client
	runuser -u billing -- openssl pkey -noout -in /etc/billing/tls/key.pem
	runuser -u nobody -- test ! -r /etc/billing/tls/key.pem
	runuser -u billing -- test ! -r /etc/septet/host.key -a -w /run/septet/workload.sock
	wait_until is_endpoint_resolved
	# Only the agent's reloads make nginx read this.
	echo 'server { listen 10.1.0.7:8443 ssl; ssl_certificate /etc/billing/tls/cert.pem; ssl_certificate_key /etc/billing/tls/key.pem;
		ssl_client_certificate /etc/billing/tls/bundle.pem; ssl_verify_client on; return 200; }' >/etc/nginx/conf.d/billing.conf
	wait_until runuser -u billing -- curl -fsS --cacert $client/bundle.pem --cert $client/cert.pem --key $client/key.pem \
		--connect-to ::10.1.0.7: https://billing-api.svc.septet.internal:8443/
	wait_until has_serial_changed "$(get_served_serial)"
	wait_until cmp /home/billing/reloaded /home/billing/tls/key.pem
}

reload_agent() {
	echo invalid >/etc/septet/services.d/added.toml
	if systemctl reload septet-agent; then return 1; fi
	echo 'service = [{name = "billing-client", instance = "b2", files.directory = "/srv/added"}]' >/etc/septet/services.d/added.toml
	sed -i 's|/etc/septet/billing-client|/srv/moved|' /etc/septet/septet.toml
	systemctl reload septet-agent
	wait_until ls /srv/{added,moved}/cert.pem
}

stop_units() {
	local unit
	for unit in septet-{agent,relay,replica}; do
		[[ $(systemctl show --value -p NRestarts "$unit") == 0 ]]
		systemctl stop "$unit"
		[[ $(systemctl show --value -p Result "$unit") == success ]]
	done
}

for step in start_cluster join_host start_agent check_workloads reload_agent stop_units; do
	echo "--- $step, after $SECONDS s"
	$step
done
trap - EXIT
echo PASS
