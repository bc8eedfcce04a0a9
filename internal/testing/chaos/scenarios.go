package chaos

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/testing/history"
)

const (
	// reconnectTime is how long calls may still fail once a client can reach a healthy quorum again.
	reconnectTime = 5 * time.Second
	// minFaultTime exceeds the staleness bound, so that an affected resolver has to refuse or move.
	minFaultTime, maxFaultTime = 6 * time.Second, 10 * time.Second
	// Churn lasts for churnRoundCount faults of at most maxChurnTime.
	churnRoundCount, maxChurnTime = 12, 1500 * time.Millisecond
)

// A scenario injects faults into a healthy cluster, and removes them again.
type scenario struct {
	name string
	run  func(*episode, context.Context) error
}

var scenarios = []scenario{
	{"liars", (*episode).runLiars},
	{"mixed-faults", (*episode).runMixedFaults},
	{"disk-loss", (*episode).runDiskLoss},
	{"minority-partition", (*episode).runMinorityPartition},
	{"churn", (*episode).runChurn},
	{"quorum-loss", (*episode).runQuorumLoss},
	{"cold-restart", (*episode).runColdRestart},
	{"recovery", (*episode).runRecovery},
	{"recovery-with-loss", (*episode).runRecoveryWithLoss},
	{"hostile-hosts", (*episode).runHostileHosts},
	{"relay-faults", (*episode).runRelayFaults},
	{"lying-relays", (*episode).runLyingRelays},
	{"member-replacement", (*episode).runMemberReplacement},
	{"root-rotation", (*episode).runRootRotation},
	{"short-lived-clients", (*episode).runShortLivedClients},
}

// ListScenarios returns the names that Options.Scenarios accepts.
func ListScenarios(hasAgents bool) (names []string) {
	for index, s := range slices.Concat(scenarios, agentScenarios) {
		if hasAgents || index < len(scenarios) {
			names = append(names, s.name)
		}
	}
	return names
}

func (e *episode) sleepUpTo(ctx context.Context, maxDuration time.Duration) error {
	return sleep(ctx, time.Duration(e.random.Int64N(int64(maxDuration))))
}

func (e *episode) holdFaults(ctx context.Context) error {
	return errors.Join(sleep(ctx, minFaultTime), e.sleepUpTo(ctx, maxFaultTime-minFaultTime))
}

// tolerateFaults injects one fault into each of two replicas, and changes keys meanwhile.
func (e *episode) tolerateFaults(ctx context.Context, injectFirst func(...string) error) error {
	injectSecond := drawElement(e.random, e.injectLies, e.injectWrongClock, e.injectCrash, e.injectPause, e.injectIsolation, e.injectDiskLoss, e.injectRollback)
	return errors.Join(injectFirst(e.targets[0]), injectSecond(e.targets[1]), e.changeKeys(ctx), e.holdFaults(ctx))
}

func (e *episode) runLiars(ctx context.Context) error {
	return errors.Join(e.injectLies(e.targets[:2]...), e.holdFaults(ctx), e.changeKeys(ctx), sleep(ctx, minFaultTime/2))
}

func (e *episode) runMixedFaults(ctx context.Context) error {
	return e.tolerateFaults(ctx, drawElement(e.random, e.injectLies, e.injectWrongClock, e.injectCrash, e.injectPause, e.injectIsolation))
}

func (e *episode) runDiskLoss(ctx context.Context) error {
	return e.tolerateFaults(ctx, drawElement(e.random, e.injectDiskLoss, e.injectRollback))
}

// runMinorityPartition leaves one recorder with only two liars, or pauses it, while the others write.
func (e *episode) runMinorityPartition(ctx context.Context) error {
	name := drawElement(e.random, recorderNames...)
	defer e.appendInterval(&history.Event{Kind: history.KindDegraded, Start: history.Now(), Recorder: name, Text: "cut off from the quorum"})
	err := e.injectLies(e.targets[:2]...)
	if e.random.IntN(3) == 0 {
		err = errors.Join(err, e.injectPause(name))
	} else {
		e.injectPartition([]string{e.targets[0], e.targets[1], name}, "to and from", false)
	}
	return errors.Join(err, e.holdFaults(ctx), e.repairFaults(0), sleep(ctx, reconnectTime))
}

// runDegraded makes up to two replicas faulty and changes a key. It then calls disrupt, during which
// calls may fail, and requires the other replicas to recover while those two remain faulty.
func (e *episode) runDegraded(ctx context.Context, disrupt func() error) (err error) {
	faultyCount := e.random.IntN(3)
	for _, name := range e.targets[:faultyCount] {
		inject := drawElement(e.random, e.injectLies, e.injectLies, e.injectWrongClock, e.injectCrash, e.injectDiskLoss)
		err = errors.Join(err, inject(name))
	}
	err = errors.Join(err, e.changeKeys(ctx), e.sleepUpTo(ctx, maxChurnTime))
	if err != nil {
		return err
	}
	defer e.appendInterval(&history.Event{Kind: history.KindDegraded, Start: history.Now(), Text: "disruption and recovery"})
	if err := disrupt(); err != nil {
		return err
	}
	repairTime := time.Now()
	if _, err := e.waitUntilHealthy(ctx, e.targets[faultyCount:]); err != nil {
		return err
	}
	e.printProgress("  the other replicas serve after %.1f s", time.Since(repairTime).Seconds())
	return sleep(ctx, reconnectTime)
}

// runChurn disables any one to five replicas at a time, briefly and in quick succession.
func (e *episode) runChurn(ctx context.Context) error {
	return e.runDegraded(ctx, func() (err error) {
		keepCount, names := len(e.repairs), e.listRunning()
		for round := 0; round < churnRoundCount && err == nil; round++ {
			e.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
			inject := drawElement(e.random, e.injectCrash, e.injectCrash, e.injectPause, e.injectIsolation)
			err = errors.Join(inject(names[:1+e.random.IntN(5)]...), e.sleepUpTo(ctx, maxChurnTime), e.repairFaults(keepCount), e.sleepUpTo(ctx, maxChurnTime/3))
		}
		return err
	})
}

// runOutage removes the quorum with inject, for the time that hold takes.
func (e *episode) runOutage(ctx context.Context, inject func() error, hold func(context.Context) error) error {
	return e.runDegraded(ctx, func() error {
		keepCount := len(e.repairs)
		if err := inject(); err != nil {
			return err
		}
		outage := &history.Event{Kind: history.KindOutage, Start: history.Now(), Readable: len(e.listRunning()) > 0}
		err := hold(ctx)
		e.appendInterval(outage)
		return errors.Join(err, e.repairFaults(keepCount))
	})
}

// runQuorumLoss leaves four replicas, which include the faulty ones.
func (e *episode) runQuorumLoss(ctx context.Context) error {
	inject := drawElement(e.random, e.injectCrash, e.injectPause, e.injectSplit)
	return e.runOutage(ctx, func() error { return inject(e.targets[e.getQuorum()-1:]...) }, e.holdFaults)
}

// runColdRestart kills every replica until all certificates have expired.
func (e *episode) runColdRestart(ctx context.Context) error {
	return e.runOutage(ctx, func() error { return e.injectCrash(e.listRunning()...) }, func(ctx context.Context) error {
		return sleep(ctx, e.CertificateLifetime+time.Second)
	})
}

// listRunning returns the replicas that the episode has not killed.
func (e *episode) listRunning() []string {
	return slices.DeleteFunc(slices.Clone(e.targets), func(name string) bool { return e.isKilled[name] })
}
