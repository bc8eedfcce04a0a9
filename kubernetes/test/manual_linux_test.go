package test

import (
	"crypto/x509"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/kubernetes/internal/objects"
	"github.com/lomafreight/septet/test/harness"
)

const (
	greeting = "hello, CN=billing.svc.septet.internal"
	// markDuration exceeds the time after which the cluster marks a silent process down.
	markDuration = 35 * time.Second
	shopShell    = "kubectl -n retail exec deployment/shop -- "
)

var shopQuery = client.Query{Service: "shop.retail"}

// installFromManual runs the manual up to the first mutual TLS connection.
func (c *cluster) installFromManual() {
	c.startNode()
	c.requireShell(c.getBlock("grants") + c.getBlock("deploy"))
	c.startProcess("coredns", "-conf", harness.WriteFile(c.t, c.getPath("Corefile"), c.requireShell(c.getBlock("corefile"))))
	c.requireShell(c.getBlock("shop"))
	c.waitForAddresses(shopQuery, c.listShopAddresses()...)
	c.waitForCommand(c.getBlock("machine-to-pod"), greeting)
}

// getCurlCommand returns the manual's request from the machine, without the issuance before it.
func (c *cluster) getCurlCommand() string {
	_, command, _ := strings.Cut(c.getBlock("machine-to-pod"), "\n")
	return strings.TrimSpace(command)
}

func (c *cluster) listShopAddresses() []string {
	return strings.Fields(c.requireShell(`kubectl -n retail get pods -l app=shop -o json | jq -r '.items[] | select(.metadata.deletionTimestamp | not) | .status.podIP + ":8443"'`))
}

func (c *cluster) scaleShop(count int) {
	c.requireShell(fmt.Sprint("kubectl -n retail scale deployment shop --replicas ", count))
}

func (c *cluster) waitForShop() {
	c.t.Helper()
	c.requireShell("kubectl -n retail rollout status deployment shop")
	c.waitForAddresses(shopQuery, c.listShopAddresses()...)
}

func (c *cluster) reloadShop() {
	c.requireShell("for pod in $(kubectl -n retail get pods -l app=shop -o name); do kubectl -n retail exec $pod -- nginx -s reload; done")
}

// requireLogged checks the names of leaf, and that the conditions of objects give its log index.
func (c *cluster) requireLogged(leaf *x509.Certificate, account, instance, objects string) {
	c.t.Helper()
	expected := fmt.Sprintf("[%[1]s.retail.ns.septet.internal %[2]s.%[1]s.retail.ns.septet.internal] [spiffe://septet.internal/ns/retail/sa/%[1]s]", account, instance)
	if actual := fmt.Sprint(leaf.DNSNames, leaf.URIs); actual != expected {
		c.t.Errorf("the certificate names %s, expected %s", actual, expected)
	}
	c.runShell(formatConditionsCommand(objects)).Expect(0, fmt.Sprintf(": log index %v\n", leaf.SerialNumber))
	c.runShell(fmt.Sprint("septet log get ", leaf.SerialNumber)).Expect(0, instance)
}

