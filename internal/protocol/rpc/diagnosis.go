package rpc

import "fogsum.example/fogsum/internal/protocol/slotset"

// FindDiagnosis returns the record of epoch, or nil.
func (s *GroupState) FindDiagnosis(epoch uint16) *Diagnosis {
	for _, diagnosis := range s.GetDiagnoses() {
		if diagnosis.Epoch == uint32(epoch) {
			return diagnosis
		}
	}
	return nil
}

// ListSlots returns every slot that d names. d may be nil.
func (d *Diagnosis) ListSlots() slotset.Set {
	return slotset.Unite(d.ListQuarantined(), d.GetSuspects(), d.GetWrongHolders(), d.GetProbation(),
		d.GetEndedProbation(), d.GetUnproven(), d.GetStaleOffsets())
}

// ListQuarantined returns the slots whose reports count as missing. d may be nil.
func (d *Diagnosis) ListQuarantined() slotset.Set {
	return slotset.Unite(d.GetFailed(), d.GetMalformed(), d.GetUnresponsive())
}

// IsQuarantined reports whether ListQuarantined contains slot.
func (d *Diagnosis) IsQuarantined(slot int) bool {
	return slotset.Set(d.GetFailed()).Contains(slot) || slotset.Set(d.GetMalformed()).Contains(slot) ||
		slotset.Set(d.GetUnresponsive()).Contains(slot)
}
