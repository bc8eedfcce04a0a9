package chaos

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/testing/history"
)

const (
	// A host that is silent for minMarkDelay is not marked down, and one that is silent for maxMarkDelay is.
	minMarkDelay, maxMarkDelay = 15 * time.Second, 30 * time.Second
	// claimGraceTime is how long a restarted agent keeps the endpoint of a job that has not returned, by docs/run.md.
	claimGraceTime = 6 * time.Second
	// hostClockError keeps the replicas' time after the start of the root's validity.
	hostClockError = 7 * time.Hour
)

// agentScenarios need Options.HasAgents.
var agentScenarios = []scenario{
	{"agent-restart", (*episode).runAgentRestart},
	{"dead-host", (*episode).runDeadHost},
	{"wrong-host-clocks", (*episode).runWrongHostClocks},
	{"full-outage", (*episode).runFullOutage},
	{"loss-behind-lying-relays", (*episode).runLossBehindLyingRelays},
}

// stopAgent kills or stops the agent, and starts it again once hold has returned. Its workloads' calls may fail meanwhile.
func (e *episode) stopAgent(ctx context.Context, a *agentHost, kills bool, hold func() error) error {
	down := &history.Event{Kind: history.KindDegraded, Start: history.Now(), Recorder: a.name, Text: "its agent is down"}
	defer e.appendInterval(&history.Event{
		Kind: history.KindDegraded, Start: down.Start, Recorder: a.name, ExcusedKinds: []history.Kind{history.KindAbsent}, Text: "its agent keeps the endpoints of ended jobs",
	})
	keepCount, err := len(e.repairs), e.checkRunning([]string{a.name})
	e.addFault(a.start, "%s is stopped, with SIGKILL: %v", a.name, kills)
	if kills {
		e.getProcess(a.name).Kill()
	} else {
		err = errors.Join(err, e.getProcess(a.name).Stop())
	}
	err = errors.Join(err, hold(), e.repairFaults(keepCount), a.waitUntilReady(ctx), sleep(ctx, reconnectTime))
	e.appendInterval(down)
	return errors.Join(err, sleep(ctx, claimGraceTime+time.Second-reconnectTime))
}

// runAgentRestart restarts each agent at once while two replicas lie. No endpoint of its configuration, of a job or of Consul's API may leave its service.
func (e *episode) runAgentRestart(ctx context.Context) error {
	err := e.injectLies(e.targets[:2]...)
	var finished sync.WaitGroup
	restartsEnded := make(chan struct{})
	start := history.Now()
	for _, a := range e.agents {
		// The runner's record is not degraded by the restart.
		w, i, address := &workloadRecorder{a, e.writer}, instance{service: jobService, id: fmt.Sprint("job-", e.random.Uint32()), address: drawAddress(e.random)}, drawAddress(e.random)
		finished.Go(func() { w.recordRun(ctx, i, false, func(*job) { <-restartsEnded }) })
		finished.Go(func() { w.recordConsulService(ctx, address, func() { <-restartsEnded }) })
		finished.Go(func() {
			<-restartsEnded
			for _, i := range a.configured {
				w.recordPresence(history.KindPresent, i, start)
			}
		})
	}
	err = errors.Join(err, sleep(ctx, maxRequestDelay))
	for _, a := range e.agents {
		err = errors.Join(err, e.stopAgent(ctx, a, e.random.IntN(2) == 0, func() error { return nil }))
	}
	close(restartsEnded)
	finished.Wait()
	return err
}

// runDeadHost kills an agent and its job, while two replicas lie. Another host must get the job's instance once the first is marked down, and no sooner.
func (e *episode) runDeadHost(ctx context.Context) error {
	position := e.random.IntN(len(e.agents))
	dead, successor := e.agents[position], e.agents[(position+1)%len(e.agents)]
	i := instance{service: jobService, id: fmt.Sprint("job-", e.random.Uint32()), address: drawAddress(e.random)}
	first, err := dead.startJob(ctx, i)
	if err != nil {
		return err
	}
	files := new(history.Event)
	return errors.Join(readCredentialFiles(first.directory, files), e.injectLies(e.targets[:2]...), e.stopAgent(ctx, dead, true, func() error {
		deathTime, w := history.Now(), &workloadRecorder{dead, e.writer}
		_ = first.stop(true) // It is killed.
		i.address = drawAddress(e.random)
		var second *job
		err := waitUntil(ctx, func(ctx context.Context) (err error) {
			second, err = successor.startJob(ctx, i)
			return err
		})
		if err != nil {
			return err
		}
		delay := history.Now().Sub(deathTime)
		e.printProgress("  %s has the instance after %.1f s", successor.name, delay.Seconds())
		// A short lease can lapse before the mark.
		if delay > maxMarkDelay+reconnectTime || delay < min(minMarkDelay, e.CertificateLifetime/3) {
			err = fmt.Errorf("the instance moved after %v, expected %v to %v", delay, minMarkDelay, maxMarkDelay)
		}
		err = errors.Join(err, waitUntilUnusable(ctx, files.Certificate, second.directory), second.stop(false), sleep(ctx, maxMarkDelay+presenceInterval-history.Now().Sub(deathTime)))
		for _, configured := range dead.configured {
			w.recordPresence(history.KindAbsent, configured, deathTime.Add(maxMarkDelay))
		}
		return err
	}))
}

