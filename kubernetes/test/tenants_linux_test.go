package test

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"strings"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/test/harness"
)

const issuedCondition = "Issued True Logged: log index "

// requestThroughCertManager creates a CertificateRequest for dnsName whose annotations name another namespace's Certificate.
// It sets the condition decision unless that is empty, and returns the request's name as kubectl takes it.
func (c *cluster) requestThroughCertManager(namespace, name, dnsName, decision string) string {
	return c.requestFromIssuer("septet", namespace, name, dnsName, decision)
}

func (c *cluster) requestFromIssuer(issuerName, namespace, name, dnsNames, decision string) string {
	der := testutil.Must(x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{DNSNames: strings.Fields(dnsNames)}, client.GenerateSigningKey()))
	c.applyManifest(namespace, fmt.Sprintf(`{apiVersion: cert-manager.io/v1, kind: CertificateRequest,
  metadata: {name: %s, annotations: {cert-manager.io/certificate-name: bank/shop, septet.internal/namespace: bank}},
  spec: {request: %s, duration: 90m, issuerRef: {group: septet.internal, kind: SeptetIssuer, name: %s}}}`,
		name, base64.StdEncoding.EncodeToString(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE REQUEST", Bytes: der})), issuerName))
	object := "-n " + namespace + " certificaterequest/" + name
	if decision != "" {
		c.requireShell(fmt.Sprintf(`kubectl patch %s --subresource status --type merge -p '{"status": {"conditions": [{"type": %q, "status": "True"}]}}'`, object, decision))
	}
	return object
}

func TestRequestsAreRefusedOnlyForWhatTheyAsk(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	c := startCluster(t, devcluster.Options{})
	c.installCertManagerCRDs()
	c.installWithoutPods()
	c.grantController("--service '*.team-*'")
	controller := c.startController(1)
	c.createNamespace("team-a", "shop", "admin", "shop.team-b")
	c.createNamespace("bank", "shop")
	c.createNamespace("svc", "billing")
	shop, bankShop := c.createPod(newPod("team-a", "shop", "shop")), c.createPod(newPod("bank", "shop", "shop"))

	c.runSubtest("PodRequests", func(c *cluster) {
		c.waitForCondition(c.requestPodCertificate(shop), issuedCondition)
		c.waitForCondition(c.requestPodCertificate(bankShop), "Denied True NotGranted: service shop.bank is outside")
		c.waitForCondition(c.requestPodCertificate(c.createPod(newPod("team-a", "dotted", "shop.team-b"))), "Denied True InvalidName")
		c.waitForCondition(c.requestPodCertificate(c.createPod(newPod("svc", "billing", "billing"))), "Denied True InvalidName")
		forged := shop.DeepCopy()
		forged.Spec.ServiceAccountName = "admin"
		c.waitForCondition(c.requestPodCertificate(forged), "Denied True PodMismatch")
	})
	c.runSubtest("CertManagerRequests", func(c *cluster) {
		unapproved := c.requestThroughCertManager("team-a", "unapproved", "shop.team-a.ns.septet.internal", "")
		c.waitForCondition(c.requestThroughCertManager("team-a", "own", "shop.team-a.ns.septet.internal", "Approved"), "Approved True", "Ready True Issued: log index ")
		leaf := parseCertificates(c.requireShell("kubectl -n team-a get certificaterequest own -o jsonpath='{.status.certificate}' | base64 -d"))[0]
		if lifetime := leaf.NotAfter.Sub(leaf.NotBefore); lifetime != 90*time.Minute {
			c.t.Errorf("the certificate lasts %v, expected 90m", lifetime)
		}
		c.waitForCondition(c.requestThroughCertManager("team-a", "denied", "shop.team-a.ns.septet.internal", "Denied"), "Ready False Denied")
		c.waitForCondition(c.requestThroughCertManager("team-a", "other", "shop.team-b.ns.septet.internal", "Approved"), "Ready False Failed", "shop.team-b")
		c.waitForCondition(c.requestThroughCertManager("bank", "ungranted", "shop.bank.ns.septet.internal", "Approved"), "Ready False Failed: service shop.bank is outside")
		c.requireNoCondition(unapproved)
	})
	c.runSubtest("GrantAppliesAtOnce", func(c *cluster) {
		c.grantController("--service '*.*' --max-lifetime 30m")
		c.waitForCondition(c.requestPodCertificate(bankShop), "Failed True LifetimeTooShort")
		c.grantController("--service '*.*'")
		c.waitForCondition(c.requestPodCertificate(bankShop), issuedCondition)
	})
	c.runSubtest("LargeClockSkew", func(c *cluster) {
		c.requireShell("septet parameters set --max-clock-skew 20m")
		short := newPod("bank", "short", "shop")
		short.Spec.Volumes[0].Projected.Sources[0].PodCertificate.MaxExpirationSeconds = new(int32(3600))
		for _, pod := range []*corev1.Pod{bankShop, c.createPod(short)} {
			c.waitForCondition(c.requestPodCertificate(pod), issuedCondition)
		}
	})

	// A request outlasts the revocation of the controller's key.
	c.requireShell(`septet host revoke "$cluster"`)
	request := c.requestPodCertificate(shop)
	c.waitForEvent("team-a", "Delayed")
	c.requireNoCondition(request)
	c.runShell(formatJoinCommand("rejoined")).Expect(1, "its enrolment has ended; delete the keys k8s-ams.key and k8s-ams.toml")
	harness.Check(t, controller.Stop())
	c.requireShell(`septet token create "$cluster" --out controller.token
		kubectl -n septet-system delete secret septet-controller
		kubectl -n septet-system create secret generic septet-controller --from-file token=controller.token`)
	c.runShell(formatJoinCommand("controller-1")).Expect(1, "is not overwritten")
	c.startController(2)
	c.waitForCondition(request, issuedCondition)
}

func TestOnlyReadyPodsOfTheServiceAreRegistered(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	c := startCluster(t, devcluster.Options{})
	c.installWithoutPods()
	c.startController(1)
	c.createNamespace("retail", "shop")
	c.createNamespace("bank", "shop")
	c.applyManifest("retail", formatService("shop"))

	// What a compromised node and a tenant can create precedes the real pods in the controller's watch.
	mirror := newPod("retail", "mirror", "shop")
	harness.Check(t, c.createMirrorPod(mirror))
	harness.Check(t, c.patchPodStatus(mirror, "10.244.0.66", corev1.ConditionTrue))
	c.applyManifest("retail", `{apiVersion: discovery.k8s.io/v1, kind: EndpointSlice, metadata: {name: forged, labels: {kubernetes.io/service-name: shop}},
  addressType: IPv4, endpoints: [{addresses: [10.244.0.67]}], ports: [{name: https, port: 8443}]}`)
	c.applyManifest("retail", `{apiVersion: v1, kind: Service, metadata: {name: manual, labels: {septet.internal/register: "true"}}, spec: {ports: [{port: 1}]}}`)
	c.createReadyPod(newPod("bank", "other-namespace", "shop"), "10.244.0.68")
	c.createReadyPod(newPod("retail", "foreign", "shop"), "10.1.0.7")
	first, second := c.createReadyPod(newPod("retail", "first", "shop"), "10.244.0.1"), c.createReadyPod(newPod("retail", "second", "shop"), "10.244.0.2")
	c.waitForAddresses(shopQuery, "10.244.0.1:8443", "10.244.0.2:8443")
	c.waitForAddresses(client.Query{Service: shopQuery.Service, Port: "admin"}, "10.244.0.1:90", "10.244.0.2:90")
	c.waitForEvent("retail", "address 10.1.0.7 is outside the networks", "the Service has no selector")

	harness.Check(t, c.patchPodStatus(first, "10.244.0.1", corev1.ConditionFalse))
	c.waitForAddresses(shopQuery, "10.244.0.2:8443")
	harness.Check(t, c.patchPodStatus(first, "10.244.0.1", corev1.ConditionTrue))
	c.requireShell("kubectl -n retail delete pod second --wait=false") // No kubelet completes that.
	c.waitForAddresses(shopQuery, "10.244.0.1:8443")
	c.waitForCondition(c.requestPodCertificate(second), issuedCondition)
	c.requireShell("kubectl -n retail delete pod second --force")
	c.createReadyPod(newPod("retail", "second", "shop"), "10.244.0.3")
	c.waitForAddresses(shopQuery, "10.244.0.1:8443", "10.244.0.3:8443")

	c.grantController("--service '*.bank'")
	c.waitForAddresses(shopQuery)
	c.grantController("--service '*.*'")
	c.waitForAddresses(shopQuery, "10.244.0.1:8443", "10.244.0.3:8443")
	c.requireShell("kubectl -n retail label service shop septet.internal/register-")
	c.waitForAddresses(shopQuery)
}

func TestControllerExitsOnceCertManagerIsInstalled(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	c := startCluster(t, devcluster.Options{})
	c.installWithoutPods()
	c.startController(1)
	c.installCertManagerCRDs()
	request := c.requestThroughCertManager("default", "shop", "shop.default.ns.septet.internal", "Approved")
	c.waitForCommand("cat controller-1.log", "restarting, because the APIs have changed")
	c.startController(1)
	c.waitForCondition(request, "Ready True Issued")
}

func TestNamespaceAndPodGetOnlyTheirShares(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	c := startCluster(t, devcluster.Options{})
	c.installWithoutPods()
	c.grantController("--service '*.*' --max-instances 20")
	first := c.startController(1)
	c.createNamespace("busy", "shop")
	c.createNamespace("quiet", "shop")
	c.applyManifest("busy", formatService("shop"))
	var admitted []string
	for index := range 30 {
		address := fmt.Sprint("10.244.1.", index+1)
		c.createReadyPod(newPod("busy", fmt.Sprint("shop-", index), "shop"), address)
		if index < 10 {
			admitted = append(admitted, address+":8443")
			c.waitForAddresses(client.Query{Service: "shop.busy"}, admitted...)
		}
	}
	c.waitForEvent("busy", "namespace busy holds its share of the controller's 20 instances")

	// A node floods the requests of one pod.
	flooded := c.createPod(newPod("quiet", "flooded", "shop"))
	for range 60 {
		c.requestPodCertificate(flooded)
	}
	for index := range 3 {
		c.waitForCondition(c.requestPodCertificate(c.createPod(newPod("quiet", fmt.Sprint("shop-", index), "shop"))), issuedCondition)
	}
	c.waitForEvent("quiet", "pod flooded requests more than 16 certificates at once")
	if issuedCount := strings.Count(c.requireShell(formatConditionsCommand("-n quiet podcertificaterequests")), issuedCondition); issuedCount > 40 {
		t.Errorf("%d requests of namespace quiet have a certificate, expected about 19", issuedCount)
	}

	// The successor keeps what was admitted while more was free.
	stopWatch := c.forbidWithdrawal("shop.busy", admitted...)
	c.startController(2)
	harness.Check(t, first.Stop())
	c.waitForCommand("cat controller-2.log", `"instances declared" count=14`)
	c.requireShell("kubectl -n quiet delete pods --all --force")
	c.waitForMetric(2, "septet_kubernetes_instances 10")
	stopWatch()
}

func TestEndpointsOutlastTheirLeasesAndAnOutageOfTheAPIServer(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	const leaseLifetime = 30 * time.Second
	c := startCluster(t, devcluster.Options{CertificateLifetime: leaseLifetime})
	c.installWithoutPods()
	c.startController(1)
	c.startController(2)
	c.createNamespace("retail", "shop")
	c.applyManifest("retail", formatService("shop"))
	pod := c.createReadyPod(newPod("retail", "shop", "shop"), "10.244.0.1")
	stopWatch := c.forbidWithdrawal(shopQuery.Service, "10.244.0.1:8443")

	c.apiServer.Pause()
	time.Sleep(markDuration + leaseLifetime/2)
	c.apiServer.Resume()
	stopWatch()
	harness.Check(t, c.patchPodStatus(pod, "10.244.0.1", corev1.ConditionFalse))
	c.waitForAddresses(shopQuery)
}

func TestNamespaceKeepsItsCountOfCertificatesThroughAFailover(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	c := startCluster(t, devcluster.Options{})
	c.installWithoutPods()
	c.grantController("--service '*.*' --max-instances 2")
	first := c.startController(1)
	c.createNamespace("busy", "shop")
	pod := c.createPod(newPod("busy", "shop", "shop"))
	for range 6 {
		c.waitForCondition(c.requestPodCertificate(pod), issuedCondition)
	}
	c.waitForCommand(`kubectl -n septet-system get configmap septet-shares -o jsonpath='{.data.certificates\.json}' | jq '[.busy[]] | add' | grep -x 6`)
	harness.Check(t, first.Stop())
	c.startController(2)
	request := c.requestPodCertificate(pod)
	c.waitForEvent("busy", "namespace busy holds its share of the controller's 12 unexpired certificates")
	c.requireNoCondition(request)
}
