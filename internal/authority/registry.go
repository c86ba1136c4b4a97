package authority

import (
	"fmt"
	"regexp"
	"slices"

	"fogsum.example/fogsum/internal/platform/table"
	"fogsum.example/fogsum/internal/protocol/identity"
)

// verificationBatchSize is the number of enrollment records that one goroutine verifies.
const verificationBatchSize = 1000

// recordFormat refuses a column such as status, by which a manufacturer may have marked a key as
// revoked. The registry identifies a meter by its key, so its ID and site are harmless.
var recordFormat = table.Format{
	Columns: []table.Column{
		{Name: "public_key", Aliases: []string{"enrollment_record"}, Synonyms: []string{"record", "meter_public_key"}},
	},
	Ignored: regexp.MustCompile(`^(` + table.DescriptionPattern +
		`|(meter|device|(meter|device)?serial|neighbou?rhood|feeder|substation)(id|number|no|nr|num|code|name)?)$`),
}

type recordRow struct {
	number int
	record identity.Record
}

// Register adds the meters in a manufacturer's CSV file to the registry, all or
// none, and returns how many of them are new. The file must reach the authority
// by a path that the operator does not control.
func (a *Authority) Register(path, manufacturer string) (newCount int, err error) {
	var rows []recordRow
	if err := recordFormat.ReadFile(path, func(row table.Row) error {
		parsed := recordRow{number: row.Number}
		if err := parsed.record.UnmarshalText([]byte(row.Text("public_key"))); err != nil {
			return row.Errorf("%v", err)
		}
		rows = append(rows, parsed)
		return nil
	}); err != nil {
		return 0, err
	}
	if len(rows) == 0 {
		return 0, fmt.Errorf("%s has no enrollment records", path)
	}
	certificate, err := a.readCertificate()
	if err != nil {
		return 0, err
	}
	firstID, issuerID := a.root.ComputeID(), certificate.GetIssuer(a.root).ComputeID()
	if err := runInParallel(slices.Collect(slices.Chunk(rows, verificationBatchSize)), func(batch []recordRow) error {
		for _, row := range batch {
			rootID := issuerID
			if row.record.Root == firstID { // The meter follows the succession with its first roster.
				rootID = firstID
			}
			if err := row.record.Verify(rootID); err != nil {
				return fmt.Errorf("%s row %d: %w", path, row.number, err)
			}
		}
		return nil
	}); err != nil {
		return 0, err
	}
	knownCount := len(a.registry)
	for _, row := range rows {
		a.addIdentity(row.record.Key).FirstEpochKey = slices.Clone(row.record.EpochKey[:])
	}
	newCount = len(a.registry) - knownCount
	return newCount, a.commit(fmt.Sprintf("registered %d new meters of manufacturer %q from %q",
		newCount, manufacturer, path))
}
