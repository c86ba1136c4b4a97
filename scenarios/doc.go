// Package scenarios holds the simulator's scenario files, and the tests that run
// them through the fogsum command. Those under scale/ are run by hand.
package scenarios
