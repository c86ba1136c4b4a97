# Moved meters refused their destination's roster after a new certificate

**Found by** the model that tested rosters. They logged that its certificate was revoked, and every total of the destination was withheld.

**Cause.** A roster with `until = 0` revoked older certificates in all neighborhoods, even if a later epoch ended that enrollment.

**Fix.** It does not while the manifest has a forward route. The manifest is unsigned, so the certificate's next new epoch that lists the meter revokes regardless.

**Cost.** A fog node that claims a move delays the revocation in other neighborhoods by one rotation. In the meter's own it is immediate, as before.

**Test.** `TestMoveToARosterUnderThePreviousCertificate` in `meter`.
