# A second return joined the life of the first

**Seen.** The controller's folder was missed. The other nodes joined it, and deleted the result that
they had just got back.

**Found by.** An independent test of the operator's tools.

**Cause.** A pending life precedes those of all returns to one copy.

**Fix.** A return's life notes the addresses that join it. A returned folder does not join one that
has had its address already, and logs `another_life`.

**Test.** The scene `second return`.

**Cost.** One folder that is put back a second time needs `--life`.
