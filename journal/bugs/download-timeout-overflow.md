# A very long download timeout failed `model encoder` now and then

- **Found by** a model running the tests: `test_downloaded_resnet_recognizes_a_photograph` failed in one of three runs under load.
- **How it showed:** `OverflowError: timeout is too large`, with `HF_HUB_ETAG_TIMEOUT=1500000000`.
- **Cause:** the hub's HTTP client passes that timeout to `epoll` when it connects. Most requests reused an earlier connection, but one after a pause of 6 s did not.
- **Fix:** the command limits that timeout to one day.
- **Test:** `tests/logs/test_encoder_download.py`.
- **Cost:** none.
