package test

import (
	"testing"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

// The API server runs on, so the controller keeps its connection and its watches. With a watch cache, the API server itself would be stale.
func TestControllerFollowsARestoreOfEtcdThatItsConnectionSurvives(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	c := startCluster(t, devcluster.Options{}, "--watch-cache=false")
	c.installWithoutPods()
	c.createNamespace("retail", "shop")
	c.applyManifest("retail", formatService("shop"))
	c.requireShell("kubectl -n retail create configmap septet-trust")
	c.startController(1)
	kept := c.createReadyPod(newPod("retail", "kept", "shop"), "10.244.0.1")
	c.createReadyPod(newPod("retail", "deleted", "shop"), "10.244.0.2")
	c.savePodChain(c.requestPodCertificate(kept), "kept.pem")
	c.waitForAcceptance("", "kept.pem")
	c.requireShell("etcdctl snapshot save snapshot.db")

	// These writes exceed those of the Lease until the test's timeout, so the restored revision stays below that of each watch.
	c.requireShell(`for index in $(seq 1000); do echo "{apiVersion: v1, kind: Secret, metadata: {name: other-$index}}"; echo ---; done | kubectl create --validate=false -f -`)
	c.createReadyPod(newPod("retail", "lost", "shop"), "10.244.0.3")
	c.waitForAddresses(shopQuery, "10.244.0.1:8443", "10.244.0.2:8443", "10.244.0.3:8443")
	c.requireShell("septet instance revoke shop.retail --instance " + string(kept.UID))
	c.waitForRejection("", "kept.pem", "certificate revoked")

	c.etcd.Kill()
	harness.Run(t, "bash", "-c", `"$(command -v etcdutl || echo etcdctl)" snapshot restore snapshot.db --data-dir restored`).Expect(0)
	c.startProcess("etcd", "--data-dir=restored", "--unsafe-no-fsync")
	c.waitForCommand("kubectl -n retail delete pod deleted --force --ignore-not-found --wait=false")
	c.createReadyPod(newPod("retail", "new", "shop"), "10.244.0.4")
	c.waitForAddresses(shopQuery, "10.244.0.4:8443")
	c.waitForRejection("", "kept.pem", "certificate revoked")
}
