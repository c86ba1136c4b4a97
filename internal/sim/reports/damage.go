package reports

import (
	"fogsum.example/fogsum/internal/crypto/curve"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// DamageOwnValues returns a copy of a meter's datagram with DamageValue applied to its own reports or share responses,
// as damagedType selects. Its own entries are those with the tag of relayKey, and get a new one. The caller must append
// the tag of a routed datagram.
func DamageOwnValues(
	datagram []byte, damagedType wire.Type, relayKey *keys.Symmetric, getPayloadSize func(wire.Header) int,
) (untagged []byte, isChanged bool) {
	damageBody := func(header wire.Header, body []byte) {
		var values [][]byte
		switch {
		case header.Type == wire.TypeAnswer && damagedType == wire.TypeReport:
			answer, _ := wire.ParseAnswer(body, getPayloadSize(header))
			for _, report := range answer.Reports {
				values = append(values, report.Payload)
			}
		case header.Type != damagedType:
		case header.Type == wire.TypeReport:
			report, _ := wire.ParseReport(body)
			values = append(values, report.Payload)
		default:
			response, _ := wire.ParseShareResponse(body)
			values = append(values, response.Value)
		}
		for _, value := range values {
			DamageValue(value)
			isChanged = true
		}
	}
	untagged = ReplaceEntries(datagram, getPayloadSize, func(entries []wire.Entry) []wire.Entry {
		for _, e := range entries {
			if header, body, err := wire.Split(e.Datagram); err == nil && wire.Verify(e.Datagram, relayKey) {
				damageBody(header, body)
				copy(e.Datagram, wire.AppendTag(wire.StripTag(e.Datagram), relayKey))
			}
		}
		return entries
	})
	if header, body, err := wire.ParseHeader(untagged); err == nil {
		damageBody(header, body)
	}
	return untagged, isChanged
}

// DamageValue alters one byte of the ciphertext or share at the start of value. A curve point
// stays one, because a fog node would otherwise discard it, and the fault would have no effect.
func DamageValue(value []byte) {
	const damagedIndex = 8
	isPoint := func() bool {
		_, err := curve.DecodePoint(value[:min(len(value), curve.PointSize)])
		return err == nil
	}
	wasPoint := isPoint()
	value[damagedIndex]++
	for wasPoint && !isPoint() {
		value[damagedIndex]++
	}
}
