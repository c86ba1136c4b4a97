package export

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

// maxDroppedZeroCount bounds the signature checks of explainFailure.
const maxDroppedZeroCount = 16

const spreadsheetRemedy = "verify the original export, or import the column neighborhood as text"

// explainFailure adds the cause to err if a spreadsheet has read the ID of total as a number.
func explainFailure(d *deployment.Deployment, total client.Total, err error) error {
	id := total.Neighborhood
	number := strings.Replace(id, ",", ".", 1)
	if _, parseErr := strconv.ParseFloat(number, 64); parseErr != nil || !errors.Is(err, client.ErrSignature) {
		return err
	}
	for count := 1; count <= maxDroppedZeroCount; count++ {
		zeros := strings.Repeat("0", count)
		for _, total.Neighborhood = range []string{zeros + number, number + zeros, number + "." + zeros} {
			if client.VerifyTotal(d, &total) == nil {
				return fmt.Errorf("%w, because a spreadsheet has turned the neighborhood %q into the number %s: %s",
					err, total.Neighborhood, id, spreadsheetRemedy)
			}
		}
	}
	if strings.ContainsAny(id, "eE") {
		return fmt.Errorf("%w; a spreadsheet may have turned the neighborhood's ID into the number %s: %s",
			err, id, spreadsheetRemedy)
	}
	return err
}
