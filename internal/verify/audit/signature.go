package audit

// The encodings in this file follow "Verifying an export" in docs/api.md.

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
)

// The index of each name is its signed code.
var (
	statusNames = []string{statusPending, statusPublished, statusWithheld}
	reasonNames = []string{"", "too_few_meters", "dropout", "undecodable", "data_lost", "expired"}
)

func (h *History) verifyRow(r row) error {
	key, keyErr := hex.DecodeString(h.SigningKey)
	signature, signatureErr := hex.DecodeString(r.Signature)
	message, messageErr := h.encodeSignedMessage("fogsum/v1/outcome", r)
	switch err := errors.Join(keyErr, signatureErr, messageErr); {
	case err != nil:
		return err
	case len(key) != ed25519.PublicKeySize || !ed25519.Verify(key, message, signature):
		return fmt.Errorf("signature does not verify under key %s", h.SigningKey)
	}
	if err := errors.Join(h.verifySubtotals(key, r), h.verifyReactive(key, r)); err != nil || r.Included == nil {
		return err
	}
	includedHash, err := hashIncluded(r)
	if err == nil && includedHash != r.IncludedHash {
		return fmt.Errorf("included hashes to %s, expected included_hash %s", includedHash, r.IncludedHash)
	}
	return err
}

func (h *History) encodeSignedMessage(label string, r row) ([]byte, error) {
	message, err := hex.AppendDecode(appendString(nil, label), []byte(h.DeploymentID))
	if err != nil {
		return nil, err
	}
	message = appendString(message, r.Neighborhood)
	message = binary.BigEndian.AppendUint64(message, uint64(r.Start.UnixNano()))
	message = binary.BigEndian.AppendUint64(message, uint64(r.End.UnixNano()))
	message = append(message, byte(slices.Index(statusNames, r.Status)), byte(slices.Index(reasonNames, r.Reason)))
	message = binary.BigEndian.AppendUint32(message, uint32(r.ReportedCount))
	message = binary.BigEndian.AppendUint32(message, uint32(r.EnrolledCount))
	if r.TotalWh == nil {
		return append(message, make([]byte, 8+sha256.Size)...), nil
	}
	return hex.AppendDecode(binary.BigEndian.AppendUint64(message, uint64(*r.TotalWh)), []byte(r.IncludedHash))
}

func hashIncluded(r row) (string, error) {
	message, err := hex.AppendDecode(appendString(nil, "fogsum/v1/outcome-included"), []byte(r.IncludedSalt))
	for _, meter := range r.Included {
		message = appendString(message, meter)
	}
	return fmt.Sprintf("%x", sha256.Sum256(message)), err
}

func appendString(message []byte, text string) []byte {
	return append(binary.BigEndian.AppendUint32(message, uint32(len(text))), text...)
}
