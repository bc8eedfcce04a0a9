package test

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/clientcmd"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/kubernetes/internal/objects"
	"github.com/lomafreight/septet/test/harness"
)

const (
	// Kubernetes 1.34 needs these gates. In later versions they are known, and on by default.
	featureGates    = "PodCertificateRequest=true,ClusterTrustBundle=true,ClusterTrustBundleProjection=true"
	systemNamespace = "septet-system"
	septetBasePort  = 8700
)

// A cluster is a Septet cluster and a Kubernetes API server, in the namespaces of one test. Its methods end the test on failure.
type cluster struct {
	t         *testing.T
	directory string
	septet    *harness.Cluster
	// resolver is a client of the development host, which also stands for a machine outside Kubernetes.
	resolver       *client.Client
	etcd           *devcluster.Process
	apiServer      *devcluster.Process
	apiServerFlags []string
	kubernetes     *kubernetes.Clientset
	apis           objects.APIs
	// getBlock returns a block of the manual.
	getBlock func(name string) string
}

// forTest returns the same cluster for use in a subtest.
func (c *cluster) forTest(t *testing.T) *cluster {
	copied := *c
	copied.t, copied.septet = t, c.septet.ForTest(t)
	return &copied
}

// runSubtest ends the test if the subtest fails, since each one continues from the state that the previous has left.
func (c *cluster) runSubtest(name string, subtest func(*cluster)) {
	if !c.t.Run(name, func(t *testing.T) { subtest(c.forTest(t)) }) {
		c.t.FailNow()
	}
}

func startCluster(t *testing.T, options devcluster.Options, apiServerFlags ...string) *cluster {
	c := &cluster{t: t, directory: os.Getenv(directoryVariable), getBlock: func(name string) string { return harness.ReadManualBlock(t, manualPath, name) }}
	t.Chdir(c.directory)
	t.Setenv("KUBECONFIG", c.getPath("admin.kubeconfig"))
	t.Setenv("KUBECACHEDIR", c.getPath("kubectl-cache"))
	t.Setenv("GOMAXPROCS", cmp.Or(os.Getenv("GOMAXPROCS"), "4"))
	harness.Check(t, os.Symlink(filepath.Join(repository, "deploy"), "deploy"))
	c.runTestdataScript("create-credentials.sh")
	c.etcd = c.startProcess("etcd", "--data-dir=etcd", "--unsafe-no-fsync", "--quota-backend-bytes=8000000000")
	c.apiServerFlags = append([]string{
		"--etcd-servers=http://127.0.0.1:2379", "--advertise-address=" + nodeAddress, "--service-cluster-ip-range=10.96.0.0/16",
		"--tls-cert-file=admin.pem", "--tls-private-key-file=admin.key", "--client-ca-file=ca.pem",
		"--kubelet-client-certificate=admin.pem", "--kubelet-client-key=admin.key", "--kubelet-preferred-address-types=InternalIP",
		"--service-account-key-file=service-account.key", "--service-account-signing-key-file=service-account.key", "--service-account-issuer=https://" + nodeAddress,
		"--authorization-mode=Node,RBAC", "--enable-admission-plugins=NodeRestriction", "--feature-gates=" + featureGates,
		"--runtime-config=certificates.k8s.io/v1alpha1=true,certificates.k8s.io/v1beta1=true",
	}, apiServerFlags...)
	c.apiServer = c.startProcess("kube-apiserver", c.apiServerFlags...)
	c.startSeptet(options)
	c.kubernetes = kubernetes.NewForConfigOrDie(c.loadKubeconfig("admin"))
	c.waitForCommand("kubectl get --raw /readyz")
	c.apis = testutil.Must(objects.DiscoverAPIs(c.kubernetes))
	t.Log("the API server has", c.apis)
	return c
}

// restartAPIServer kills it, and returns once it is ready again after outage.
func (c *cluster) restartAPIServer(outage time.Duration) {
	c.apiServer.Kill()
	time.Sleep(outage)
	c.apiServer = c.startProcess("kube-apiserver", c.apiServerFlags...)
	c.waitForCommand("kubectl get --raw /readyz")
}

