package node

import (
	"time"

	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/state"
)

// A lifetimeMark outlives the log, so it bounds the lifetime of the certificates that a recovery has lost.
type lifetimeMark struct {
	keystore.LifetimeMark
	markWriteState
}

type markWriteState struct {
	// isUnsaved is set until the key directory has the mark. nextWrite follows a failed write.
	isUnsaved bool
	nextWrite time.Duration
}

func (n *Node) loadLifetimeMark() {
	mark, err := keystore.ReadLifetimeMark(n.config.KeyDirectory)
	if err != nil {
		n.logger.Warn("continuing without the lifetime mark", "error", err)
	}
	isStored := err != nil || mark.Lifetime != 0 // The rewrite removes a flipped bit that the read has corrected.
	mark.Lifetime = max(mark.Lifetime, n.config.Genesis.Parameters.CertificateLifetime)
	n.lifetimeMark = lifetimeMark{mark, markWriteState{isUnsaved: isStored}}
	n.raiseLifetimeMark(n.executor.GetView()) // a crash may have followed the append
}

// raiseLifetimeMark runs before the batch of view is cosigned, so a quorum has marked the lifetime of every certificate.
func (n *Node) raiseLifetimeMark(view *state.View) {
	mark := &n.lifetimeMark
	if lifetime := view.Parameters().CertificateLifetime; lifetime > mark.Lifetime {
		*mark = lifetimeMark{keystore.LifetimeMark{Lifetime: lifetime, LogSize: view.LogSize()}, markWriteState{isUnsaved: true}}
	}
	n.saveMark(&mark.markWriteState, "cannot write the lifetime mark", func() error { return keystore.WriteLifetimeMark(n.config.KeyDirectory, mark.LifetimeMark) })
}

// saveMark calls write if mark is unsaved and its retry delay has passed.
func (n *Node) saveMark(mark *markWriteState, failureMessage string, write func() error) {
	if !mark.isUnsaved || n.scheduler.Now() < mark.nextWrite {
		return
	}
	if err := write(); err != nil {
		n.logger.Warn(failureMessage, "error", err)
		mark.nextWrite = n.scheduler.Now() + adminMarkRetryDelay
		return
	}
	mark.isUnsaved = false
}
