// Package privacytest tests the privacy floor against an operator that holds
// every server key, keeps every message, sets the meters' clocks, and controls
// the largest tolerated number of share holders.
//
// Each attack runs twice. Against package meter it must learn nothing. Against a
// build without the rules that stop it, it must recover the secret exactly.
package privacytest
