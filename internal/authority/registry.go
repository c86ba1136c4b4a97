package authority

import (
	"cmp"
	"fmt"
	"regexp"

	"fogsum.example/fogsum/internal/platform/table"
	"fogsum.example/fogsum/internal/protocol/identity"
)

// verificationBatchSize is the number of enrollment records that are read, and then verified in parallel.
const verificationBatchSize = 1 << 16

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
	certificate, err := a.readCertificate()
	if err != nil {
		return 0, err
	}
	firstID, issuerID := a.root.ComputeID(), certificate.GetIssuer(a.root).ComputeID()
	verifyRow := func(row recordRow) error {
		rootID := issuerID
		if row.record.Root == firstID { // The meter follows the succession with its first roster.
			rootID = firstID
		}
		if err := row.record.Verify(rootID); err != nil {
			return fmt.Errorf("%s row %d: %w", path, row.number, err)
		}
		return nil
	}
	var rows []recordRow
	added := newRegistrations{}
	if err := recordFormat.ReadFile(path, func(row table.Row) (err error) {
		parsed := recordRow{number: row.Number}
		if err := parsed.record.UnmarshalText([]byte(row.Text("public_key"))); err != nil {
			return row.Errorf("%v", err)
		}
		added.add(parsed.record.Key, parsed.record.EpochKey)
		if rows = append(rows, parsed); len(rows) == verificationBatchSize {
			err, rows = runInChunks(rows, verifyRow), rows[:0]
		}
		return err
	}); err != nil {
		return 0, err
	} else if len(added) == 0 {
		return 0, fmt.Errorf("%s has no enrollment records", path)
	}
	if err := cmp.Or(runInChunks(rows, verifyRow), a.migrateRegistrations(a.Identities)); err != nil {
		return 0, err
	}
	if newCount, err = a.putRegistrations(added); err != nil {
		return 0, err
	}
	return newCount, a.commit(fmt.Sprintf("registered %d new meters of manufacturer %q from %q",
		newCount, manufacturer, path))
}
