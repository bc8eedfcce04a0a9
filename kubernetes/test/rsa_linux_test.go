package test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/kubernetes/internal/objects"
	"github.com/lomafreight/septet/test/harness"
)

// dealRSARoot adds a root, whose files it leaves in directory.
func (c *cluster) dealRSARoot(directory string) {
	c.requireShell(fmt.Sprintf("septet rsa prepare %[1]s.json && septet rsa deal %[1]s.json --out %[1]s && septet rsa add %[1]s --timeout 1m", directory))
}

// formatRootCommand applies the subcommand of `septet rsa` to the root with status.
func formatRootCommand(subcommand, status string) string {
	return fmt.Sprintf(`septet rsa %s "$(septet rsa list | grep 'is %s' | grep -oE '[0-9]+' | sed -n 1p)" --timeout 1m`, subcommand, status)
}

// formatVerifyCommand checks the chain in the file chainPath against each source of roots and CRLs for the issuer with suffix.
func formatVerifyCommand(suffix, chainPath string) string {
	return fmt.Sprintf(`kubectl get clustertrustbundle septet.internal:pod%[1]s:roots -o jsonpath='{.spec.trustBundle}' >projected.pem
		kubectl -n retail get configmap septet-trust%[1]s -o jsonpath='{.data.bundle\.pem}' >bundle.pem
		kubectl -n retail get configmap septet-trust%[1]s -o jsonpath='{.data.crl\.pem}' >crl.pem
		curl -fsS %[3]s/crl%[1]s.pem >served.pem
		openssl verify -crl_check -no-CApath -untrusted %[2]s -CAfile projected.pem -CRLfile served.pem %[2]s 2>&1 | sed 's/^/first /' || true
		openssl verify -crl_check -no-CApath -untrusted %[2]s -CAfile bundle.pem -CRLfile crl.pem %[2]s 2>&1 | sed 's/^/second /' || true`, suffix, chainPath, getControllerURL(1))
}

func (c *cluster) waitForAcceptance(suffix, chainPath string) {
	c.t.Helper()
	c.waitForCommand(formatVerifyCommand(suffix, chainPath), "first "+chainPath+": OK", "second "+chainPath+": OK")
}

func (c *cluster) waitForRejection(suffix, chainPath, cause string) {
	c.t.Helper()
	c.waitForCommand("{ "+formatVerifyCommand(suffix, chainPath)+"; } | grep -c '"+cause+"'", "2\n")
}

// savePodChain waits for the answer to request, and writes its chain to path.
func (c *cluster) savePodChain(request, path string) {
	c.t.Helper()
	c.waitForCondition(request, issuedCondition)
	c.requireShell("kubectl get " + request + " -o jsonpath='{.status.certificateChain}' >" + path)
}

