package reports

import "fogsum.example/fogsum/internal/crypto/curve"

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
