package statuspage

import (
	"fmt"

	"github.com/lomafreight/septet/internal/replica/fleetview"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// A fleet is the model of fleet.html.
type fleet struct {
	*Snapshot
	*fleetview.Report
}

// BuildFleetReport may scan the state.
func (s *Snapshot) BuildFleetReport() *fleetview.Report {
	report := s.Recorder.BuildReport(s.WallTime, s.View.ListRelays(), schema.InstanceName{})
	report.Summary = s.Recorder.GetSummary(s.WallTime, s.View)
	return report
}

func buildFleet(snapshot *Snapshot) *fleet { return &fleet{snapshot, snapshot.BuildFleetReport()} }

// CountDownHosts adds up the datacenters.
func (f *fleet) CountDownHosts() (count int) {
	for _, datacenter := range f.Summary.Datacenters {
		count += datacenter.DownCount
	}
	return count
}

// DescribeExpiry is for the latest certificate of instance.
func (f *fleet) DescribeExpiry(instance state.InstanceListing) label {
	return describeExpiry(instance.CertificateExpiry, f.WallTime)
}

// listNotices keeps the overview of healthy replicas from hiding that workloads lack certificates.
func (f *fleet) listNotices() (notices []label) {
	if count := f.Summary.OverdueCount; count > 0 {
		notices = append(notices, label{fmt.Sprintf("Certificates that are overdue for renewal: %d. The page Fleet lists them.", count), levelWarning})
	}
	if f.RefusalCount > 0 {
		notices = append(notices, label{fmt.Sprintf("Requests that this replica has refused in the last %s: %d. The page Fleet gives the causes.",
			formatDuration(fleetview.RefusalRetention), f.RefusalCount), levelWarning})
	}
	return notices
}
