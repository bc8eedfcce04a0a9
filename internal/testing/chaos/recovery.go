package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/history"
	"github.com/lomafreight/septet/schema"
)

// lostWriteTime is how long the cluster commits entries that a recovery then drops.
const lostWriteTime = 2 * time.Second

// runRecovery kills every replica right after a commit and empties three data directories. The
// recovery must keep every entry.
func (e *episode) runRecovery(ctx context.Context) error {
	if err := e.waitUntilSettled(ctx, e.replicaNames); err != nil {
		return err
	}
	defer e.appendInterval(&history.Event{Kind: history.KindDegraded, Start: history.Now(), Text: "admin recovery"})
	if _, err := e.loseDataAndRecover(ctx, nil); err != nil {
		return err
	}
	return sleep(ctx, reconnectTime)
}

// runRecoveryWithLoss commits entries on five replicas only, of which three lose their data and two
// are abandoned. Those two must then exit, and rejoin with empty data directories.
func (e *episode) runRecoveryWithLoss(ctx context.Context) (err error) {
	if err := e.waitUntilSettled(ctx, e.replicaNames); err != nil {
		return err
	}
	abandoned, survivors := e.targets[e.getBlockingCount():e.getQuorum()], e.targets[e.getQuorum():]
	loss := &history.Event{Kind: history.KindLoss, Start: history.Now()}
	// The checker allows the loss of no write from before loss.Start, so the survivors must have caught up with those.
	heldReceipt, err := e.waitForProbeReceipt(ctx)
	if err == nil {
		err = e.waitForStatuses(ctx, survivors, func(status *client.Status) bool { return status.Size >= heldReceipt.Head.Size })
	}
	if err != nil {
		return err
	}
	if err := errors.Join(e.injectCrash(survivors...), sleep(ctx, lostWriteTime)); err != nil {
		return err
	}
	degraded := &history.Event{Kind: history.KindDegraded, Start: history.Now(), Text: "admin recovery with a loss"}
	loss.KeptSize, err = e.loseDataAndRecover(ctx, abandoned, heldReceipt)
	err = errors.Join(err, sleep(ctx, reconnectTime))
	e.appendInterval(degraded)
	if loss.KeptSize > 0 {
		// An abandoned replica serves its last checkpoint until a peer proves the recovery to it.
		defer e.appendInterval(loss)
	}
	for _, name := range abandoned {
		if err == nil {
			err = e.rejoinAbandoned(ctx, name)
		}
	}
	return err
}

// loseDataAndRecover restarts all replicas but the abandoned ones, the first three targets without
// their data, and recovers the cluster. It returns the size of the tree that the admins have signed.
func (e *episode) loseDataAndRecover(ctx context.Context, abandoned []string, earlierReceipts ...*schema.Receipt) (keptSize int64, err error) {
	receipt, err := e.waitForProbeReceipt(ctx)
	if err != nil {
		return 0, err
	}
	isAbandoned := func(name string) bool { return slices.Contains(abandoned, name) }
	if err := errors.Join(e.checkRunning(abandoned), e.injectCrash(slices.DeleteFunc(e.listRunning(), isAbandoned)...)); err != nil {
		return 0, err
	}
	for _, name := range abandoned {
		e.addFault(func() error { return nil }, "%s is killed and abandoned", name)
		e.getProcess(name).Kill()
	}
	outage, learners := &history.Event{Kind: history.KindOutage, Start: history.Now()}, e.targets[:e.getBlockingCount()]
	for _, name := range learners {
		err = errors.Join(err, e.emptyDataDirectory(name))
	}
	err = errors.Join(err, e.repairFaults(0))
	if err != nil {
		return 0, err
	}
	participants := slices.DeleteFunc(slices.Clone(e.replicaNames), isAbandoned)
	err = e.waitForStatuses(ctx, participants, func(status *client.Status) bool {
		return (status.LearnerMark != nil) == slices.Contains(learners, status.Name)
	})
	if err != nil {
		return 0, err
	}
	requestPath, keptSize, err := e.signRecovery(ctx, append(earlierReceipts, receipt), abandoned)
	e.appendInterval(outage)
	if err != nil {
		return 0, err
	}
	signed, err := loadRecoveryEvent(requestPath)
	if err != nil {
		return 0, err
	}
	defer e.appendInterval(signed)
	submitTime := time.Now()
	if _, err := e.runCommand(ctx, "request", "submit", requestPath, commandTimeout); err != nil {
		return keptSize, err
	}
	if _, err := e.waitUntilHealthy(ctx, participants); err != nil {
		return keptSize, err
	}
	e.printProgress("  the replicas serve %.1f s after the recovery to size %d; the receipt has size %d", time.Since(submitTime).Seconds(), keptSize, receipt.Head.Size)
	return keptSize, e.waitUntilSettled(ctx, participants)
}