func TestOnlyWorkloadsThatAskGetTheRSARoots(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	const dnsName = "shop.retail.ns.septet.internal"
	c := startCluster(t, devcluster.Options{})
	c.installCertManagerCRDs()
	c.installWithoutPods()
	c.startController(1)
	c.createNamespace("retail", "shop")
	c.requireShell("kubectl -n retail create configmap septet-trust && kubectl -n retail create configmap septet-trust-rsa")
	shop := newPod("retail", "shop", "shop")
	shop.Spec.Volumes[0].Projected.Sources[0].PodCertificate.SignerName += "-rsa"
	shop, plain := c.createPod(shop), c.createPod(newPod("retail", "plain", "shop"))

	c.runSubtest("Grant", func(c *cluster) {
		c.waitForCondition(c.requestPodCertificate(shop), "Denied True NotGranted: issuer rsa is outside")
		c.waitForCondition(c.requestFromIssuer("septet-rsa", "retail", "ungranted", dnsName, "Approved"), "Ready False Failed: issuer rsa is outside")
		c.grantController("--service '*.*' --issuer frost,rsa --dns-suffix example.com")
		forged := plain.DeepCopy()
		forged.Spec.Volumes = shop.Spec.Volumes
		c.waitForCondition(c.requestPodCertificate(forged), "Denied True PodMismatch")
	})
	c.runSubtest("ChainUnderCompanyCA", func(c *cluster) {
		request := c.requestPodCertificate(shop)
		c.waitForEvent("retail", "no active RSA root")
		c.requireNoCondition(request)
		c.savePodChain(c.requestPodCertificate(plain), "plain.pem")
		c.dealRSARoot("first")
		harness.SignWithCompanyCA(c.t, "first")
		c.requireShell("septet rsa certify first --chain first/signed.der --chain first/parents.pem --timeout 1m")
		c.savePodChain(request, "shop.pem")
		c.waitForAcceptance("-rsa", "shop.pem")
		c.waitForAcceptance("-rsa", "plain.pem")
		c.waitForAcceptance("", "plain.pem")
		c.waitForRejection("", "shop.pem", "unable to get local issuer")
		if count := strings.Count(harness.ReadFile(c.t, "crl.pem")+harness.ReadFile(c.t, "served.pem"), "BEGIN"); count != 2 {
			c.t.Errorf("the two sources for the default issuer have %d CRLs, expected one each", count)
		}

		request = c.requestFromIssuer("septet-rsa", "retail", "granted", dnsName, "Approved")
		c.waitForCondition(request, "Ready True Issued")
		c.requireShell(fmt.Sprintf(`kubectl get %[1]s -o jsonpath='{.status.certificate}' | base64 -d >managed.pem
			kubectl get %[1]s -o jsonpath='{.status.ca}' | base64 -d >managed-ca.pem
			for roots in managed-ca.pem first/root.pem; do openssl verify -no-CApath -CAfile $roots -untrusted managed.pem managed.pem; done`, request))
	})
	c.runSubtest("ExtraNames", func(c *cluster) {
		const extraName = "www.shop.example.com"
		requestName := func(request, name string) string {
			return c.requestFromIssuer("septet-rsa", "retail", request, dnsName+" "+name, "Approved")
		}
		c.waitForCondition(requestName("unannotated", extraName), "Ready False Failed: annotation septet.internal/extra-names of namespace retail")
		c.requireShell(c.getBlock("extra-names"))
		c.waitForCondition(requestName("foreign", "bank.example.com"), "bank.example.com is not within")
		c.waitForCondition(requestName("outside", "shop.example.org"), "extra name shop.example.org is outside the controller's grant")
		request := requestName("permitted", extraName)
		c.waitForCondition(request, "Ready True Issued")
		verifyName := "openssl verify -no-CApath -CAfile first/root.pem -verify_hostname " + extraName + " -untrusted named.pem named.pem"
		c.requireShell("kubectl get " + request + " -o jsonpath='{.status.certificate}' | base64 -d >named.pem && " + verifyName)
		if c.apis.PodRequest.Version == "v1alpha1" {
			return
		}
		named := newPod("retail", "named", "shop")
		volume := named.Spec.Volumes[0].Projected.Sources[0].PodCertificate
		volume.SignerName, volume.UserAnnotations = volume.SignerName+"-rsa", map[string]string{objects.ExtraNamesKey: extraName}
		c.savePodChain(c.requestPodCertificate(c.createPod(named)), "named.pem")
		c.requireShell(verifyName)
		forged := shop.DeepCopy()
		forged.Spec.Volumes = named.Spec.Volumes
		c.waitForCondition(c.requestPodCertificate(forged), "Denied True PodMismatch")
	})
	c.runSubtest("DealingAgain", func(c *cluster) {
		c.dealRSARoot("second")
		c.requireShell("septet rsa certify second --timeout 1m")
		c.waitForCommand("kubectl get clustertrustbundle septet.internal:pod-rsa:roots -o jsonpath='{.spec.trustBundle}' | grep -c BEGIN", "3\n")
		c.waitForCommand(formatRootCommand("activate", "pending"))
		c.savePodChain(c.requestPodCertificate(shop), "renewed.pem")
		if count := len(parseCertificates(harness.ReadFile(c.t, "renewed.pem"))); count != 1 {
			c.t.Fatalf("the chain has %d certificates, expected one of the self-signed root", count)
		}
		c.waitForAcceptance("-rsa", "renewed.pem")
		c.waitForAcceptance("-rsa", "shop.pem")
	})
	c.runSubtest("RevocationAndRetirement", func(c *cluster) {
		c.requireShell("septet instance revoke shop.retail --instance " + string(shop.UID))
		c.waitForRejection("-rsa", "shop.pem", "certificate revoked")
		c.waitForRejection("-rsa", "renewed.pem", "certificate revoked")
		c.waitForAcceptance("-rsa", "managed.pem")
		c.requireShell(formatRootCommand("retire", "retiring"))
		c.waitForRejection("-rsa", "managed.pem", "unable to get local issuer")
	})
}
