package chaos

import (
	"context"
	"errors"
	"fmt"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/testing/history"
	"github.com/lomafreight/septet/schema"
)

// runRootRotation starts a rotation as two replicas fail. Once they have let its ceremony end, the admins
// activate the new root and retire the old one under two further faults.
func (e *episode) runRootRotation(ctx context.Context) error {
	oldRoot := e.activeRoot
	e.activeRoot++
	err := errors.Join(e.changeRoots(ctx, &schema.RotateRoot{}, "a root rotation starts"), e.runMixedFaults(ctx), e.repairFaults(0))
	if err != nil {
		return err
	}
	err = errors.Join(e.waitForRoot(ctx, e.activeRoot, schema.RootPending), e.waitUntilSettled(ctx, e.replicaNames))
	if err != nil {
		return err
	}
	leader, err := e.waitUntilHealthy(ctx, e.replicaNames)
	if err != nil {
		return err
	}
	*e = *newEpisode(e.runner, e.random, leader)
	return errors.Join(drawElement(e.random, e.injectLies, e.injectLies, e.injectCrash, e.injectPause, e.injectIsolation)(e.targets[:2]...),
		e.changeRoots(ctx, &schema.ActivateRoot{Root: e.activeRoot}, "the new root is activated"), e.sleepUpTo(ctx, maxChurnTime),
		e.retireRoot(ctx, oldRoot), e.holdFaults(ctx), e.waitForRoot(ctx, oldRoot, schema.RootRetired))
}

// retireRoot ends the certificates of a root early, so an agent's are unusable until it has learnt that and has renewed them.
// An instance without a usable certificate gets no JWT.
func (e *episode) retireRoot(ctx context.Context, id schema.RootID) error {
	start := history.Now()
	err := e.changeRoots(ctx, &schema.RetireRoot{Root: id}, "the old root is retired")
	for _, a := range e.agents {
		e.writer.Append(&history.Event{
			Kind: history.KindDegraded, Recorder: a.name, ExcusedKinds: []history.Kind{history.KindCredential, history.KindJWT},
			Start: start, End: history.Now().Add(reconnectTime), Text: "its root is retired",
		})
	}
	return err
}

// changeRoots accepts the refusal of a step that the rotation has already taken by itself.
func (e *episode) changeRoots(ctx context.Context, operation schema.Operation, description string) error {
	e.addFault(func() error { return nil }, "%s", description)
	_, err := e.executeAsAdmins(ctx, operation)
	// The outcome is unknown while a faulty replica holds the request. A late commit of it does no harm.
	if rejection := client.FindRejection(err); rejection != nil && (rejection.Refusal.Code == schema.Conflict || rejection.Refusal.Code == schema.NotFound) {
		return nil
	}
	return err
}

// waitForRoot waits until the root with id has minStatus or a later one.
func (c *cluster) waitForRoot(ctx context.Context, id schema.RootID, minStatus schema.RootStatus) error {
	return waitUntil(ctx, func(ctx context.Context) error {
		list, err := c.observer.GetRevocationList(ctx)
		if err != nil {
			return err
		}
		for _, root := range list.Bundle.Roots {
			if root.ID == id && root.Status >= minStatus {
				return nil
			}
		}
		return fmt.Errorf("root %d is not yet %v", id, minStatus)
	})
}
