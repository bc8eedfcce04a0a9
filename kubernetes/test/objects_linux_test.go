package test

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/kubernetes"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/kubernetes/internal/objects"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
)

// This file has what the tests without a kubelet need: the controller as a process, and pods that exist only in the API server.

// grantController replaces the controller's grant with one for the manual's pod network and flags.
func (c *cluster) grantController(flags string) {
	c.requireShell(`septet group set "$cluster" --network "$pod_network" ` + flags)
}

// installWithoutPods runs the manual's installation but for its wait, since nothing runs its pods.
func (c *cluster) installWithoutPods() {
	deployBlock, _, _ := strings.Cut(c.getBlock("deploy"), "kubectl -n septet-system rollout status")
	c.applyManifest("default", "{apiVersion: v1, kind: List, items: [{apiVersion: v1, kind: Node, metadata: {name: node1}}, {apiVersion: v1, kind: Node, metadata: {name: node2}}]}")
	c.requireShell(c.getBlock("grants") + deployBlock)
	c.createKubeconfig(systemNamespace, "septet-controller")
}

func formatJoinCommand(podName string) string {
	return fmt.Sprintf(`mkdir -p %[1]s && KUBECONFIG=septet-controller.kubeconfig septet-kubernetes join --config %[1]s/septet.toml --secret septet-controller --name "$cluster" --datacenter "$datacenter"`, podName)
}

func getControllerURL(number int) string { return fmt.Sprint("http://127.0.0.1:", 7800+number) }

// startController does what a pod of the manifests does, with its service account. Environment holds NAME=value pairs.
func (c *cluster) startController(number int, environment ...string) *devcluster.Process {
	c.requireShell(formatJoinCommand(fmt.Sprint("controller-", number)))
	return c.startControllerContainer(number, environment...)
}

// startControllerContainer omits the init container, as the kubelet does when it restarts the controller.
func (c *cluster) startControllerContainer(number int, environment ...string) *devcluster.Process {
	podName := fmt.Sprint("controller-", number)
	process := harness.StartProcess(c.t, c.getPath(podName+".log"), "env", slices.Concat(environment, []string{"KUBECONFIG=" + c.getPath("septet-controller.kubeconfig"),
		"septet-kubernetes", "controller", "--config", podName + "/septet.toml", "--pod-name", podName, "--listen", strings.TrimPrefix(getControllerURL(number), "http://")})...)
	c.waitForCommand("curl -fsS " + getControllerURL(number) + "/readyz")
	return process
}

func (c *cluster) waitForMetric(controllerNumber int, line string) {
	c.t.Helper()
	c.waitForCommand("curl -fsS "+getControllerURL(controllerNumber)+"/metrics | grep ^septet_", line+"\n")
}

// createNamespace also creates its service accounts.
func (c *cluster) createNamespace(namespace string, accounts ...string) {
	_, err := c.kubernetes.CoreV1().Namespaces().Create(c.t.Context(), &corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: namespace}}, metav1.CreateOptions{})
	harness.Check(c.t, err)
	for _, account := range accounts {
		_, err := c.kubernetes.CoreV1().ServiceAccounts(namespace).Create(c.t.Context(), &corev1.ServiceAccount{ObjectMeta: metav1.ObjectMeta{Name: account}}, metav1.CreateOptions{})
		harness.Check(c.t, err)
	}
}

// newPod returns a pod on node1 with a certificate volume, and with account as its label "app".
func newPod(namespace, name, account string) *corev1.Pod {
	certificate := &corev1.PodCertificateProjection{SignerName: objects.SignerName, KeyType: "ED25519", CredentialBundlePath: "combined.pem"}
	return &corev1.Pod{
		ObjectMeta: metav1.ObjectMeta{Namespace: namespace, Name: name, Labels: map[string]string{"app": account}},
		Spec: corev1.PodSpec{
			NodeName: "node1", ServiceAccountName: account,
			Containers: []corev1.Container{{Name: "main", Image: "none", Ports: []corev1.ContainerPort{{Name: "web", ContainerPort: 8443}}}},
			Volumes: []corev1.Volume{{Name: "tls", VolumeSource: corev1.VolumeSource{
				Projected: &corev1.ProjectedVolumeSource{Sources: []corev1.VolumeProjection{{PodCertificate: certificate}}},
			}}},
		},
	}
}

