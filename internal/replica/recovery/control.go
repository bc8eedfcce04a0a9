package recovery

import (
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/state"
)

// StoreControl makes the control record of the executed state durable, if that is later than the stored one. It must
// precede the cosignatures and shares of each batch, and an error must stop the replica.
func (p *Participant) StoreControl() error { return p.storeControl(false) }

// storeControl confirms a new record without reports if confirmsRecord is set, or if the generation has no confirmed one.
func (p *Participant) storeControl(confirmsRecord bool) error {
	view, record := p.Executor.GetView(), p.Keys.Record
	stored, generation := &record.Control, p.GetChain().Generation()
	if !p.isApplied(view) {
		return nil
	}
	// A replica that replays its log passes through earlier records.
	isLater := stored.Generation < generation || view.LogSize() > stored.Size
	if isLater && view.GetControlVersion() != p.observedControl {
		if control := view.BuildControl(); stored.Record == nil || stored.Generation < generation || !control.Equal(stored.Record) {
			*stored = keystore.StoredControl{Record: control, Generation: generation, Size: view.LogSize()}
			if err := p.storeHistoryPages(view); err != nil {
				return err
			}
			if control.HasReports() && (confirmsRecord || p.getConfirmed() == nil) {
				record.Confirmed = &keystore.ConfirmedControl{StoredControl: *stored}
			}
			if err := p.Keys.SetRecord(record); err != nil {
				return err
			}
		}
		p.observedControl = view.GetControlVersion()
	}
	p.removeLegacyControl(view)
	return nil
}

// getControl returns the latest control record that this member knows, from the key directory or the chain.
func (p *Participant) getControl() keystore.StoredControl {
	chain, known := p.GetChain(), p.Keys.Record.Control
	if last := chain.GetLastRecovery(); last != nil && known.Generation < chain.Generation() {
		known = keystore.StoredControl{Record: &last.Plan.Control, Generation: chain.Generation(), Size: last.Plan.ControlSize}
	}
	known = p.mergeLegacyControl(known)
	// The size stays, since the other fields may be older than the link.
	if known.Size < chain.GetStartSize(chain.Epoch()) {
		control := *known.Record
		control.Members, control.Authority = chain.Latest().Members, chain.Latest().Authority
		known.Record = &control
	}
	return known
}

// removeLegacyControl only logs a failure, since the values of files that remain are earlier than view.
func (p *Participant) removeLegacyControl(view *state.View) {
	if p.legacyControl == nil || view.Seal().Generation == 0 && view.LogSize() < p.legacyControl.GetLogSize() {
		return
	}
	p.legacyControl = nil
	if err := p.Keys.RemoveLegacyFiles(); err != nil {
		p.Logger.Warn("cannot remove the files of an earlier release from the key directory", "error", err)
	}
}