// startSeptet gives the replicas an address that pods can reach.
func (c *cluster) startSeptet(options devcluster.Options) {
	options.Executable, options.Directory, options.BasePort = filepath.Join(buildDirectory, "bin", "septet"), c.getPath("septet"), septetBasePort
	for index, datacenter := range options.ListDatacenters() {
		name, port := devcluster.ReplicaName(index+1), septetBasePort+index+1
		harness.Run(c.t, options.Executable, "replica", "init", "--dir", filepath.Join(options.Directory, name), "--name", name, "--datacenter", datacenter,
			"--address", fmt.Sprint(nodeAddress, ":", port), "--listen", fmt.Sprint(":", port), "--log-listen", fmt.Sprint("127.0.0.1:", port+20),
			"--status-listen", fmt.Sprint("127.0.0.1:", port+60), "--genesis", "../genesis.pem").Expect(0)
	}
	c.septet = harness.StartCluster(c.t, options)
	c.resolver = c.septet.OpenClient()
	for _, variable := range c.septet.Environment() {
		name, value, _ := strings.Cut(variable, "=")
		c.t.Setenv(name, value)
	}
}

func (c *cluster) getPath(elements ...string) string {
	return filepath.Join(c.directory, filepath.Join(elements...))
}

func (c *cluster) loadKubeconfig(user string) *rest.Config {
	config, err := clientcmd.BuildConfigFromFlags("", c.getPath(user+".kubeconfig"))
	harness.Check(c.t, err)
	config.QPS, config.WarningHandler = -1, rest.NoWarnings{}
	return config
}

// startProcess starts a program of Kubernetes. It is killed at the end, since its orderly shutdown takes up to a minute.
func (c *cluster) startProcess(program string, arguments ...string) *devcluster.Process {
	process := harness.StartProcess(c.t, c.getPath(filepath.Base(program)+".log"), program, arguments...)
	c.t.Cleanup(process.Kill)
	return process
}

func (c *cluster) runTestdataScript(name string) {
	harness.Run(c.t, filepath.Join(repository, "kubernetes", "test", "testdata", name)).Expect(0)
}

// runShell runs script after the manual's settings.
func (c *cluster) runShell(script string) harness.Result {
	return harness.RunCommand(c.t, exec.CommandContext(harness.NewContext(c.t), "bash", "-euo", "pipefail", "-c", c.getBlock("settings")+script))
}

// requireShell returns the output of a script that must succeed.
func (c *cluster) requireShell(script string) string {
	c.t.Helper()
	return strings.TrimSpace(c.runShell(script).Expect(0).Stdout)
}

// waitForCommand repeats script until it succeeds and its output has each of fragments.
func (c *cluster) waitForCommand(script string, fragments ...string) {
	c.t.Helper()
	harness.WaitUntil(c.t, "the command succeeds", func() error { return c.runShell(script).Match(0, fragments...) })
}

func (c *cluster) applyManifest(namespace, manifest string) {
	c.t.Helper()
	c.requireShell("kubectl -n " + namespace + " apply -f - <<'END'\n" + manifest + "\nEND")
}

func (c *cluster) installCertManagerCRDs() {
	crds := filepath.Join(buildDirectory, "crds") + "/"
	c.requireShell("kubectl create -f " + crds + " && kubectl wait --for condition=Established -f " + crds)
}

// createKubeconfig writes the file NAME.kubeconfig for the service account name in namespace.
func (c *cluster) createKubeconfig(namespace, name string) {
	c.requireShell(fmt.Sprintf(`cp admin.kubeconfig %[2]s.kubeconfig
		kubectl --kubeconfig %[2]s.kubeconfig config set-credentials account --token "$(kubectl -n %[1]s create token %[2]s)"
		kubectl --kubeconfig %[2]s.kubeconfig config set-context test --user account --namespace %[1]s`, namespace, name))
}

