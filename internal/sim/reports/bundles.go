package reports

import (
	"slices"

	"fogsum.example/fogsum/internal/protocol/wire"
)

// ListEntries returns the entries in the bundle of any datagram, or nil if it has none or is malformed.
func ListEntries(datagram []byte, getPayloadSize func(wire.Header) int) []wire.Entry {
	entries, _ := parseBundle(datagram, getPayloadSize)
	return entries
}

// ReplaceEntries returns a copy of datagram with the result of replace as its entries. replace gets copies, and is not
// called for a datagram without entries. The caller must append the tag of a routed datagram.
func ReplaceEntries(
	datagram []byte, getPayloadSize func(wire.Header) int, replace func([]wire.Entry) []wire.Entry,
) (untagged []byte) {
	datagram = slices.Clone(datagram)
	if entries, encode := parseBundle(datagram, getPayloadSize); len(entries) > 0 {
		return encode(replace(entries))
	} else if wire.IsLinkLocal(datagram) {
		return datagram
	}
	return wire.StripTag(datagram)
}

// parseBundle also returns a function that encodes datagram with other entries, and without a tag.
func parseBundle(
	datagram []byte, getPayloadSize func(wire.Header) int,
) (_ []wire.Entry, encode func([]wire.Entry) []byte) {
	if wire.IsTreeDatagram(datagram) {
		return parseTreeBundle(datagram)
	}
	if !wire.IsLinkLocal(datagram) {
		datagram = wire.StripTag(datagram)
	}
	switch header, body, _ := wire.ParseHeader(datagram); header.Type {
	case wire.TypeHandoff:
		handoff, _ := wire.ParseHandoff(body)
		return handoff.Reports.ListEntries(), func(entries []wire.Entry) []byte {
			handoff.Reports = joinEntries(entries)
			return handoff.Append(wire.AppendHeader(nil, header))
		}
	case wire.TypeAnswer:
		answer, _ := wire.ParseAnswer(body, getPayloadSize(header))
		return answer.ListEntries(), func(entries []wire.Entry) []byte {
			if answer.Fetched != nil {
				answer.Fetched.Entries = entries[:wire.CountPackable(entries)]
			} else {
				answer.Relayed = joinEntries(entries)
			}
			return answer.Append(wire.AppendHeader(nil, header))
		}
	case wire.TypeFetch:
		fetch, _ := wire.ParseFetch(body)
		return fetch.Entries, func(entries []wire.Entry) []byte {
			fetch.Entries = entries[:wire.CountPackable(entries)]
			return fetch.Append(wire.AppendHeader(nil, header))
		}
	default:
		return nil, nil
	}
}

func parseTreeBundle(datagram []byte) (_ []wire.Entry, encode func([]wire.Entry) []byte) {
	switch wire.GetType(datagram) {
	case wire.TypeHandoff:
		handoff, _ := wire.ParsePackedHandoff(datagram)
		return handoff.Entries, func(entries []wire.Entry) []byte {
			handoff.Entries = entries[:min(wire.CountPackable(entries), int(handoff.End))]
			return handoff.Encode()
		}
	case wire.TypeFetch:
		forward, _ := wire.ParseForward(datagram)
		return forward.Entries, func(entries []wire.Entry) []byte {
			forward.Entries = entries[:wire.CountPackable(entries)]
			return forward.Encode()
		}
	default:
		return nil, nil
	}
}

// joinEntries returns the first entries that fit a wire.Bundle.
func joinEntries(entries []wire.Entry) (bundle wire.Bundle) {
	for _, e := range entries {
		if len(e.Datagram) == wire.RelayedReportSize && bundle.Count() < wire.MaxBundleCount {
			bundle = append(bundle, e.Datagram...)
		}
	}
	return bundle
}