func (c *cluster) createPod(pod *corev1.Pod) *corev1.Pod {
	c.t.Helper()
	created, err := c.kubernetes.CoreV1().Pods(pod.Namespace).Create(c.t.Context(), pod, metav1.CreateOptions{})
	harness.Check(c.t, err)
	return created
}

func (c *cluster) patchPodStatus(pod *corev1.Pod, address string, readiness corev1.ConditionStatus) error {
	patch := fmt.Sprintf(`{"status": {"phase": "Running", "podIP": %[1]q, "podIPs": [{"ip": %[1]q}], "conditions": [{"type": "Ready", "status": %[2]q}]}}`, address, readiness)
	_, err := c.kubernetes.CoreV1().Pods(pod.Namespace).Patch(c.t.Context(), pod.Name, types.MergePatchType, []byte(patch), metav1.PatchOptions{}, "status")
	return err
}

func (c *cluster) createReadyPod(pod *corev1.Pod, address string) *corev1.Pod {
	c.t.Helper()
	created := c.createPod(pod)
	harness.Check(c.t, c.patchPodStatus(created, address, corev1.ConditionTrue))
	return created
}

// createMirrorPod has node2 create pod, without its service account and its volumes, which a mirror pod cannot have.
func (c *cluster) createMirrorPod(pod *corev1.Pod) error {
	node := testutil.Must(c.kubernetes.CoreV1().Nodes().Get(c.t.Context(), "node2", metav1.GetOptions{}))
	pod.Annotations, pod.Spec = map[string]string{corev1.MirrorPodAnnotationKey: "1"}, corev1.PodSpec{NodeName: node.Name, Containers: pod.Spec.Containers}
	pod.OwnerReferences = []metav1.OwnerReference{{APIVersion: "v1", Kind: "Node", Name: node.Name, UID: node.UID, Controller: new(true)}}
	pod.Spec.Containers[0].SecurityContext = &corev1.SecurityContext{
		RunAsNonRoot: new(true), AllowPrivilegeEscalation: new(false), Capabilities: &corev1.Capabilities{Drop: []corev1.Capability{"ALL"}},
		SeccompProfile: &corev1.SeccompProfile{Type: corev1.SeccompProfileTypeRuntimeDefault},
	}
	_, err := kubernetes.NewForConfigOrDie(c.loadKubeconfig("node2")).CoreV1().Pods(pod.Namespace).Create(c.t.Context(), pod, metav1.CreateOptions{})
	return err
}

// formatService returns a Service that opts in, and selects the pods of the account with its name.
func formatService(name string) string {
	return fmt.Sprintf(`{apiVersion: v1, kind: Service, metadata: {name: %[1]s, labels: {%[2]s: "true"}},
  spec: {selector: {app: %[1]s}, ports: [{name: https, port: 443, targetPort: web}, {name: admin, port: 90}]}}`, name, objects.RegisterLabel)
}

// getPodRequests returns the PodCertificateRequests as the admin sees them.
func (c *cluster) getPodRequests() dynamic.NamespaceableResourceInterface {
	return dynamic.NewForConfigOrDie(c.loadKubeconfig("admin")).Resource(c.apis.PodRequest.GroupVersion().WithResource("podcertificaterequests"))
}

// newPodRequest returns what a kubelet of the API server's version asks for pod.
func (c *cluster) newPodRequest(pod *corev1.Pod) *unstructured.Unstructured {
	key := client.GenerateSigningKey()
	spec := map[string]any{
		"signerName": pod.Spec.Volumes[0].Projected.Sources[0].PodCertificate.SignerName, "podName": pod.Name, "podUID": string(pod.UID), "serviceAccountName": pod.Spec.ServiceAccountName,
		"serviceAccountUID": "unchecked", "nodeName": pod.Spec.NodeName, "nodeUID": "unchecked",
	}
	if c.apis.PodRequest.Version == "v1alpha1" {
		spec["pkixPublicKey"], spec["proofOfPossession"] = testutil.Must(x509.MarshalPKIXPublicKey(key.Public())), ed25519.Sign(key, []byte(pod.UID))
	} else {
		spec["stubPKCS10Request"] = testutil.Must(x509.CreateCertificateRequest(rand.Reader, new(x509.CertificateRequest), key))
	}
	if annotations := pod.Spec.Volumes[0].Projected.Sources[0].PodCertificate.UserAnnotations; annotations != nil {
		spec["unverifiedUserAnnotations"] = annotations
	}
	request := objects.NewUnstructured(c.apis.PodRequest)
	request.SetNamespace(pod.Namespace)
	request.SetGenerateName(pod.Name + "-")
	request.Object["spec"] = spec
	return request
}

