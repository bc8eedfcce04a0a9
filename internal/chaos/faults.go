package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/history"
	"github.com/lomafreight/septet/internal/liar"
	"github.com/lomafreight/septet/schema"
)

const (
	// reconnectTime is how long calls may still fail once a client can reach a healthy quorum again.
	reconnectTime = 5 * time.Second
	// minFaultTime exceeds the staleness bound, so that an affected resolver has to refuse or move.
	minFaultTime, maxFaultTime = 6 * time.Second, 10 * time.Second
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
	{"quorum-loss", (*episode).runQuorumLoss},
	{"cold-restart", (*episode).runColdRestart},
}

// ListScenarios returns the names that Options.Scenarios accepts.
func ListScenarios() (names []string) {
	for _, s := range scenarios {
		names = append(names, s.name)
	}
	return names
}

// An episode is one run of a scenario.
type episode struct {
	*runner
	random *rand.Rand
	// targets orders the replicas for faults. The first two are often the leader and its accomplice.
	targets []string
	// repairs holds what ends each active fault.
	repairs []func() error
}

func newEpisode(r *runner, random *rand.Rand, leader string) *episode {
	e := &episode{runner: r, random: random, targets: slices.Clone(replicaNames)}
	random.Shuffle(len(e.targets), func(i, j int) { e.targets[i], e.targets[j] = e.targets[j], e.targets[i] })
	for position := range 2 {
		name := []string{leader, getAccomplice(e.targets[0])}[position]
		if i := slices.Index(e.targets, name); random.IntN(3) > 0 && i >= 0 {
			e.targets[position], e.targets[i] = name, e.targets[position]
		}
	}
	return e
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// addFault announces a fault that is about to start, and records it once repair has ended it.
func (e *episode) addFault(repair func() error, format string, arguments ...any) {
	event := &history.Event{Kind: history.KindFault, Start: history.Now(), Text: fmt.Sprintf(format, arguments...)}
	e.printProgress("  %s", event.Text)
	e.repairs = append(e.repairs, func() error {
		defer e.appendInterval(event)
		return repair()
	})
}

// repairFaults ends all faults but the first keepCount.
func (e *episode) repairFaults(keepCount int) (err error) {
	for _, repair := range e.repairs[keepCount:] {
		err = errors.Join(err, repair())
	}
	e.repairs = e.repairs[:keepCount]
	return err
}

func (e *episode) holdFaults(ctx context.Context) error {
	return sleep(ctx, minFaultTime+time.Duration(e.random.Int64N(int64(maxFaultTime-minFaultTime))))
}

func (e *episode) injectLiarFile(name, file, content string) error {
	e.addFault(func() error { return errors.Join(e.checkRunning([]string{name}), os.Remove(e.Path(name, file))) }, "%s has %s %s", name, file, content)
	return e.writeLiarFile(name, file, content)
}

// injectLies gives each named replica the same one to four behaviours.
func (e *episode) injectLies(names ...string) (err error) {
	behaviours := liar.ListBehaviours()
	e.random.Shuffle(len(behaviours), func(i, j int) { behaviours[i], behaviours[j] = behaviours[j], behaviours[i] })
	behaviours = behaviours[:1+e.random.IntN(4)]
	for _, name := range names {
		err = errors.Join(err, e.injectLiarFile(name, behaviourFile, strings.Join(behaviours, ",")))
	}
	return err
}

func (e *episode) injectWrongClock(names ...string) (err error) {
	for _, name := range names {
		err = errors.Join(err, e.injectLiarFile(name, clockOffsetFile, drawElement(e.random, "-8760h", "-7h", "-15s", "15s", "7h", "8760h")))
	}
	return err
}

func (e *episode) injectCrash(names ...string) error {
	if err := e.checkRunning(names); err != nil {
		return err
	}
	for _, name := range names {
		canLie := e.random.IntN(3) > 0 || e.hasLiarFile(name)
		e.addFault(func() error { return e.startReplica(name, canLie) }, "%s is killed", name)
		e.getProcess(name).Kill()
	}
	return nil
}

func (e *episode) hasLiarFile(name string) bool {
	_, err := os.Stat(e.Path(name, behaviourFile))
	return err == nil
}

func (e *episode) injectPause(names ...string) error {
	for _, name := range names {
		process := e.getProcess(name)
		e.addFault(func() error { process.Resume(); return nil }, "%s is paused", name)
		for process.Pause(); process.Running() && !isStopped(process.PID()); {
			time.Sleep(time.Millisecond)
		}
	}
	return nil
}

// injectDiskLoss restarts replicas at once with empty data directories.
func (e *episode) injectDiskLoss(names ...string) (err error) {
	for _, name := range names {
		e.addFault(func() error { return nil }, "%s loses its data", name)
		e.getProcess(name).Kill()
		path := e.Path(name, "data")
		err = errors.Join(err, os.RemoveAll(path), os.Mkdir(path, 0o700), e.startReplica(name, false))
	}
	return err
}

// injectPartition separates side from the other replicas, and from the recorders unless
// replicasOnly is set. The direction is "to", "from" or "to and from".
func (e *episode) injectPartition(side []string, direction string, replicasOnly bool) {
	others := slices.Clone(replicaNames)
	if !replicasOnly {
		others = append(others, recorderNames...)
	}
	others = slices.DeleteFunc(others, func(name string) bool { return slices.Contains(side, name) })
	reset := e.random.IntN(2) == 0
	e.addFault(func() error { e.network.unblockAll(reset); return nil }, "%v has no traffic %s %v", side, direction, others)
	if direction != "from" {
		e.network.block(side, others)
	}
	if direction != "to" {
		e.network.block(others, side)
	}
}

func (e *episode) injectIsolation(names ...string) error {
	e.injectPartition(names, drawElement(e.random, "to", "from", "to and from"), e.random.IntN(2) == 0)
	return nil
}

// changeKeys makes an honest replica rotate its signing key, or starts a resharing.
func (e *episode) changeKeys(ctx context.Context) error {
	name := drawElement(e.random, e.targets[2:]...)
	var operation schema.Operation = &schema.RequireRotation{Member: name}
	description := name + " is told to rotate its key"
	if e.random.IntN(4) == 0 {
		operation, description = &schema.RefreshShares{}, "the shares are refreshed"
	}
	e.addFault(func() error { return nil }, "%s", description)
	author, authorErr := config.LoadPrivateKey(e.AdminKeyPath(1))
	approver, approverErr := config.LoadPrivateKey(e.AdminKeyPath(2))
	if err := errors.Join(authorErr, approverErr); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	_, err := e.observer.Execute(ctx, operation, author, approver)
	return err
}

// tolerateFaults injects one fault into each of two replicas, and changes keys meanwhile.
func (e *episode) tolerateFaults(ctx context.Context, injectFirst func(...string) error) error {
	injectSecond := drawElement(e.random, e.injectLies, e.injectWrongClock, e.injectCrash, e.injectPause, e.injectIsolation, e.injectDiskLoss)
	return errors.Join(injectFirst(e.targets[0]), injectSecond(e.targets[1]), e.changeKeys(ctx), e.holdFaults(ctx))
}

func (e *episode) runLiars(ctx context.Context) error {
	return errors.Join(e.injectLies(e.targets[:2]...), e.holdFaults(ctx), e.changeKeys(ctx), sleep(ctx, minFaultTime/2))
}

func (e *episode) runMixedFaults(ctx context.Context) error {
	return e.tolerateFaults(ctx, drawElement(e.random, e.injectLies, e.injectWrongClock, e.injectCrash, e.injectPause, e.injectIsolation))
}

func (e *episode) runDiskLoss(ctx context.Context) error {
	return e.tolerateFaults(ctx, e.injectDiskLoss)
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

// runOutage makes up to two replicas lie, removes the quorum with inject for the time that hold
// takes, and then requires the honest replicas to recover while the liars go on.
func (e *episode) runOutage(ctx context.Context, inject func() error, hold func(context.Context) error) error {
	liarCount := e.random.IntN(3)
	if err := e.injectLies(e.targets[:liarCount]...); err != nil {
		return err
	}
	defer e.appendInterval(&history.Event{Kind: history.KindDegraded, Start: history.Now(), Text: "outage and recovery"})
	if err := inject(); err != nil {
		return err
	}
	outage := &history.Event{Kind: history.KindOutage, Start: history.Now()}
	err := hold(ctx)
	e.appendInterval(outage)
	if err = errors.Join(err, e.repairFaults(liarCount)); err != nil {
		return err
	}
	if _, err := e.waitUntilHealthy(ctx, e.targets[liarCount:]); err != nil {
		return err
	}
	e.printProgress("  the honest replicas serve %.1f s after the outage", history.Now().Sub(outage.End).Seconds())
	return sleep(ctx, reconnectTime)
}

// runQuorumLoss leaves four replicas, which include the liars.
func (e *episode) runQuorumLoss(ctx context.Context) error {
	injectSplit := func(names ...string) error {
		e.injectPartition(names, "to and from", true)
		return nil
	}
	inject := drawElement(e.random, e.injectCrash, e.injectPause, injectSplit)
	return e.runOutage(ctx, func() error { return inject(e.targets[4:]...) }, e.holdFaults)
}

// runColdRestart kills every replica until all certificates have expired.
func (e *episode) runColdRestart(ctx context.Context) error {
	return e.runOutage(ctx, func() error { return e.injectCrash(e.targets...) }, func(ctx context.Context) error {
		return sleep(ctx, e.CertificateLifetime+time.Second)
	})
}
