package main

import (
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestExplanationHasNullUnlessPublished(t *testing.T) {
	for status, expected := range map[string]string{"published": `"0"`, "withheld": "null", "pending": "null"} {
		var output strings.Builder
		err := writeExplanationJSON(&output, &rpc.ExplainResponse{Status: status})
		if err != nil || !strings.Contains(output.String(), `"total_wh": `+expected) {
			t.Errorf("status %s gives %s with error %v, expected total_wh %s", status, &output, err, expected)
		}
	}
}
