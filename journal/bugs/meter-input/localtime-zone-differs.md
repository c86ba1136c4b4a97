# `time_zone=localtime` gave each node's own zone

**Found by** the model that tested files. Two nodes started the same day nine hours apart.

**Cause.** The name is a file of the system's zone directory.

**Fix.** Every IANA name starts with a capital letter, and any other is refused.

**Cost.** None.

**Test.** `TestTimeZoneOfTheNodeIsRefused` in `internal/center/api`.