func TestManual(t *testing.T) {
	if !enterNamespaces(t, nodePrograms...) {
		return
	}
	c := startCluster(t, devcluster.Options{})
	c.getBlock = harness.LoadManual(t, manualPath).GetBlock
	c.getBlock("image") // buildPrograms has run it.
	c.installFromManual()

	c.runSubtest("PodCallsMachine", func(c *cluster) {
		c.requireShell("septet name register billing --instance b1 --address " + nodeAddress + ":9443")
		c.startProcess("openssl", "s_server", "-accept", "9443", "-www", "-Verify", "1", "-verify_return_error",
			"-cert", "billing/cert.pem", "-key", "billing/key.pem", "-CAfile", "billing/bundle.pem")
		c.waitForCommand(c.getBlock("pod-to-machine"), "URI:spiffe://septet.internal/ns/retail/sa/shop")
	})
	c.runSubtest("NamedPortAndRelaysResolve", func(c *cluster) {
		c.runShell("dig +short _https._tcp.shop.retail.ns.septet.internal SRV").Expect(0, " 8443 ")
		relays := c.requireShell("kubectl -n septet-system get pods -l app.kubernetes.io/name=septet-relay -o jsonpath='{range .items[*]}{.status.podIP}:7750 {end}'")
		c.waitForCommand(`septet name lookup "_relay.$datacenter"`, strings.Fields(relays)...)
	})
	c.runSubtest("EveryKeyTypeWithTheShortestLifetime", testKeyTypes)
	c.runSubtest("CertManager", testCertManager)
	c.runSubtest("OtherPodsAndNodesHaveNoPrivilege", func(c *cluster) {
		for _, role := range []string{"agent", "relay"} {
			c.runShell("kubectl -n septet-system exec septet-"+role+"-0 -c septet -- septet cert issue shop.retail --instance a --out /etc/septet/a || true").Expect(0, "is not granted service shop.retail")
		}
		c.runShell("kubectl --kubeconfig node2.kubeconfig -n septet-system get secret septet-controller").Expect(1, "Forbidden")
		c.runShell("kubectl --kubeconfig node2.kubeconfig label node node2 node-restriction.kubernetes.io/septet-trusted-").Expect(1, "Forbidden")
		testutil.ExpectErrorText(c.t, c.createMirrorPod(newPod(systemNamespace, "mirror", "")), "a mirror pod could join")
		for account, actions := range map[string][]string{
			"controller": {"get secret/septet-agent", "list secrets -A", "patch configmap/septet", "list configmaps -A", "create pods", "patch services -A"},
			"agent":      {"get secret/septet-controller", "list pods"},
			"relay":      {"get secret/septet-controller", "get secret/septet-agent"},
		} {
			for _, action := range actions {
				c.runShell("kubectl -n septet-system auth can-i --as system:serviceaccount:septet-system:septet-"+account+" "+action).Expect(1, "no")
			}
		}
	})
	c.runSubtest("TenantCannotPermitItselfExtraNames", func(c *cluster) {
		c.requireShell("kubectl -n retail create rolebinding tenant --clusterrole admin --user tenant")
		c.waitForCommand("kubectl -n retail auth can-i --as tenant create pods")
		c.runShell(strings.Replace(c.getBlock("extra-names"), "kubectl", "kubectl --as tenant", 1)).Expect(1, "Forbidden")
		c.requireShell(c.getBlock("extra-names"))
	})
	c.runSubtest("ControllerDependsOnNoRelay", func(c *cluster) {
		_, process := c.findLeader()
		if connections := c.requireShell(fmt.Sprint("nsenter -n -t ", process, " ss -Htn")); !strings.Contains(connections, ":8701") || strings.Contains(connections, ":7750") {
			c.t.Errorf("the leader has these connections, expected the replicas and no relay:\n%s", connections)
		}
	})
	c.runSubtest("RevocationReachesPods", func(c *cluster) {
		c.requireShell("septet cert revoke --keep-instance billing")
		c.waitForCommand(`curl -fsS "http://$(kubectl -n septet-system get service septet-controller -o jsonpath='{.spec.clusterIP}')/crl.pem" >fetched.crl
			openssl verify -crl_check -CAfile billing/bundle.pem -CRLfile fetched.crl billing/cert.pem || true`, "certificate revoked")
		harness.WaitUntil(c.t, "nginx refuses the revoked client", func() error {
			c.reloadShop()
			return c.runShell(c.getCurlCommand()).Match(22, "400")
		})
	})
	c.runSubtest("PodFetchesACRLThatIsTooLongForTheConfigMap", func(c *cluster) {
		c.requireShell(`kubectl -n retail create configmap overflow --from-literal crl.pem='` + objects.ListVersion{Number: 1}.FormatOverflow() + `'
			address=$(kubectl -n septet-system get service septet-controller -o jsonpath='{.spec.clusterIP}')
			kubectl -n retail get deployment shop -o json | sed 's/"septet-trust"/"overflow"/' | jq --arg address "$address" '{apiVersion: "v1", kind: "Pod",
				metadata: {name: "overflow"}, spec: (.spec.template.spec + {hostAliases: [{ip: $address, hostnames: ["septet-controller.septet-system"]}]})}' |
				kubectl -n retail create -f -
			kubectl -n retail wait --for condition=Ready pod/overflow --timeout 2m`)
		c.runShell(c.getCurlCommand()+` --connect-to "::$(kubectl -n retail get pod overflow -o jsonpath='{.status.podIP}'):"`).Expect(22, "400")
		c.requireShell("kubectl -n retail delete pod overflow")
	})
	c.runSubtest("RemovedPodLeavesItsServiceAndIsReleased", func(c *cluster) {
		c.scaleShop(1)
		c.waitForShop()
		c.waitForCommand("septet instance list --json --service '*.retail' | jq '.instances | length' | grep -x 1")
	})
}

