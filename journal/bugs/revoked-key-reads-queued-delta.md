# A revoked key received a delta whose download was queued

- **ID:** core-h 1. **Found by** a model testing the core.
- **How it showed:** an auditor's download waited behind slow ones during `pool revoke`, and delivered the payload 18.6 s after the command had returned.
- **Cause:** the node authorized the read only before the queue.
- **Fix:** it authorizes the read again just before it sends the first byte.
- **Test:** `tests/node/test_interim_replies.py`.
- **Cost:** a second read of the metadata for each download of a restricted blob; not measured. A transfer that has begun still completes.
