package rpc

import "slices"

// IsBulk reports whether o is of a kind whose number grows with the meters, and for which no total waits.
func (o *Operation) IsBulk() bool {
	switch o.GetKind().(type) {
	case *Operation_StoreEpochKey, *Operation_StoreCapabilities, *Operation_StoreAddresses, *Operation_LocateMeter:
		return true
	}
	return false
}

// IsBulk reports whether r has operations, all of which are bulk.
func (r *ExchangeRequest) IsBulk() bool {
	return len(r.Operations) > 0 && !slices.ContainsFunc(r.Operations, func(o *Operation) bool { return !o.IsBulk() })
}
