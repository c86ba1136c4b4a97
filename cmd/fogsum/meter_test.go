package main

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"fogsum.example/fogsum/meter"
)

func TestMeterKeyLifecycle(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "state")
	t.Cleanup(func() { rootCommand.SetOut(nil) })
	runCommand := func(arguments ...string) (string, error) {
		var output strings.Builder
		rootCommand.SetOut(&output)
		rootCommand.SetArgs(append([]string{"meter", "--state", directory}, arguments...))
		err := rootCommand.Execute()
		return strings.TrimSpace(output.String()), err
	}
	root := meter.RootID{7}
	if _, err := runCommand("keygen", "--root", root.String()[1:]); err == nil {
		t.Error("keygen accepted a root ID of 63 digits")
	}
	var record meter.EnrollmentRecord
	text, err := runCommand("keygen", "--root", root.String())
	if err := errors.Join(err, record.UnmarshalText([]byte(text))); err != nil || record.Verify(root) != nil {
		t.Fatalf("keygen printed %q with error %v, expected a record that attests the root", text, err)
	}
	if repeated, err := runCommand("record"); repeated != text {
		t.Errorf("record printed %q with error %v, expected %q", repeated, err, text)
	}
	key := record.Key.String()
	lockedStorage, err := meter.OpenFileStorage(directory)
	if err != nil {
		t.Fatal(err)
	}
	storedKey, err := runCommand("public-key")
	if err = errors.Join(err, lockedStorage.Close()); err != nil || storedKey != key {
		t.Errorf("with the directory locked, public-key printed %q with error %v, expected %q", storedKey, err, key)
	}
	for _, arguments := range [][]string{{"keygen"}, {"retire", "--public-key", "00"}} {
		_, err := runCommand(arguments...)
		if storedKey, _ := runCommand("public-key"); err == nil || storedKey != key {
			t.Errorf("%v gave error %v and left key %q, expected a refusal and key %q", arguments, err, storedKey, key)
		}
	}
	if _, err := runCommand("retire", "--public-key", key); err != nil {
		t.Fatal(err)
	}
	if _, err := runCommand("public-key"); !errors.Is(err, meter.ErrNoKey) {
		t.Errorf("after retire, public-key gave error %v, expected ErrNoKey", err)
	}
}
