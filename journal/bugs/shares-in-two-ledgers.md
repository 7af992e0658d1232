# Guests who were invited in two lives of a ledger were both dropped

**Seen.** A user shared with one guest before an old disk, and with another meanwhile. After the merger neither had access.

**Who found it.** The author of the transcripts listed it as a known issue.

**Cause.** All of a user's guests had one moment, so a merger could not tell an invitation in one life from a refusal in the other.

**Fix.** Each guest has a moment, which stays when the guest is turned out. Past twice the limit on guests, a user's moments are folded into
one again, so that the ledger cannot be made to grow without end.

**Test.** The scenes `guests` and `turned out`.

**Cost.** A few dozen bytes for each guest.
