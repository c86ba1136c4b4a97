package masking

import "fogsum.example/fogsum/internal/crypto/scheme"

// DiagnosticLabel separates the inputs of diagnostics from those of intervals.
const DiagnosticLabel = "fogsum/v2/diagnostic"

// DigestPads implements the method of scheme.Diagnostic. respond returns the
// response of a holder for a set of one meter, with which it shares pad.
func (d *Deriver) DigestPads(secrets scheme.MeterSecrets, respond func(pad SlotPads) ([]byte, error)) ([]byte, error) {
	pads, err := d.DeriveMeterPads(secrets)
	if err != nil {
		return nil, err
	}
	digests := make([]byte, 0, len(pads)*scheme.DigestSize)
	for index := range pads {
		value, err := respond(pads[index][:])
		if err != nil {
			return nil, err
		}
		digests = append(digests, scheme.DigestResponse(value)...)
	}
	return digests, nil
}
