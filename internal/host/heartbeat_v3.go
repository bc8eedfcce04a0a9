package host

import (
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/schema"
)

// newVersion3Emitter returns the source of the heartbeats that name syncs carry before state version 4.
func (h *Host) newVersion3Emitter() *heartbeat.Emitter {
	return &heartbeat.Emitter{
		Genesis: h.Trust.GetGenesisHash(), GetKey: h.Submitter.GetHostKey, GetLastCommit: h.Submitter.GetLastCommit,
		GetSender: func() schema.SenderID {
			sender, _ := h.Endpoints.GetVersion3Sender()
			return sender
		},
		IsStopped: func() bool {
			_, isSending := h.Endpoints.GetVersion3Sender()
			return !isSending
		},
	}
}