// requestPodCertificate returns the request's name, as kubectl takes it.
func (c *cluster) requestPodCertificate(pod *corev1.Pod) string {
	c.t.Helper()
	created, err := c.getPodRequests().Namespace(pod.Namespace).Create(c.t.Context(), c.newPodRequest(pod), metav1.CreateOptions{})
	harness.Check(c.t, err)
	return "-n " + pod.Namespace + " podcertificaterequest/" + created.GetName()
}

// formatConditionsCommand prints a line "TYPE STATUS REASON: MESSAGE" for each condition of objects.
func formatConditionsCommand(objects string) string {
	return "kubectl get " + objects + ` -o json | jq -r '.. | .conditions? // empty | .[] | "\(.type) \(.status) \(.reason): \(.message)"'`
}

func (c *cluster) waitForCondition(object string, fragments ...string) {
	c.t.Helper()
	c.waitForCommand(formatConditionsCommand(object), fragments...)
}

func (c *cluster) requireNoCondition(object string) {
	c.t.Helper()
	if conditions := c.requireShell(formatConditionsCommand(object)); conditions != "" {
		c.t.Fatalf("%s has the conditions %s, expected none", object, conditions)
	}
}

func (c *cluster) waitForEvent(namespace string, fragments ...string) {
	c.t.Helper()
	c.waitForCommand("kubectl events --types Warning -n "+namespace, fragments...)
}

func listAddresses(answer client.Answer) (addresses []string) {
	for _, endpoint := range answer.Endpoints {
		addresses = append(addresses, endpoint.Address)
	}
	slices.Sort(addresses)
	return addresses
}

// waitForAddresses waits until query gives exactly expected.
func (c *cluster) waitForAddresses(query client.Query, expected ...string) {
	c.t.Helper()
	query.All = true
	harness.WaitUntil(c.t, fmt.Sprint(query.Service, " resolves to ", expected), func() error {
		answer, err := c.resolver.Resolve(harness.NewContext(c.t), query)
		if actual := listAddresses(answer); err == nil && !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
			err = fmt.Errorf("it resolves to %v", actual)
		}
		return err
	})
}

// forbidWithdrawal fails the test if service lacks one of addresses before stop is called. It adds an endpoint of the
// machine, since a service that has no other keeps resolving to those that are marked down.
func (c *cluster) forbidWithdrawal(service string, addresses ...string) (stop func()) {
	c.t.Helper()
	const machineAddress = "10.1.0.1:1"
	machine := schema.InstanceName{Service: service, Instance: "machine"}
	identity := testutil.Must(c.resolver.NewIdentity(client.IdentityConfig{Name: machine, Address: machineAddress}))
	c.waitForAddresses(client.Query{Service: service}, append([]string{machineAddress}, addresses...)...)
	ctx, cancel := context.WithCancel(c.t.Context())
	result := make(chan error, 1)
	go func() {
		var errs []error
		_ = c.resolver.Watch(ctx, client.Query{Service: service, All: true}, func(answer client.Answer, err error) { // It ends with ctx.
			actual := listAddresses(answer)
			if err == nil && slices.ContainsFunc(addresses, func(address string) bool { return !slices.Contains(actual, address) }) {
				errs = append(errs, fmt.Errorf("%s has resolved to %v under log size %d, expected also %v", service, actual, answer.Head.Size, addresses))
			}
		})
		result <- errors.Join(errs...)
	}()
	return func() {
		c.t.Helper()
		cancel()
		harness.Check(c.t, <-result)
		identity.Close()
		testutil.Must(c.resolver.Release(harness.NewContext(c.t), machine))
	}
}

func parseCertificates(text string) (certificates []*x509.Certificate) {
	for block, rest := pem.Decode([]byte(text)); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			certificates = append(certificates, testutil.Must(x509.ParseCertificate(block.Bytes)))
		}
	}
	return certificates
}
