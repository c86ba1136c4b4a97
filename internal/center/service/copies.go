package service

// Fog nodes store a copy of each outcome of their neighborhoods, and return it after a restore.
// Invariants:
//   - Only the center can read or create a copy, because a fog node may not learn a total.
//   - A returned copy is verified against its signature, and fills only a held interval, unless it is a
//     published total after a restore. That is exact whichever center has signed it.

import (
	"cmp"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const (
	// copyKeyLabel also versions the plaintext.
	copyKeyLabel = "fogsum/v1/outcome-copy"
	// A page ends once its ciphertexts have this size.
	maxCopyPageBytes = 64 << 10
	// initialCopyIntervals is how far a node without a cursor reads back. It covers a write that a crash interrupted.
	initialCopyIntervals = 2
	// maxMissingCopies keeps a backfill, of one request a second, from filling a slow backhaul.
	maxMissingCopies = 16
)

var errNoOutcome = errors.New("the ledger has no outcome")

func (s *Service) getCopyCipher(serial uint32) (cipher.AEAD, error) {
	if cached, found := s.copyCiphers.Load(serial); found {
		return cached.(cipher.AEAD), nil
	}
	secrets := s.config.Secrets.ListSerials()
	if serial >= uint32(len(secrets)) {
		return nil, fmt.Errorf("key_serial is %d, expected less than %d", serial, len(secrets))
	}
	key := keys.Secret(secrets[serial].Agreement.Bytes()).DeriveBytes(copyKeyLabel, nil, keys.Size)
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	if err == nil {
		s.copyCiphers.Store(serial, aead)
	}
	return aead, err
}

// newCopyPage returns the empty page at cursor.
func newCopyPage(state *ledger.State, cursor *rpc.CopyCursor) *rpc.CopyPage {
	head, next := state.CountOutcomes(), &rpc.CopyCursor{History: state.Metadata.History, Sequence: cursor.Sequence}
	if cursor.History != next.History {
		next.Sequence = head - min(head, uint64(initialCopyIntervals*state.CountGroups()))
	}
	return &rpc.CopyPage{NextCursor: next, LatestInterval: state.Metadata.LatestInterval, HasMore: next.Sequence < head}
}

// fillCopyPage adds the copies for node to an empty page that has more, and advances its cursor.
func (s *Service) fillCopyPage(reader keyvalue.Reader, state *ledger.State, node uint32, page *rpc.CopyPage) error {
	entries, through, err := s.feed.listEntries(reader, state, node, page.NextCursor.Sequence)
	if s.isHistoryLost(err) {
		entries, through = nil, max(page.NextCursor.Sequence, state.GetSegmentState().FeedSealedUntil)
	} else if err != nil {
		return err
	}
	size := 0
	for _, entry := range entries {
		if size >= maxCopyPageBytes {
			through = entry.sequence - 1
			break
		}
		sealed, err := s.sealCopy(reader, state, state.GetGroup(entry.Neighborhood), entry.Interval)
		if s.isHistoryLost(err) {
			continue
		} else if err != nil {
			return err
		}
		page.Copies, page.Sequences = append(page.Copies, sealed), append(page.Sequences, entry.sequence)
		size += len(sealed.Ciphertext)
	}
	page.NextCursor.Sequence, page.HasMore = through, through < state.CountOutcomes()
	return nil
}

func (s *Service) readMissingCopies(
	reader keyvalue.Reader, state *ledger.State, node uint32, inventory *rpc.CopyInventory,
) (*rpc.OutcomeCopies, error) {
	missing := &rpc.OutcomeCopies{}
	retainedCount := state.CountRetainedIntervals(s.config.Deployment.Timing)
	retainedFrom := inventory.LatestInterval - min(inventory.LatestInterval, retainedCount)
	retainedUnixMs := s.config.Deployment.Timing.StartTime(retainedFrom).UnixMilli()
	for _, group := range state.ListAssignedGroups(node) {
		stored, intervalCount := slotset.Set(inventory.Stored[group.Number]), retainedCount
		if group.LastWithheld.GetSettledUnixMs() > retainedUnixMs {
			intervalCount = rpc.CountInventoryIntervals(retainedCount)
		}
		for age := range min(intervalCount, inventory.LatestInterval) {
			interval := inventory.LatestInterval - age
			if interval < group.FirstInterval || len(missing.Copies) == maxMissingCopies {
				break
			} else if stored.Contains(int(age)) {
				continue
			}
			record, err := ledger.ReadRecord(reader, group.Number, interval)
			if err != nil && !s.isHistoryLost(err) {
				return nil, err
			} else if record == nil || record.LacksMeterLists ||
				age >= retainedCount && record.SettledUnixMs <= retainedUnixMs {
				continue
			}
			sealed, err := s.sealCopy(reader, state, group, interval)
			if err != nil {
				return nil, err
			}
			missing.Copies = append(missing.Copies, sealed)
		}
	}
	return missing, nil
}

func readImportedOutcome(
	reader keyvalue.Reader, state *ledger.State, group *ledger.Group, interval uint32,
) (*ledgerpb.ImportedOutcome, error) {
	record, err := ledger.ReadRecord(reader, group.Number, interval)
	if record != nil && record.LacksMeterLists { // No center could verify its copy.
		record, err = nil, ledger.ErrDeleted
	}
	if record == nil {
		return nil, fmt.Errorf("neighborhood %q, interval %d: %w", group.Id, interval, cmp.Or(err, errNoOutcome))
	}
	current := site.BuildHistory(state.ListSiteChanges(group)).FindSite(interval)
	return &ledgerpb.ImportedOutcome{
		Neighborhood: group.Number, Interval: interval, Record: record.Encode(),
		Name: current.Name, Feeder: current.Feeder, Substation: current.Substation,
		Diagnosis: group.State.FindDiagnosis(uint16(record.Epoch)),
	}, nil
}

func (s *Service) sealCopy(
	reader keyvalue.Reader, state *ledger.State, group *ledger.Group, interval uint32,
) (*rpc.OutcomeCopy, error) {
	item, err := readImportedOutcome(reader, state, group, interval)
	if err != nil {
		return nil, err
	}
	plaintext, encodeErr := proto.Marshal(item)
	serial := uint32(group.GetCenterKeySerial())
	aead, err := s.getCopyCipher(serial)
	if err := errors.Join(encodeErr, err); err != nil {
		return nil, err
	}
	return &rpc.OutcomeCopy{
		Neighborhood: group.Number, Interval: interval, KeySerial: serial,
		Ciphertext: aead.Seal(nil, nil, plaintext, nil),
	}, nil
}

// CopyImportResult is the result of ImportCopies.
type CopyImportResult struct {
	NewCount int
	// Failures has an error for each invalid copy.
	Failures []error
}

// ImportCopies passes the valid copies that the ledger may take to ImportOutcomes.
func (s *Service) ImportCopies(
	ctx context.Context, propose ProposeFunc, reader keyvalue.Reader, copies []*rpc.OutcomeCopy,
) (result CopyImportResult, err error) {
	if len(copies) > MaxOperationCount {
		return result, ledger.Rejectf("returned_copies has %d copies, expected at most %d",
			len(copies), MaxOperationCount)
	}
	state := s.ledger.GetState()
	var outcomes []VerifiedOutcome
	isSelected := make(map[ledger.FeedEntry]bool)
	for _, sealed := range copies {
		item, err := s.OpenCopy(sealed)
		if err != nil {
			result.Failures = append(result.Failures, fmt.Errorf("interval %d: %w", sealed.Interval, err))
			continue
		}
		key := ledger.FeedEntry{Neighborhood: item.Neighborhood, Interval: item.Interval}
		group := state.GetGroup(item.Neighborhood)
		if group == nil || state.Metadata.History == 0 || item.Interval < group.FirstInterval || isSelected[key] {
			continue
		}
		if stored, err := ledger.ReadRecord(reader, item.Neighborhood, item.Interval); stored != nil ||
			errors.Is(err, ledger.ErrSegmentUnavailable) || errors.Is(err, ledger.ErrDeleted) {
			continue
		} else if err != nil {
			return result, err
		}
		verified, err := s.verifyCopy(reader, group, item)
		if errors.Is(err, ledger.ErrSegmentUnavailable) && !s.isHistoryLost(err) {
			return result, err // The fog node returns the copy again.
		} else if err != nil {
			result.Failures = append(result.Failures,
				fmt.Errorf("neighborhood %q, interval %d: %w", group.Id, item.Interval, err))
			continue
		}
		if group.IsHeld(item.Interval) || verified.Outcome.Status == outcome.Published {
			outcomes, isSelected[key] = append(outcomes, verified), true
		}
	}
	if len(outcomes) > 0 {
		result.NewCount, err = s.ImportOutcomes(ctx, propose, reader, outcomes)
	}
	return result, err
}

// OpenCopy decrypts a copy, and verifies nothing else.
func (s *Service) OpenCopy(sealed *rpc.OutcomeCopy) (*ledgerpb.ImportedOutcome, error) {
	aead, err := s.getCopyCipher(sealed.KeySerial)
	if err != nil {
		return nil, err
	}
	plaintext, err := aead.Open(nil, nil, sealed.Ciphertext, nil)
	if err != nil {
		return nil, err
	}
	item := &ledgerpb.ImportedOutcome{}
	return item, proto.Unmarshal(plaintext, item)
}

// verifyCopy resolves the slots of item, and checks its signature and included list.
func (s *Service) verifyCopy(
	reader keyvalue.Reader, group *ledger.Group, item *ledgerpb.ImportedOutcome,
) (VerifiedOutcome, error) {
	record, err := ledger.ParseImportedRecord(item)
	if err != nil {
		return VerifiedOutcome{}, err
	}
	verified := VerifiedOutcome{
		NeighborhoodID: group.Id, Outcome: record.Outcome, IncludedIDs: record.IncludedIDs,
		Name: item.Name, Feeder: item.Feeder, Substation: item.Substation, Diagnosis: item.Diagnosis,
	}
	// A withheld outcome is valid without its roster.
	r, rosterErr := group.ReadRoster(reader, record)
	if rosterErr == nil && record.Status == outcome.Published && len(record.IncludedIDs) == 0 {
		verified.IncludedIDs = ledger.ListMeterIDs(r, record.Slots)
	}
	if rosterErr == nil && hasReportedSlots(record) {
		verified.MissingIDs = ledger.ListMeterIDs(r, findMissingSlots(r, record))
	}
	if record.Status == outcome.Published && record.IncludedHash != outcome.HashIncluded(
		s.signer.FindSalt(&record.Outcome, verified.IncludedIDs), slices.Values(verified.IncludedIDs)) {
		return verified, errors.Join(rosterErr, fmt.Errorf("the included list does not match its hash: the restore "+
			"may lack roster version %d", record.RosterVersion))
	}
	return verified, record.Verify(s.config.Deployment, group.Id)
}
