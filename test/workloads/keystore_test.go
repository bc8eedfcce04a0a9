//go:build linux

package workloads

import (
	"testing"

	"github.com/lomafreight/septet/test/harness"
)

// The endpoint appears only if Java reads both stores and the health check presents the instance's certificate.
func testJavaUsesKeyAndTrustStores(t *testing.T, cluster *harness.Cluster) {
	harness.RequirePrograms(t, "java", "curl")
	h := joinHost(t, cluster, "java", "dc1")
	h.configureAgent(formatService("java", "a", "127.0.0.1:6443") + "files.extra = ['keystore.p12', 'truststore.p12']\n" +
		"health = {http = 'https://127.0.0.1:6443/', interval = '500ms', timeout = '20s'}\n")
	h.startReadyAgent()
	h.runScript("stat -L -c '%n %a' java-tls/*.p12").Expect(0, "keystore.p12 600", "truststore.p12 644")
	harness.WriteFile(t, h.getPath("Server.java"), harness.ReadFile(t, "testdata/Server.java"))
	h.startScript("java", "exec "+getManualBlock(t, "java", "Server.java", "-XX:-UsePerfData -XX:+UseSerialGC -XX:TieredStopAtLevel=1 Server.java 6443"))
	waitForAddresses(t, "java.svc", "127.0.0.1")
	h.runScript("curl -ksS https://127.0.0.1:6443/ || echo refused").Expect(0, "refused")

	harness.Check(t, h.agent.Stop())
	h.runScript("echo original > store; mv store java-tls/keystore.p12").Expect(0)
	h.startAgent()
	h.waitForAgent("keystore.p12 is not overwritten")
	h.runScript("cat java-tls/keystore.p12").Expect(0, "original")
}
