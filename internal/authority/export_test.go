package authority

import "fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"

// AllowScheduledChanges makes a sign changes as far ahead as an earlier release did.
func (a *Authority) AllowScheduledChanges() {
	a.extraNotice = enrollmentpb.MaxLead - enrollmentpb.MaxNotice
}
