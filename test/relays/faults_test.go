package relays

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/testing/liar/relayliar"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/test/harness"
)

// markTime is how long a test waits for the mark of a host whose heartbeats are lost.
const markTime = heartbeat.Timeout + 2*heartbeat.Interval

func TestAgentsNeedNoConnectionToAReplica(t *testing.T) {
	f := startFleet(t, 0, false)
	f.requireOnlyRelaysAreCalled(func() {
		harness.Check(t, f.server.Stop())
		f.server.start()
		f.exerciseAgents()
		time.Sleep(2 * heartbeat.Interval)
	})
}

func TestAgentsStayBehindRelaysWhileTwoReplicasAndTheirDatacentersRelaysAreDown(t *testing.T) {
	f := startFleet(t, 0, false)
	stop := f.requireAgentsStayListed()
	f.KillReplicas(4, 5)
	for number := 1; number <= f.RelayCount; number++ {
		if f.GetRelayDatacenter(number) == "dc2" {
			f.Relay(number).Kill()
		}
	}
	f.requireOnlyRelaysAreCalled(f.exerciseAgents)
	stop()
}

func TestAgentsOutlastARestartOfEachRelayAndThenTheLossOfAll(t *testing.T) {
	testutil.SkipIfShort(t, "it waits for the heartbeat timeout")
	f := startFleet(t, 0, false)
	stop := f.requireAgentsStayListed()
	for number := 1; number <= f.RelayCount; number++ {
		harness.Check(t, f.Relay(number).Stop())
		f.startRelay(number)
		harness.Check(t, f.WaitUntilRelayListed(harness.NewContext(t), number))
	}
	f.requireOnlyRelaysAreCalled(f.exerciseAgents)
	for number := 1; number <= f.RelayCount; number++ {
		f.Relay(number).Pause()
	}
	markedAt := time.Now().Add(markTime)
	f.exerciseAgents()
	time.Sleep(time.Until(markedAt))
	f.client.waitUntilListed(f.server)
	stop()
}

func TestAgentsWorkBehindRelaysThatAllLie(t *testing.T) {
	t.Parallel()
	testutil.SkipIfShort(t, "each combination needs a cluster")
	for _, behaviours := range relayliar.ListCombinations() {
		t.Run(strings.Join(behaviours, ","), func(t *testing.T) {
			f := startFleet(t, 0, true)
			stop := f.requireAgentsStayListed()
			f.setBehaviours(behaviours...)
			harness.WaitUntil(t, "a relay has lied", func() error {
				if !f.hasLied(behaviours...) {
					return errors.New("no log counts a lie")
				}
				return nil
			})
			f.exerciseAgents()
			stop()
		})
	}
}

func TestRelaysNeitherMarkALiveHostNorKeepADeadOne(t *testing.T) {
	testutil.SkipIfShort(t, "it waits for the heartbeat timeout twice")
	f := startFleet(t, 0, true)
	stop := f.requireAgentsStayListed()
	f.setBehaviours("drop-heartbeats")
	f.requireOnlyRelaysAreCalled(func() { time.Sleep(markTime) }) // Datagrams need no connection.
	stop()
	f.setBehaviours("replay-calls", "flood-replicas")
	f.server.Kill()
	f.client.waitForAnswer(f.server.name, f.server.ip, false)
	for _, behaviour := range []string{"drop-heartbeats", "replay-calls", "flood-replicas"} {
		if !f.hasLied(behaviour) {
			t.Errorf("no relay has lied with %s", behaviour)
		}
	}
}

func TestAgentsAndRelaysStartBeforeTheReplicasAfterEveryCertificateHasExpired(t *testing.T) {
	testutil.SkipIfShort(t, "it waits for certificates to expire")
	const lifetime = 20 * time.Second
	f := startFleet(t, lifetime, false)
	f.KillReplicas()
	f.server.Kill()
	f.client.Kill()
	for number := 1; number <= f.RelayCount; number++ {
		f.Relay(number).Kill()
	}
	expired := f.server.waitForCertificate(0)
	time.Sleep(lifetime + time.Second)

	f.server.start()
	f.client.start()
	for number := 1; number <= f.RelayCount; number++ {
		f.startRelay(number)
	}
	f.StartReplicas()
	serial := f.server.waitForCertificate(expired.SerialNumber.Int64()).SerialNumber.Int64()
	f.client.waitUntilListed(f.server)
	f.requireOnlyRelaysAreCalled(func() { serial = f.server.waitForCertificate(serial).SerialNumber.Int64() })
}
