package test

import (
	"testing"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

func TestCRLIsPublishedWithARevokedKeyAndNotServedWithoutAQuorum(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	// Without streamed lists, whatever the versions of the API server and of etcd.
	c := startCluster(t, devcluster.Options{}, "--feature-gates=WatchList=false")
	c.installWithoutPods()
	controller := c.startController(1)
	c.createNamespace("retail", "shop")
	c.requireShell("kubectl -n retail create configmap septet-trust")
	c.savePodChain(c.requestPodCertificate(c.createPod(newPod("retail", "shop", "shop"))), "shop.pem")
	c.waitForAcceptance("", "shop.pem")

	c.runSubtest("RevokedKey", func(c *cluster) {
		c.requireShell(`septet host revoke "$cluster"`)
		c.waitForRejection("", "shop.pem", "certificate revoked")
	})
	c.runSubtest("NoQuorum", func(c *cluster) {
		c.septet.KillReplicas(1, 2, 3)
		for _, path := range []string{"/crl.pem", "/readyz"} {
			c.waitForCommand("curl -sS -w '%{http_code}' "+getControllerURL(1)+path, "no quorum has confirmed the CRL", "503")
		}
		c.septet.StartReplicas(1, 2, 3)
		c.waitForRejection("", "shop.pem", "certificate revoked")
	})

	// This process never leads.
	harness.Check(t, controller.Stop())
	c.startControllerContainer(1)
	c.requireShell("kubectl -n retail delete configmap septet-trust && kubectl -n retail create configmap septet-trust && septet root rotate")
	c.waitForCommand("kubectl get clustertrustbundle septet.internal:pod:roots -o jsonpath='{.spec.trustBundle}' | grep -c BEGIN", "2\n")
	c.waitForRejection("", "shop.pem", "certificate revoked")
}

func TestNewControllerKeepsTheCRLOfAnRSARootThatCannotSign(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	c := startCluster(t, devcluster.Options{})
	c.installWithoutPods()
	c.dealRSARoot("root")
	c.requireShell("septet rsa certify root --timeout 1m")
	harness.Check(t, c.septet.InitReplica(harness.NewContext(t), 8))
	c.septet.StartReplicas(8)
	c.requireShell("septet member replace r3 " + c.septet.Path("r8", "member.toml"))
	c.waitForCommand("septet rsa list", "6 members have a share")
	first := c.startController(1)
	c.waitForCommand(`kubectl -n septet-system get configmap septet-trust-rsa -o jsonpath='{.data.crl\.pem}' | grep -c BEGIN`, "2\n")
	harness.Check(t, first.Stop())

	// Five members remain, of which four have an RSA share. None has signed the CRL that follows.
	c.septet.KillReplicas(4, 5)
	c.requireShell("septet cert issue billing --instance b1 --out billing && septet cert revoke billing")
	c.startController(2)
	c.waitForCommand("curl -fsS -o served.pem " + getControllerURL(2) + "/crl-rsa.pem")
	c.runShell("grep -c BEGIN served.pem").Expect(0, "2\n")
}
