# With no Python, a saved program skipped its model's checks

**Seen.** The command, and a form over HTTP, ran a saved coastal program on an `.npz` whose `lat`
falls, or that had a level of -999.

**Who found it.** A developer, after making Python repeat those checks.

**Cause.** The checks are noted in the program as questions, and the reader of an `.npz` answered
each that it did not know with nothing, which is also the answer of inputs that pass.

**Fix.** `files/requirements.rs` makes both checks on plain arrays. Calling Python would not have
served a node.

**Test.** `test_the_command_makes_the_same_checks_with_no_python`, which holds the two languages to
the same words on 19 archives.

**Cost.** The two checks are written twice. Speed was not measured.
