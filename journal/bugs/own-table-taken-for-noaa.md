# A table with `Sigma` was taken for NOAA's

- **Showed:** Its standard errors and its `Quality` were dropped, so bad readings stayed.
- **Cause:** The format was known by three headings that anyone may use.
- **Fix:** It is known by its letter flags, or by a `Quality` of only `p` and `v`. That column is now
  read as a flag.
- **Test:** `test_a_table_with_a_sigma_is_not_therefore_noaas`
- **Cost:** A table with exactly NOAA's first three headings, and no more, must have `Sigma` named.

**Found by.** The review of 282d52d that listed the known bugs.
