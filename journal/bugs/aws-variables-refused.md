# Standard `AWS_*` variables were refused or ignored

**Found by:** a model testing the dependencies (dependencies 4 and 8, and public-reports 7 of 0.5.0).

**How it showed.** `AWS_STS_REGIONAL_ENDPOINTS=regional`, which EKS sets, made every `s3://` path an error. `AWS_CA_BUNDLE` had no effect, and the error did not mention TLS. By reading, `AWS_SKIP_SIGNATURE=false` counted as credentials.

**Cause.** Each name with `ENDPOINT` had to be a URL. obstore does not read `AWS_CA_BUNDLE`, and has the TLS failure only in the lines that were cut from its error.

**Fix.** Only the five endpoints that obstore reads are checked. The logs and the archive pass the bundle to the client, and share one summary of errors, which names the certificate.

**Test.** `tests/logs/test_store_logs.py::test_standard_variables_that_hold_no_url_are_accepted`, `::test_private_certificate_authority_is_named_and_then_trusted` and `::test_no_client_is_created_without_credentials`

**Cost.** None.
