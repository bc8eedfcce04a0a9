package consul

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lomafreight/septet/internal/testing/testutil"
)

const (
	webBody                 = `{"Name": "web", "Address": "10.0.0.1", "Port": 80, "Check": {"TTL": "20s", "Status": "passing", "DeregisterCriticalServiceAfter": "1m"}}`
	passingWeb, criticalWeb = "web web 10.0.0.1:80 passing", "web web 10.0.0.1:80 critical"
)

func (f *fixture) registerWeb() { f.requireStatus(http.StatusOK, "service/register", webBody) }

func TestRegistrationsWithoutAQuorumFailTogetherAndLeaveNothing(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.registerWeb()
		f.setClusterDown(true)
		start := time.Now()
		var calls sync.WaitGroup
		for number := range 24 {
			body := fmt.Sprintf(`{"ID": "%d", "Name": "task", "Address": "10.0.0.2", "Port": 80}`, number%12)
			calls.Go(func() { f.requireStatus(http.StatusServiceUnavailable, "service/register", body) })
		}
		calls.Go(func() { f.requireStatus(http.StatusServiceUnavailable, "service/register", webBody) })
		calls.Wait()
		if elapsed := time.Since(start); elapsed != changeTimeout || len(f.registry.services) != 1 {
			t.Errorf("the calls took %v of virtual time and left %d services, expected %v and 1", elapsed, len(f.registry.services), changeTimeout)
		}
		f.setClusterDown(false)
		f.requireEndpoints(passingWeb)
	})
}

func TestFailedCheckOvertakesARegistrationThatAwaitsTheCluster(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.registerWeb()
		f.setClusterDown(true)
		var calls sync.WaitGroup
		calls.Go(func() { f.requireStatus(http.StatusOK, "service/register", strings.Replace(webBody, "80", "81", 1)) })
		synctest.Wait()
		f.requireStatus(http.StatusOK, "check/fail/service:web", "")
		f.requireStatus(http.StatusConflict, "service/register", `{"Name": "db", "Address": "10.0.0.1", "Port": 1, "Check": {"CheckID": "service:web", "TTL": "1s"}}`)
		synctest.Wait()
		f.setClusterDown(false)
		f.requireEndpoints("web web 10.0.0.1:81 critical")
		calls.Wait()
		f.restartAgent(0)
		f.requireEndpoints("web web 10.0.0.1:81 critical")
	})
}

func TestConfirmedFailureSurvivesAnImmediateRestart(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.registerWeb()
		f.requireStatus(http.StatusOK, "check/fail/service:web", "")
		f.restartAgent(0)
		time.Sleep(5 * time.Second)
		f.requireEndpoints(criticalWeb)
	})
}

func TestFailedSaveIsReportedAndRepeated(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.registerWeb()
		f.setDiskBroken(true)
		f.requireStatus(http.StatusServiceUnavailable, "check/fail/service:web", "")
		f.requireEndpoints(criticalWeb)
		time.Sleep(time.Second)
		problems := f.registry.ListProblems()
		f.setDiskBroken(false)
		time.Sleep(time.Second)
		if remaining := f.registry.ListProblems(); len(problems) != 1 || len(remaining) != 0 {
			t.Errorf("the problems are %q and after the repair %q, expected one and none", problems, remaining)
		}
		f.restartAgent(0)
		time.Sleep(5 * time.Second)
		f.requireEndpoints(criticalWeb)
	})
}

func TestRestartDoesNotExtendATTL(t *testing.T) {
	for _, isFromLastRelease := range []bool{false, true} {
		runWithFixture(t, func(f *fixture) {
			f.registerWeb()
			if path := filepath.Join(f.directory, formatFileName("web")); isFromLastRelease {
				content := regexp.MustCompile(`,"ExpiresAt":"[^"]*"`).ReplaceAll(testutil.Must(os.ReadFile(path)), nil)
				testutil.RequireNoError(f.t, os.WriteFile(path, content, 0o600))
			}
			f.restartAgent(0)
			time.Sleep(15 * time.Second)
			f.requireEndpoints(passingWeb)
			f.restartAgent(10 * time.Second)
			f.requireEndpoints(criticalWeb)
		})
	}
}

func TestRegistrationRestartsTheTimersOfItsChecks(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.registerWeb()
		time.Sleep(15 * time.Second)
		f.registerWeb()
		time.Sleep(15 * time.Second)
		f.requireEndpoints(passingWeb)
		time.Sleep(time.Minute)
		f.registerWeb()
		time.Sleep(55 * time.Second)
		f.requireEndpoints(criticalWeb)
		time.Sleep(10 * time.Second)
		f.requireEndpoints()
	})
}

func TestRegistrationRestartsOnlyAProbeThatHasFailed(t *testing.T) {
	for status, isRestarted := range map[checkStatus]bool{passing: false, critical: true} {
		service, checks, _ := parseService(`{"Name": "web", "Port": 80, "Check": {"TCP": "127.0.0.1:1", "Interval": "1s"}}`)
		edit := &change{definition: service, addedChecks: checks}
		previous := edit.buildRegistration(nil)
		previous.Checks[0].Status = status
		if actual := edit.buildRegistration(previous).Checks[0] != previous.Checks[0]; actual != isRestarted {
			t.Errorf("the restart of a %s probe is %v, expected %v", status, actual, isRestarted)
		}
	}
}

func TestRegistrationDoesNotCommitAProbeResultFromBeforeTheStart(t *testing.T) {
	probeEnded := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-probeEnded }))
	defer server.Close()
	defer close(probeEnded)
	f := newFixture(t)
	body := fmt.Sprintf(`{"Name": "web", "Address": "10.0.0.1", "Port": 80, "Check": {"HTTP": %q, "Interval": "1h", "Timeout": "1h", "Status": "passing"}}`, server.URL)
	f.requireStatus(http.StatusOK, "service/register", body)
	f.stopAgent()
	f.startAgent()
	f.requireStatus(http.StatusOK, "service/register", body)
	f.stopAgent()
	if actual := f.cluster.listCommitted(); len(actual) != 1 || actual[0] != criticalWeb {
		t.Errorf("the endpoints are %q, expected %q until a probe has ended", actual, criticalWeb)
	}
}
