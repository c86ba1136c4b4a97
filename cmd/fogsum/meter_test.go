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
	key, err := runCommand("keygen")
	if err != nil || new(meter.PublicKey).UnmarshalText([]byte(key)) != nil {
		t.Fatalf("keygen printed %q with error %v, expected a public key", key, err)
	}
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
