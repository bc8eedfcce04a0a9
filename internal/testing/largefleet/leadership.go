package largefleet

import (
	"context"
	"strings"
	"sync"
)

// A leadership is the latest view that any replica has reported. Its Leader is empty if none has responded.
type leadership struct {
	View   uint64
	Leader string
}

func (l *leadership) merge(other leadership) {
	if other.Leader != "" && other.View >= l.View {
		*l = other
	}
}

// fetchLeadership asks the replicas of this machine, and ignores those that do not respond within metricsTimeout.
func (m *machine) fetchLeadership(ctx context.Context) (latest leadership) {
	ctx, cancel := context.WithTimeout(ctx, metricsTimeout)
	defer cancel()
	replicas := m.selectKind(replicaRole)
	reported := make([]leadership, len(replicas))
	var fetches sync.WaitGroup
	for i, replica := range replicas {
		fetches.Go(func() {
			if status, err := m.fetchStatus(ctx, replica); err == nil {
				reported[i] = leadership{status.View, status.Leader}
			}
		})
	}
	fetches.Wait()
	for _, next := range reported {
		latest.merge(next)
	}
	return latest
}

func (r *report) describeLeadership() {
	first, last := r.leadershipAtStart, r.leadershipAtEnd
	if r.phase.HasFaults {
		r.addPart("faulty %s", strings.Join(r.RotateFaults(first.Leader).FaultyReplicas, " "))
	}
	if first.Leader == "" || first == last {
		r.addPart("leader %s in view %d", last.Leader, last.View)
	} else {
		r.addPart("leader %s in view %d, then %s in view %d", first.Leader, first.View, last.Leader, last.View)
	}
}
