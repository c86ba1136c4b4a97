package rpc

import "math"

// NewPollRequest returns a request that neither registers its sender nor fetches an assignment,
// because no incarnation or assignment is newer than its own.
func NewPollRequest() *ExchangeRequest {
	return &ExchangeRequest{Incarnation: math.MaxUint64, AssignmentVersion: math.MaxUint64}
}

// MayConfirmRosters reports whether the response to r tells its sender that its assignment is current.
// That of NewPollRequest does not.
func (r *ExchangeRequest) MayConfirmRosters() bool { return r.AssignmentVersion != math.MaxUint64 }
