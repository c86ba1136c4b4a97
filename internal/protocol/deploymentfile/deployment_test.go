package deploymentfile

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/platform/yamlfile"
)

func TestFormatOneMigratesAndIsWrittenAsFormatTwo(t *testing.T) {
	key := strings.Repeat("ab", 32)
	legacy := fmt.Sprintf("format_version: 1\nid: %.32s\ntiming: {interval: 15m, cutoff: 45s, deadline: 2m}\n"+
		"authority_key: %[1]s\ncenter_signing_key: %[1]s\ncenter_paillier_key: ab\n", key)
	migrated, err := Parse("legacy", []byte(legacy))
	if err != nil || migrated.Root.Threshold != 1 || fmt.Sprint(migrated.Root.Keys) != "["+key+"]" {
		t.Fatalf("parsed %+v with error %v, expected the root of the one authority_key", migrated, err)
	}
	current := string(yamlfile.Encode(migrated))
	if parsed, err := Parse("current", []byte(current)); err != nil || !reflect.DeepEqual(parsed, migrated) {
		t.Errorf("parsed %+v with error %v, expected %+v", parsed, err, migrated)
	}
	for content, expected := range map[string]string{
		strings.Replace(legacy, "version: 1", "version: 2", 1):      "or root with format_version 2",
		strings.Replace(current, "version: 2", "version: 1", 1):     "authority_key with format_version 1",
		legacy + "root: {threshold: 1, keys: [" + key + "]}":        "or root with format_version 2",
		strings.Replace(current, "version: 2", "version: 3", 1):     "format_version is 3, expected 2",
		strings.Replace(current, "threshold: 1", "threshold: 2", 1): "threshold is 2",
	} {
		if _, err := Parse("file", []byte(content)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}
