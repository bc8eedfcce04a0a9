//go:build linux

// Package workloads runs unmodified clients against a cluster, as docs/workloads.md describes them.
//
// Invariant: each top-level test runs in its own process, network and mount namespace. No client can reach anything
// but loopback, fixed ports are free, and /etc/resolv.conf names an agent for these processes only.
package workloads

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/test/harness"
)

const (
	// resolverAddress is where glibc, and so every client, sends its queries.
	resolverAddress = "127.0.0.1:53"
	// manualAddress is the address of the manual's host.
	manualAddress = "10.1.0.7"

	exitRejected, exitNotFound = 3, 5
)

// startCluster returns a cluster, and a host in datacenter dc1 whose agent is the system's resolver.
func startCluster(t *testing.T, certificateLifetime time.Duration) (*harness.Cluster, *host) {
	return startClusterWithOptions(t, devcluster.Options{CertificateLifetime: certificateLifetime})
}

func startClusterWithOptions(t *testing.T, options devcluster.Options) (*harness.Cluster, *host) {
	if namespaceErr != nil {
		testutil.SkipForMissingRequirement(t, "cannot create a network and mount namespace: "+namespaceErr.Error())
	}
	cluster := harness.StartCluster(t, options)
	resolver := joinHost(t, cluster, "resolver", "dc1")
	resolver.configureAgent(fmt.Sprintf("[agent]\ndns_listen = %q\nstale_zone = true\n", resolverAddress))
	resolver.startReadyAgent()
	return cluster, resolver
}

// getManualBlock returns a code block of docs/workloads.md, after replacing pairs of strings in it.
// The directory of a host stands for /srv, and has the configuration of nginx.
func getManualBlock(t *testing.T, name string, replacements ...string) string {
	replacements = append(replacements, "/srv/", "", `"nginx", `, `"nginx", "-e", "stderr", "-p", "..", "-c", "nginx.conf", `)
	return strings.NewReplacer(replacements...).Replace(harness.ReadManualBlock(t, "../../docs/workloads.md", name))
}

func TestWorkloads(t *testing.T) {
	// A certificate is renewed 6 to 12 s after its issuance, and the CRL is fetched every 3 s.
	cluster, _ := startCluster(t, 30*time.Second)
	grant := getManualBlock(t, "grant", `"wiki"`, `"wiki", "@pages", "`+longService+`"`)
	cluster.RunSeptet("apply", harness.WriteFile(t, cluster.Path("groups.toml"), grant), "--timeout", harness.Timeout.String()).Expect(0)
	// The subtests mostly wait for renewals, so they all run at once, whatever -parallel says.
	var group sync.WaitGroup
	for name, test := range map[string]func(*testing.T, *harness.Cluster){
		"NginxServesMutualTLSAcrossRenewals": testNginxServesMutualTLSAcrossRenewals,
		"WorkloadAPIStreamsRenewals":         testWorkloadAPIStreamsRenewals,
		"WorkloadAPIDeniesUnmappedCaller":    testWorkloadAPIDeniesUnmappedCaller,
		"RunGivesAnIdentityAndAName":         testRunGivesAnIdentityAndAName,
		"RunPassesOnUncommonSignals":         testRunPassesOnUncommonSignals,
		"RunSurvivesARestartOfTheAgent":      testRunSurvivesARestartOfTheAgent,
		"RunRefusalsAffectNoOtherInstance":   testRunRefusalsAffectNoOtherInstance,
		"RustlsAcceptsTheCertificates":       testRustlsAcceptsTheCertificates,
		"ACME":                               testACME,
		"GoClientRenewsAndAuthorizes":        testGoClientRenewsAndAuthorizes,
		"GoExamplesRun":                      testGoExamplesRun,
		"HealthChecksWithdrawAndRestore":     testHealthChecksWithdrawAndRestore,
		"IdleConnectionsWithdrawNoEndpoint":  testIdleConnectionsWithdrawNoEndpoint,
		"AgentRecoversAfterLongAbsence":      testAgentRecoversAfterLongAbsence,
		"AgentReloadsServices":               testAgentReloadsServices,
		"JavaUsesKeyAndTrustStores":          testJavaUsesKeyAndTrustStores,
		"EtcdClusterStartsWithHealthChecks":  testEtcdClusterStartsWithHealthChecks,
		"LocalServicesResolveLocally":        testLocalServicesResolveLocally,
		"Servers":                            testServers,
		"Revocation":                         testRevocation,
	} {
		group.Go(func() { t.Run(name, func(t *testing.T) { test(t, cluster.ForTest(t)) }) })
	}
	group.Wait()
}
