package rpc

import "math"

// NewPollRequest returns a request that neither registers its sender nor fetches an assignment,
// because no incarnation or assignment is newer than its own.
func NewPollRequest() *ExchangeRequest {
	return &ExchangeRequest{Incarnation: math.MaxUint64, AssignmentVersion: math.MaxUint64}
}