// startCertManager gives cert-manager no permission to approve a request. That must come from the manifests.
func (c *cluster) startCertManager() {
	c.installCertManagerCRDs()
	c.requireShell(`kubectl create namespace cert-manager
		kubectl -n cert-manager create serviceaccount cert-manager
		kubectl create clusterrole cert-manager --verb '*' --resource secrets,events,issuers,clusterissuers,certificates,certificates/status,certificaterequests,certificaterequests/status
		kubectl create clusterrolebinding cert-manager --clusterrole cert-manager --serviceaccount cert-manager:cert-manager`)
	c.createKubeconfig("cert-manager", "cert-manager")
	c.startProcess(filepath.Join(buildDirectory, "certmanager"))
	c.waitForCommand("test -s webhook.url")
	for kind, path := range map[string]string{"MutatingWebhookConfiguration": "/mutate", "ValidatingWebhookConfiguration": "/validate"} {
		c.applyManifest("default", fmt.Sprintf(`{apiVersion: admissionregistration.k8s.io/v1, kind: %s, metadata: {name: cert-manager},
  webhooks: [{name: webhook.cert-manager.io, admissionReviewVersions: [v1], sideEffects: None, timeoutSeconds: 30, clientConfig: {url: "%s", caBundle: %s},
    rules: [{apiGroups: [cert-manager.io], apiVersions: [v1], operations: [CREATE, UPDATE], resources: ["*/*"]}]}]}`,
			kind, harness.ReadFile(c.t, "webhook.url")+path, c.requireShell("base64 -w0 ca.pem")))
	}
}

// nodePrograms are those that startNode needs.
var nodePrograms = []string{"containerd", "coredns", "ctr", "dig", "dpkg", "kube-controller-manager", "kube-proxy", "kube-scheduler", "kubelet", "nft", "nginx", "runc", "/usr/lib/cni/bridge"}

// startNode starts the rest of Kubernetes and cert-manager. Node1 runs pods, and node2 has no kubelet.
func (c *cluster) startNode() {
	c.runTestdataScript("configure-node.sh")
	c.startProcess("containerd", "--config=containerd.toml")
	c.startProcess("kube-controller-manager", "--kubeconfig=admin.kubeconfig", "--leader-elect=false", "--root-ca-file=ca.pem",
		"--service-account-private-key-file=service-account.key", "--feature-gates="+featureGates, "--node-monitor-grace-period=10m")
	c.startProcess("kube-scheduler", "--kubeconfig=admin.kubeconfig", "--leader-elect=false")
	c.startCertManager()
	c.waitForCommand("ctr --timeout 1s --connect-timeout 1s version")
	c.requireShell("ctr -n k8s.io images import images.tar && ctr -n k8s.io images import " + filepath.Join(buildDirectory, imageArchive))
	// KubeletInUserNamespace makes the kubelet ignore its failures to set resource limits.
	c.startProcess("kubelet", "--config=kubelet.yaml", "--kubeconfig=node1.kubeconfig", "--root-dir="+c.getPath("kubelet"), "--node-ip="+nodeAddress,
		"--feature-gates=KubeletInUserNamespace=true,"+featureGates)
	c.applyManifest("default", "{apiVersion: v1, kind: Node, metadata: {name: node2}, spec: {unschedulable: true}}")
	c.waitForCommand("kubectl wait --for condition=Ready node/node1 --timeout 1s")
	c.startProcess("kube-proxy", "--config=kube-proxy.yaml")
	c.waitForCommand("curl -fsS --max-time 2 --cacert ca.pem https://10.96.0.1/livez")
	c.t.Cleanup(c.logPodsOnFailure)
}

func (c *cluster) logPodsOnFailure() {
	if c.t.Failed() {
		output, _ := exec.Command("bash", "-c", "kubectl --request-timeout 10s get pods -A -o wide; kubectl --request-timeout 10s events -A --types Warning | tail -n 30; "+
			"tail -n 20 /var/log/pods/*/*/*.log").CombinedOutput()
		c.t.Logf("pods:\n%s", output)
	}
}
