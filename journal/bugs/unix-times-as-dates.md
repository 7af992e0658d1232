# Unix times were read as dates

- **Showed:** 1712010600 became 6 January 1712.
- **Cause:** Ten digits matched year, month, day and hour, in any year.
- **Fix:** Digits that are run together are a date only from 1800 to 2099, and from 1900 if there are
  ten. The message gives the heading for Unix times.
- **Test:** `test_what_is_not_understood_whole_is_refused`
- **Cost:** Earlier dates need their separators.

**Found by.** The review of 282d52d that listed the known bugs.
