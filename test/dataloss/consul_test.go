package dataloss

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/test/harness"
)

// maxReadAge is the documented bound on the age of a read.
const maxReadAge = 5 * time.Second

// readConsulAPI returns the body of a GET of path below /v1, and an error unless its status is 200.
func readConsulAPI(t *testing.T, cluster *harness.Cluster, path string) (string, error) {
	host, err := config.LoadHost(cluster.HostConfigPath())
	harness.Check(t, err)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+host.Agent.ConsulListen+"/v1/"+path, nil)
	harness.Check(t, err)
	request.Header.Set("X-Consul-Token", strings.TrimSpace(harness.ReadFile(t, host.Agent.ConsulTokenFile)))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("status is %d, expected 200: %s", response.StatusCode, body)
	}
	return string(body), err
}

func TestConsulReadsFollowALossOfUnknownSize(t *testing.T) {
	t.Parallel()
	cluster, mirrorPath := harness.StartCluster(t, devcluster.Options{ServesAgentAPIs: true}), t.TempDir()
	cluster.RunSeptet("log", "mirror", mirrorPath, "--log", cluster.LogURL(1)).Expect(0)
	appendRequests(cluster, droppedRequestCount)
	cluster.StartReadyAgent()
	cluster.WaitForDNS("filler.svc", dns.RcodeSuccess)
	checkFirstAnswers := func(expectsFiller bool) {
		for _, path := range []string{"health/service/filler", "catalog/services"} {
			var body string
			harness.WaitUntil(t, path+" is answered", func() (err error) {
				body, err = readConsulAPI(t, cluster, path)
				return err
			})
			if strings.Contains(body, "filler") != expectsFiller {
				t.Errorf("%s gives %s, expected the presence of filler to be %t", path, body, expectsFiller)
			}
		}
	}
	checkFirstAnswers(true)

	recoverWithoutSizes(t, cluster, mirrorPath)
	cluster.WaitForDNS("filler.svc", dns.RcodeNameError)
	time.Sleep(maxReadAge)
	checkFirstAnswers(false)
}
