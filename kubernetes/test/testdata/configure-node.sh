#!/usr/bin/env bash
# Writes the configuration of containerd, the kubelet and kube-proxy to the working directory, and the archive images.tar.
# No registry is reachable, so its image nginx:stable has this machine's nginx and curl.
set -euo pipefail

mkdir -p cni
cat >cni/10-bridge.conflist <<-END
	{"cniVersion": "1.0.0", "name": "pods", "plugins": [{"type": "bridge", "bridge": "cni0", "isGateway": true,
	 "ipam": {"type": "host-local", "subnet": "10.244.0.0/24", "routes": [{"dst": "0.0.0.0/0"}]}}]}
END
# In rootless mode runc starts a container without a cgroup.
printf '#!/bin/sh\nexec %s --rootless=true "$@"\n' "$(command -v runc)" >runc-without-cgroups
chmod +x runc-without-cgroups
cat >containerd.toml <<-END
	version = 2
	root = "$PWD/containerd"
	disabled_plugins = ["io.containerd.internal.v1.opt"]
	[plugins."io.containerd.grpc.v1.cri"]
	sandbox_image = "docker.io/library/nginx:stable"
	disable_cgroup = true
	disable_apparmor = true
	restrict_oom_score_adj = true
	cni = {bin_dir = "/usr/lib/cni", conf_dir = "$PWD/cni"}
	[plugins."io.containerd.grpc.v1.cri".containerd.runtimes.runc]
	runtime_type = "io.containerd.runc.v2"
	options = {BinaryName = "$PWD/runc-without-cgroups"}
END
cat >kubelet.yaml <<-END
	apiVersion: kubelet.config.k8s.io/v1beta1
	kind: KubeletConfiguration
	authentication: {x509: {clientCAFile: "$PWD/ca.pem"}}
	cgroupsPerQOS: false
	enforceNodeAllocatable: []
	failSwapOn: false
	failCgroupV1: false
	makeIPTablesUtilChains: false
	oomScoreAdj: 0
	clusterDNS: [10.99.0.1]
	resolvConf: ""
	syncFrequency: 2s
	imageGCHighThresholdPercent: 100
	evictionHard: {memory.available: 1Mi}
	volumePluginDir: "$PWD/volume-plugins"
END
cat >kube-proxy.yaml <<-END
	apiVersion: kubeproxy.config.k8s.io/v1alpha1
	kind: KubeProxyConfiguration
	clientConnection: {kubeconfig: "$PWD/admin.kubeconfig"}
	mode: nftables
	clusterCIDR: 10.244.0.0/16
	oomScoreAdj: 0
	conntrack: {maxPerCore: 0, tcpEstablishedTimeout: 0s, tcpCloseWaitTimeout: 0s}
END

mkdir -p image/root/{bin,etc,var/lib/nginx,var/log/nginx,run}
cd image
for program in cat curl grep ln mv nginx sh sleep; do
	cp -L "$(command -v "$program")" root/bin/
	ldd "$(command -v "$program")" | grep -o '/[^ ]*' | xargs cp -L --parents -t root
done
printf 'root:x:0:0::/:/bin/sh\nnobody:x:65534:65534::/:/bin/sh\n' >root/etc/passwd
printf 'root:x:0:\nnogroup:x:65534:\n' >root/etc/group
tar -C root -cf layer.tar .
cat >config.json <<-END
	{"architecture": "$(dpkg --print-architecture)", "os": "linux", "config": {"Env": ["PATH=/bin"], "Cmd": ["sleep", "infinity"]},
	 "rootfs": {"type": "layers", "diff_ids": ["sha256:$(sha256sum <layer.tar | cut -d' ' -f1)"]}}
END
echo '[{"Config": "config.json", "RepoTags": ["docker.io/library/nginx:stable"], "Layers": ["layer.tar"]}]' >manifest.json
tar -cf ../images.tar manifest.json config.json layer.tar
cd ..
rm -r image
