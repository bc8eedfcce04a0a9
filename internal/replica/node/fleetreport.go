package node

import (
	"encoding/json"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/replica/fleetview"
	"github.com/lomafreight/septet/schema"
)

// maxFleetReports bounds the reports that are being built.
const maxFleetReports = 4

// FleetRecorder may be used from any goroutine.
func (n *Node) FleetRecorder() *fleetview.Recorder { return &n.fleet }

func (n *Node) recordRefusal(signer string, operation schema.Operation, refusal *schema.Refusal) {
	n.fleet.RecordRefusal(n.scheduler.WallTime(), signer, operation, refusal)
}

// recordRelayLoad does nothing unless the session is a granted relay's.
func (s *Session) recordRelayLoad(rowCount, requestCount int) {
	if s.relayHost == "" && s.client.IsRelay() {
		s.relayHost = s.node.executor.GetView().GetKeyOwner(s.key)
	}
	if s.relayHost != "" {
		s.node.relayCallAt = s.node.scheduler.Now()
		s.node.fleet.RecordRelayLoad(s.node.scheduler.WallTime(), s.relayHost, rowCount, requestCount)
	}
}

// getFleetReport needs no quorum, since it is only this replica's word.
func (s *Session) getFleetReport(call *protocol.GetFleetReport, reply func(protocol.Message)) *schema.Refusal {
	n := s.node
	view, now := n.committer.GetView(), n.scheduler.WallTime()
	if !view.IsOperatorOrAdmin(s.key) {
		return schema.Refuse(schema.Unauthorized, "key %s is not the key of an operator or admin", s.key)
	}
	if n.fleetReportCount == maxFleetReports {
		return protocol.RefuseFor(env.PollInterval, schema.Overloaded, "%s is building %d fleet reports", n.config.Name, maxFleetReports)
	}
	n.fleetReportCount++
	var encoded []byte
	var err error
	n.config.Scheduler.Go(sched.Bulk, func() {
		report := n.fleet.BuildReport(now, view.ListRelays(), call.Instance)
		if call.WithSummary {
			report.Summary = n.fleet.GetSummary(now, view)
		}
		encoded, err = json.Marshal(report)
	}, func() {
		if n.fleetReportCount--; err != nil {
			reply(&protocol.Refused{Refusal: *schema.Refuse(schema.Unavailable, "encode the fleet report: %v", err)})
		} else {
			reply(&protocol.StatusReply{JSON: encoded})
		}
	})
	return nil
}