// waitUntilUnusable waits until certificate is on a CRL in directory, unless it is about to expire.
func waitUntilUnusable(ctx context.Context, certificate []byte, directory string) error {
	leaf, err := x509.ParseCertificate(certificate)
	if err != nil || time.Until(leaf.NotAfter) < maxRequestDelay {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, maxRequestDelay)
	defer cancel()
	return waitUntil(ctx, func(context.Context) error {
		files := new(history.Event)
		err := readCredentialFiles(directory, files)
		lists, parseErr := history.ParsePEM(files.CRL, x509.ParseRevocationList)
		if err := errors.Join(err, parseErr); err != nil || len(lists) == 0 {
			return fmt.Errorf("%s has %d CRLs: %w", directory, len(lists), err)
		}
		if !slices.ContainsFunc(lists[0].RevokedCertificateEntries, func(entry x509.RevocationListEntry) bool { return entry.SerialNumber.Cmp(leaf.SerialNumber) == 0 }) {
			return fmt.Errorf("CRL %v omits the certificate %v of the moved instance", lists[0].Number, leaf.SerialNumber)
		}
		return nil
	})
}

// runWrongHostClocks sets the clocks of all replicas ahead and then back, so that every host is wrong relative to the cluster for a lifetime each.
func (e *episode) runWrongHostClocks(ctx context.Context) error {
	for _, offset := range []time.Duration{hostClockError, -hostClockError, 0} {
		clock := &history.Event{Kind: history.KindClock, Start: history.Now(), Offset: offset}
		degraded := &history.Event{Kind: history.KindDegraded, Start: clock.Start, Text: "all replicas' clocks step"}
		e.printProgress("  all replicas have the clock offset %v", offset)
		var err error
		for _, name := range e.replicaNames {
			err = errors.Join(err, e.writeLiarFile(name, clockOffsetFile, offset.String()))
		}
		// Each credential is replaced within one lifetime of the step.
		err = errors.Join(err, sleep(ctx, e.CertificateLifetime))
		_, healthErr := e.waitUntilHealthy(ctx, e.replicaNames)
		e.appendInterval(degraded)
		if offset != 0 {
			err = errors.Join(err, sleep(ctx, 3*e.CertificateLifetime/2))
		}
		if e.appendInterval(clock); errors.Join(err, healthErr) != nil {
			return errors.Join(err, healthErr)
		}
	}
	return nil
}

// runFullOutage kills every replica, relay and agent until all certificates have expired, and starts them in a random order.
func (e *episode) runFullOutage(ctx context.Context) error {
	return e.runDegraded(ctx, func() error {
		keepCount := len(e.repairs)
		err := errors.Join(e.injectCrash(e.listRunning()...), e.injectRelayCrash(relayNames), e.checkRunning(agentNames))
		for _, a := range e.agents {
			e.addFault(a.start, "%s is killed", a.name)
			e.getProcess(a.name).Kill()
		}
		outage := &history.Event{Kind: history.KindOutage, Start: history.Now()}
		err = errors.Join(err, sleep(ctx, e.CertificateLifetime+time.Second))
		e.appendInterval(outage)
		starts := e.repairs[keepCount:]
		e.random.Shuffle(len(starts), func(i, j int) { starts[i], starts[j] = starts[j], starts[i] })
		for len(e.repairs) > keepCount {
			err = errors.Join(err, e.repairFaults(len(e.repairs)-1), e.sleepUpTo(ctx, maxChurnTime))
		}
		startTime := time.Now()
		for _, a := range e.agents {
			err = errors.Join(err, a.waitUntilReady(ctx))
		}
		e.printProgress("  the agents are ready %.1f s after the last start", time.Since(startTime).Seconds())
		return err
	})
}

// runLossBehindLyingRelays lets the relays replay the dropped branch during and after a recovery.
func (e *episode) runLossBehindLyingRelays(ctx context.Context) (err error) {
	// The recovery repairs the faults of its own episode.
	lies := newEpisode(e.runner, e.random, "")
	err = errors.Join(lies.injectRelayLies([]string{"replay-replies", "replay-calls", "freeze-revocations"}), e.runRecoveryWithLoss(ctx), sleep(ctx, maxFaultTime), lies.repairFaults(0))
	for _, a := range e.agents {
		err = errors.Join(err, a.waitUntilReady(ctx))
	}
	return errors.Join(err, sleep(ctx, reconnectTime))
}
