# Audit pages lost records, and refusals their bodies

**Found by** a model that had not written the code.

**How it showed.** A page that ended between two records of one microsecond left one on neither page. A request that its role forbade was recorded without its body, and a refused rename of a locked snapshot raised no alert.

**Cause.** The next page starts before the time of the oldest record. The role was checked before the body was parsed. Only the manager counted refusals, and the pool refuses a rename.

**Fix.** A node and the merge both keep every record of the oldest time. The body is parsed first, and the rename counts its refusal.

**Cost.** A page can exceed `--limit`.

**Tests.** `test_pages_keep_records_of_equal_time_together`; `audit_pages_omit_records_of_equal_time.py` and `refused_requests_lack_body_and_alert.py` in `tests/reproducers/manager`.