func testKeyTypes(c *cluster) {
	keyTypes := []string{"ED25519", "ECDSAP256", "ECDSAP384", "ECDSAP521", "RSA3072", "RSA4096"}
	var sources []string
	for _, keyType := range keyTypes {
		sources = append(sources, fmt.Sprintf("{podCertificate: {signerName: septet.internal/pod, keyType: %[1]s, maxExpirationSeconds: 3600, credentialBundlePath: %[1]s}}", keyType))
	}
	c.applyManifest("retail", `{apiVersion: v1, kind: Pod, metadata: {name: keys}, spec: {terminationGracePeriodSeconds: 0,
  containers: [{name: main, image: "nginx:stable", volumeMounts: [{name: tls, mountPath: /tls}]}], volumes: [{name: tls, projected: {sources: [`+strings.Join(sources, ", ")+"]}}]}}")
	uid := c.requireShell("kubectl -n retail wait --for condition=Ready pod/keys --timeout 2m -o jsonpath='{.metadata.uid}'")
	for _, keyType := range keyTypes {
		leaf := parseCertificates(c.requireShell("kubectl -n retail exec keys -- cat /tls/" + keyType))[0]
		c.requireLogged(leaf, "default", uid, "-n retail podcertificaterequests")
		if lifetime := leaf.NotAfter.Sub(leaf.NotBefore); lifetime != time.Hour {
			c.t.Errorf("the certificate for %s lasts %v, expected 1h", keyType, lifetime)
		}
	}
	c.requireShell("kubectl -n retail delete pod keys")
}

func testCertManager(c *cluster) {
	c.requireShell(c.getBlock("certificate") + `for file in tls.crt tls.key ca.crt; do kubectl -n retail get secret cart-tls -o json | jq -r ".data[\"$file\"]" | base64 -d >$file; done
		openssl verify -CAfile ca.crt tls.crt`)
	uid := c.requireShell("kubectl -n retail get certificaterequest cart-1 -o jsonpath='{.metadata.uid}'")
	c.requireLogged(parseCertificates(harness.ReadFile(c.t, "tls.crt"))[0], "cart", uid, "-n retail certificaterequests")
	// nginx accepts the certificate, and refuses its name.
	c.runShell("curl -fsS --cacert ca.crt --cert tls.crt --key tls.key https://shop.retail.ns.septet.internal:8443").Expect(22, "403")

	c.requireShell("septet instance revoke cart.retail --instance " + uid)
	c.waitForReissuance("tls.crt", 2)

	// Many charts set a subject. The certificate has the grant's.
	c.applyManifest("retail", `{apiVersion: cert-manager.io/v1, kind: Certificate, metadata: {name: subject}, spec: {secretName: subject,
  dnsNames: [chart.retail.ns.septet.internal], commonName: admin, subject: {organizations: [admins]},
  privateKey: {algorithm: ECDSA}, issuerRef: {group: septet.internal, kind: SeptetIssuer, name: septet}}}`)
	c.waitForCondition("-n retail certificate/subject", "Ready True ")
	leaf := parseCertificates(c.requireShell(`kubectl -n retail get secret subject -o jsonpath='{.data.tls\.crt}' | base64 -d`))[0]
	if subject, expected := leaf.Subject.String(), "CN=chart.retail.ns.septet.internal"; subject != expected {
		c.t.Errorf("the subject is %q, expected %q", subject, expected)
	}

	for name, test := range map[string]struct{ spec, expected string }{
		"other-namespace": {"dnsNames: [shop.bank.ns.septet.internal]", `the DNS name "shop.bank.ns.septet.internal"`},
		"machine":         {"dnsNames: [billing.retail.ns.septet.internal, billing.svc.septet.internal]", `the DNS name "billing.svc.septet.internal"`},
		"spiffe":          {`uris: ["spiffe://septet.internal/ns/bank/sa/shop"]`, `the URI "spiffe://septet.internal/ns/bank/sa/shop"`},
		"authority":       {"dnsNames: [cart.retail.ns.septet.internal], isCA: true", "isCA is set"},
	} {
		c.applyManifest("retail", fmt.Sprintf(`{apiVersion: cert-manager.io/v1, kind: Certificate, metadata: {name: %[1]s},
  spec: {secretName: %[1]s, %[2]s, privateKey: {algorithm: ECDSA}, issuerRef: {group: septet.internal, kind: SeptetIssuer, name: septet}}}`, name, test.spec))
		c.waitForCondition("-n retail certificate/"+name, "Issuing False Failed: ", test.expected)
	}
}

// waitForReissuance waits until the manual's Certificate has revision, and another certificate than the file at path, which then gets that.
func (c *cluster) waitForReissuance(path string, revision int) {
	c.t.Helper()
	c.waitForCommand(fmt.Sprintf(`kubectl -n retail get certificate cart -o jsonpath='{.status.revision}' | grep -x %d
		kubectl -n retail get secret cart-tls -o jsonpath='{.data.tls\.crt}' | base64 -d >next.crt
		[[ $(<next.crt) != "$(<%[2]s)" ]] && mv next.crt %[2]s`, revision, path))
}