func (e *episode) waitForProbeReceipt(ctx context.Context) (receipt *schema.Receipt, err error) {
	err = waitUntil(ctx, func(ctx context.Context) (err error) {
		receipt, err = e.issueProbeCertificate(ctx)
		return err
	})
	return receipt, err
}

func (e *episode) issueProbeCertificate(ctx context.Context) (*schema.Receipt, error) {
	certificate, err := e.observer.Issue(ctx, client.IssueRequest{Name: probeName, PublicKey: client.GenerateSigningKey().Public()})
	if err != nil {
		return nil, err
	}
	return certificate.Receipt, nil
}

// signRecovery follows docs/runbooks/recovery.md up to the submission. If members are abandoned, the
// command must first refuse without each of the flags that accept a loss.
func (e *episode) signRecovery(ctx context.Context, receipts []*schema.Receipt, abandoned []string) (requestPath string, keptSize int64, err error) {
	directory, err := os.MkdirTemp(e.Path(), "recovery")
	if err != nil {
		return "", 0, err
	}
	requestPath = filepath.Join(directory, "recovery.pem")
	arguments := []string{"recover", "--admin-key", e.AdminKeyPath(1), "--out", requestPath}
	for index, receipt := range receipts {
		receiptPath := filepath.Join(directory, fmt.Sprint(index, ".tlog-proof"))
		text, err := e.observer.Chain().FormatReceipt(receipt)
		if err := errors.Join(err, os.WriteFile(receiptPath, text, 0o644)); err != nil {
			return "", 0, err
		}
		arguments = append(arguments, "--receipt", receiptPath)
	}
	if len(abandoned) > 0 {
		for _, flag := range [][]string{{"--abandon", strings.Join(abandoned, ",")}, {"--accept-loss"}} {
			if _, err := e.runCommand(ctx, arguments...); err == nil || !strings.Contains(err.Error(), flag[0]) {
				return "", 0, errors.Join(fmt.Errorf("septet recover did not ask for %s", flag[0]), err)
			}
			arguments = append(arguments, flag...)
		}
	}
	if _, err := e.runCommand(ctx, arguments...); err != nil {
		return "", 0, err
	}
	var output []byte
	for _, command := range [][]string{{"request", "sign", requestPath, "--admin-key", e.AdminKeyPath(2)}, {"request", "show", requestPath}} {
		output, err = e.runCommand(ctx, command...)
		if err != nil {
			return "", 0, err
		}
	}
	_, sizeText, _ := strings.Cut(string(output), "the tree of size ")
	_, err = fmt.Sscan(sizeText, &keptSize)
	if err != nil || strings.Contains(string(output), "LOSE") != (len(abandoned) > 0) {
		return "", 0, fmt.Errorf("recovery that abandons %v is shown as %q", abandoned, output)
	}
	return requestPath, keptSize, nil
}

// loadRecoveryEvent returns the signed terms in the file at requestPath, so that the checker need not trust the log for them.
func loadRecoveryEvent(requestPath string) (*history.Event, error) {
	file, err := config.LoadRequestFile(requestPath)
	if err != nil {
		return nil, err
	}
	plan := &file.Recovery.Plan
	return &history.Event{Kind: history.KindRecovery, Start: history.Now(), KeptSize: plan.Kept.Size, LostSize: plan.LostSize}, nil
}

// rejoinAbandoned starts a replica that holds dropped entries, and empties its data once it has exited.
func (e *episode) rejoinAbandoned(ctx context.Context, name string) error {
	if err := e.startReplica(name, false); err != nil {
		return err
	}
	err := waitUntil(ctx, func(context.Context) error {
		if process := e.getProcess(name); process.Running() || !strings.Contains(process.ReadLogTail(5), "an admin recovery has dropped") {
			return fmt.Errorf("%s has not exited because of its dropped entries:\n%s", name, process.ReadLogTail(5))
		}
		return nil
	})
	if err != nil {
		return err
	}
	return e.injectDiskLoss(name)
}

// waitUntilSettled waits until the named replicas have finished the key rotations of rejoining.
func (c *cluster) waitUntilSettled(ctx context.Context, names []string) error {
	return c.waitForStatuses(ctx, names, func(status *client.Status) bool {
		return status.LearnerMark == nil && status.RecoveryPhase == "" &&
			!slices.ContainsFunc(status.CeremonyWaitingFor, func(name string) bool { return slices.Contains(names, name) })
	})
}

func (c *cluster) waitForStatuses(ctx context.Context, names []string, isExpected func(*client.Status) bool) error {
	return waitUntil(ctx, func(ctx context.Context) error {
		members, err := c.observer.GetStatus(ctx)
		for _, member := range members {
			switch name := member.Member.Name; {
			case !slices.Contains(names, name):
			case member.Err != nil:
				err = errors.Join(err, fmt.Errorf("%s: %w", name, member.Err))
			case !isExpected(member.Status):
				err = errors.Join(err, fmt.Errorf("%s has the unexpected status %+v", name, *member.Status))
			}
		}
		return errors.Join(err, c.checkRunning(names))
	})
}
