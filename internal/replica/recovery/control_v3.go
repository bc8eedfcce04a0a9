package recovery

import (
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/state"
)

// mergeLegacyControl adds what a key directory of state version 3 holds of later entries than known. That matters only if
// the data directory was lost before the first start of this program.
func (p *Participant) mergeLegacyControl(known keystore.StoredControl) keystore.StoredControl {
	if known.Generation > 0 {
		return known
	}
	later, control, size := state.LegacyControl{Sharing: p.Keys.Threshold.GetSharing()}, *known.Record, known.Size
	if legacy := p.legacyControl; legacy != nil {
		if legacy.Admins.LogSize > known.Size {
			control.Admins = legacy.Admins.Value
		}
		if legacy.Lifetime.LogSize > known.Size {
			later.Lifetime = legacy.Lifetime.Value
		}
		if legacy.LastMemberID.LogSize > known.Size {
			later.LastMemberID = legacy.LastMemberID.Value
		}
		if legacy.Retirement.LogSize > known.Size {
			later.Retirement = &legacy.Retirement.Value
		}
		size = max(size, legacy.GetLogSize())
	}
	return keystore.StoredControl{Record: state.MergeLegacyControl(&control, later), Size: size}
}