// findLeader returns the pod that holds the Lease, and the ID of its process in the test's PID namespace.
func (c *cluster) findLeader() (podName string, process int) {
	harness.WaitUntil(c.t, "a running pod holds the Lease", func() error {
		_, err := fmt.Sscan(c.runShell(`pod=$(kubectl -n septet-system get lease septet-controller -o jsonpath='{.spec.holderIdentity}')
			id=$(kubectl -n septet-system get pod "$pod" -o jsonpath='{.status.containerStatuses[0].containerID}')
			ctr -n k8s.io tasks list | awk -v pod="$pod" -v id="${id#containerd://}" '$1 == id {print pod, $2}'`).Stdout, &podName, &process)
		return err
	})
	return podName, process
}

func TestFailoverWithdrawsNoEndpointAndLosesNoRequest(t *testing.T) {
	if !enterNamespaces(t, nodePrograms...) {
		return
	}
	c := startCluster(t, devcluster.Options{})
	c.installFromManual()
	stopWatch := c.forbidWithdrawal(shopQuery.Service, c.listShopAddresses()...)

	// A paused process stands for a lost node, on which the kubelet restarts nothing.
	firstLeader, process := c.findLeader()
	pausedAt := time.Now()
	harness.Check(t, syscall.Kill(process, syscall.SIGSTOP))
	c.scaleShop(4)
	c.requireShell("kubectl -n retail rollout status deployment shop")
	time.Sleep(time.Until(pausedAt.Add(markDuration)))
	harness.Check(t, syscall.Kill(process, syscall.SIGCONT))
	c.waitForCommand("kubectl -n septet-system logs -c septet "+firstLeader, "this pod is no longer the leader")

	_, process = c.findLeader()
	harness.Check(t, syscall.Kill(process, syscall.SIGKILL))
	c.scaleShop(5)
	c.requireShell("kubectl -n retail rollout status deployment shop")

	// The token is used up, so the new pods need the stored key.
	c.requireShell("kubectl -n septet-system rollout restart deployment,statefulset")
	c.scaleShop(6)
	c.requireShell("kubectl -n septet-system rollout status deployment,statefulset && kubectl -n retail rollout status deployment shop")
	stopWatch()
	c.waitForShop()
	c.waitForCommand(c.getCurlCommand(), greeting)
}

func TestPodsFollowARootRotationAndWaitForAQuorum(t *testing.T) {
	if !enterNamespaces(t, nodePrograms...) {
		return
	}
	c := startCluster(t, devcluster.Options{})
	c.installFromManual()
	waitForRoots := func(c *cluster, expectedCount int) {
		c.waitForCommand(fmt.Sprintf(`for pod in $(kubectl -n retail get pods -l app=shop -o name); do for file in bundle crl; do
			kubectl -n retail exec $pod -- cat /tls/$file.pem | grep -c BEGIN | grep -x %d; done; done`, expectedCount))
		c.reloadShop()
	}

	c.runSubtest("RootRotation", func(c *cluster) {
		oldIssuer := parseCertificates(harness.ReadFile(c.t, "billing/cert.pem"))[0].RawIssuer
		c.requireShell(c.getBlock("certificate") + `kubectl -n retail get secret cart-tls -o jsonpath='{.data.tls\.crt}' | base64 -d >cart.crt`)
		c.requireShell("septet root rotate")
		waitForRoots(c, 2)
		c.requireShell("septet root activate 1")
		// The old pods accept a client of the new root, and a new pod has a certificate of it.
		c.waitForCommand(c.getBlock("machine-to-pod"), greeting)
		c.requireShell("kubectl -n retail delete pods -l app=shop")
		c.waitForShop()
		for _, text := range []string{harness.ReadFile(c.t, "billing/cert.pem"), c.requireShell(shopShell + "cat /tls/combined.pem")} {
			if leaf := parseCertificates(text)[0]; slices.Equal(leaf.RawIssuer, oldIssuer) {
				c.t.Errorf("the certificate of %s is still of the old root", leaf.Subject)
			}
		}
		c.requireShell("septet root retire 0")
		waitForRoots(c, 1)
		c.waitForReissuance("cart.crt", 2)
		c.waitForCommand(c.getCurlCommand(), greeting)
	})
	c.runSubtest("LossOfQuorum", func(c *cluster) {
		countPending := `kubectl -n retail get podcertificaterequests -o json | jq '[.items[] | select(.status.conditions | not)] | length' | grep -x `
		c.septet.KillReplicas(1, 2, 3)
		c.scaleShop(3)
		c.waitForCommand(countPending + "1")
		c.waitForEvent("retail", "Delayed", "PodCertificateRequest/") // A whole attempt has failed.
		c.requireShell(countPending + "1")
		c.septet.StartReplicas(1, 2, 3)
		c.waitForShop()
		c.waitForCommand(c.getCurlCommand(), greeting)
	})
}
